package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/base/jsonlimit"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/system"
)

// ErrUnavailable marks an error after which the same call may succeed later.
var ErrUnavailable = errors.New("no validator answered")

// ErrNoRole reports that no listed validator knows the key.
var ErrNoRole = errors.New("the key has no role: it was revoked or never added, or the listed validators lack the block that added it; use another role key")

var errBehind = errors.New("validator is behind")

const (
	responseHeaderTimeout = 20 * time.Second
	// If the first validator's block is at most maxRecentAge block intervals old, Connect waits only
	// recentProbeTimeout for the heights of the others.
	maxRecentAge       = 3
	recentProbeTimeout = 2 * time.Second
	// probeRoundTrips covers TCP, TLS and the request. Each may take as long as the last call.
	probeRoundTrips = 3
)

// DialFunc opens a connection to address.
type DialFunc func(ctx context.Context, network, address string) (net.Conn, error)

// Client calls the API of any of several validators, and moves to the next when one is unavailable. It is not safe
// for concurrent use.
type Client struct {
	Genesis *chain.Genesis

	callerKey    chain.Key
	scheme       chain.Scheme
	addresses    []string
	addressIndex int
	// failureTimes holds the time of each address's last attempt if that failed, and otherwise zero.
	failureTimes []time.Time
	// lastCallDuration and lastSuccessIndex describe the last successful attempt.
	lastCallDuration time.Duration
	lastSuccessIndex int
	// lastSubmitIndex is that of the address that accepted the last submission.
	lastSubmitIndex int
	// extraTimeout is added to minAttemptTimeout during a call whose complete response is large.
	extraTimeout time.Duration
	// isPinned is set during AskEachValidator.
	isPinned bool
	// rosters leads to the latest verified roster. Handshakes read it on other goroutines.
	rosters atomic.Pointer[chain.RosterChain]
	// highest is the highest verified header, and highestTime the time of its verification.
	highest     chain.Header
	highestTime time.Time
	// earlierRosters holds each value that rosters has had before, by epoch.
	earlierRosters []chain.RosterChain
	// blockIDs holds the verified blocks by height, and forkError the first conflict between them.
	blockIDs  map[uint64]chain.Hash
	forkError error
	// payouts holds the latest results of GetPayout.
	payouts map[ledger.PayoutID]*system.Payout
	// comparedAddresses holds the validators that compareTransitions has asked.
	comparedAddresses []string
	// connectTime is the start of Connect, and connectHeight the verified height at its end.
	connectTime                time.Time
	connectHeight              uint64
	isMarkedCurrent, hasWaited bool
	// publicTransport skips the membership check. It carries only proofs, which are public and verified, and is how
	// the client learns of a validator that joined after genesis.
	transport, publicTransport *http.Transport
}

// Connect returns a client that has followed the roster from genesis. Without dial it connects
// by TCP, through HTTPS_PROXY if that is set.
func Connect(ctx context.Context, genesis *chain.Genesis, key ed25519.PrivateKey, addresses []string, dial DialFunc) (*Client, error) {
	if len(addresses) == 0 {
		return nil, errors.New("no API address is given")
	}
	addresses = slices.Clone(addresses)
	for index, address := range addresses {
		if addresses[index] = strings.TrimSpace(address); strings.Contains(address, "/") {
			return nil, fmt.Errorf("API address is %q, expected HOST:PORT", address)
		}
	}
	certificate, err := createCertificate(key)
	if err != nil {
		return nil, err
	}
	var proxy func(*http.Request) (*url.URL, error)
	if dial == nil {
		proxy = http.ProxyFromEnvironment
		dial = (&net.Dialer{Timeout: handshakeTimeout}).DialContext
	}
	client := &Client{Genesis: genesis, scheme: new(bls.Scheme), addresses: addresses}
	client.connectTime, client.blockIDs = time.Now(), make(map[uint64]chain.Hash)
	client.callerKey = chain.Key(key.Public().(ed25519.PublicKey))
	client.failureTimes = make([]time.Time, len(addresses))
	client.rosters.Store(new(chain.NewRosterChain(genesis)))
	client.publicTransport = &http.Transport{
		Proxy: proxy, DialContext: dial,
		TLSHandshakeTimeout: handshakeTimeout, ResponseHeaderTimeout: responseHeaderTimeout,
		// Certificate authorities and host names play no part; VerifyConnection below replaces them.
		TLSClientConfig: &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}, InsecureSkipVerify: true},
	}
	client.transport = client.publicTransport.Clone()
	client.transport.TLSClientConfig.VerifyConnection = func(state tls.ConnectionState) error {
		return verifyValidator(state, client.scheme, genesis.ID(), client.rosters.Load().Roster)
	}
	client.selectFirstResponder(ctx)
	if err := client.waitForFirstBlock(ctx); err != nil {
		if client.Close(); errors.Is(err, ErrNoRole) {
			return nil, err
		}
		return nil, fmt.Errorf("check the API address and the genesis file: %w", err)
	}
	if client.findLatestBlock(ctx); client.forkError != nil {
		client.Close()
		return nil, client.forkError
	}
	client.connectHeight = client.highest.Height
	return client, nil
}

// findLatestBlock selects the validator with the highest block, and compares the others' blocks with its chain. Later
// calls refuse a lower height.
func (c *Client) findLatestBlock(ctx context.Context) {
	for _, result := range c.probeOthers(ctx) {
		c.acceptProbe(ctx, result)
	}
	ctx, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, c.getProbeTimeout()))
	defer cancel()
	for _, height := range slices.Backward(slices.Sorted(maps.Keys(c.blockIDs))) {
		isTransition := func(transition chain.Transition) bool { return transition.Proof.Header.Height == height }
		if height > 0 && height < c.highest.Height && !slices.ContainsFunc(c.rosters.Load().Transitions, isTransition) {
			_, _ = c.fetchProof(ctx, c.addresses[c.addressIndex], height) // Only a verified header shows a fork.
		}
	}
}

func (c *Client) getProbeTimeout() time.Duration {
	return min(recentProbeTimeout+probeRoundTrips*c.lastCallDuration, minAttemptTimeout)
}

// probeOthers asks each validator that Connect has not tried yet for its latest block. The others' probes are empty.
func (c *Client) probeOthers(ctx context.Context) []probe {
	timeout, age := minAttemptTimeout, time.Since(c.Genesis.GetSlotStart(c.highest.Slot))
	if age.Abs() <= maxRecentAge*c.Genesis.Parameters.BlockInterval {
		timeout = c.getProbeTimeout()
	}
	ctx, cancel := context.WithTimeout(ctx, c.limitTimeout(ctx, timeout))
	defer cancel()
	probes := make([]probe, len(c.addresses))
	var group sync.WaitGroup
	for index := range c.addresses {
		if index == c.lastSuccessIndex || c.hasFailedRecently(index) {
			continue
		}
		group.Go(func() {
			if result, err := c.sendProbe(ctx, index); err == nil {
				probes[index] = result
			}
		})
	}
	group.Wait()
	return probes
}

// GetVerifiedHeight returns the height of the highest block that the client has verified.
func (c *Client) GetVerifiedHeight() uint64 { return c.highest.Height }

// checkHeight refuses a block older than one that the client has verified before.
func (c *Client) checkHeight(height uint64) error {
	if height < c.highest.Height {
		return fmt.Errorf("%w: at height %d, expected at least %d", errBehind, height, c.highest.Height)
	}
	return nil
}

// waitForFirstBlock waits a few block intervals on a network that is just starting, since genesis proves nothing
// about the system state.
func (c *Client) waitForFirstBlock(ctx context.Context) error {
	const maxPollCount, pollsPerBlock = 40, 10
	for range maxPollCount {
		header, err := c.GetHeader(ctx, 0)
		if err != nil || header.Height > 0 && header.Height >= c.rosters.Load().Roster.FormatHeight {
			return err
		}
		c.SwitchValidator()
		select {
		case <-time.After(c.Genesis.Parameters.BlockInterval / pollsPerBlock):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// Close closes the client's connections.
func (c *Client) Close() {
	c.transport.CloseIdleConnections()
	c.publicTransport.CloseIdleConnections()
}

// refusalError is the message of a 4xx response from an authenticated validator.
type refusalError string

func (e refusalError) Error() string { return string(e) }

func postRequest(ctx context.Context, transport *http.Transport, url string, arguments, result any) error {
	body, err := json.Marshal(arguments)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return err
	}
	if response.StatusCode == http.StatusOK {
		return jsonlimit.Unmarshal(data, maxElementCount, result)
	}
	if response.StatusCode == http.StatusUnauthorized {
		return ErrNoRole // Not final: this validator may be a block behind.
	}
	message := fmt.Sprintf("validator answered %.300q", strings.TrimSpace(string(data)))
	if response.StatusCode < http.StatusInternalServerError && transport.TLSClientConfig.VerifyConnection != nil {
		return refusalError(message)
	}
	return errors.New(message)
}

// callMethod returns the first response that check accepts. check may be nil.
func callMethod[Request, Response any](
	ctx context.Context, c *Client, m method[Request, Response], arguments Request,
	check func(context.Context, Response) error,
) (response Response, err error) {
	err = c.tryValidators(ctx, func(ctx context.Context, address string) error {
		response = *new(Response)
		err := postRequest(ctx, c.transport, "https://"+address+m.path, arguments, &response)
		if err != nil || check == nil {
			return err
		}
		return check(ctx, response)
	})
	return response, err
}

// GetHeader returns the certified header at height, which must be in the current roster epoch; 0 selects the latest.
func (c *Client) GetHeader(ctx context.Context, height uint64) (header chain.Header, err error) {
	err = c.tryValidators(ctx, func(ctx context.Context, address string) error {
		header, err = c.fetchHeader(ctx, address, height)
		return err
	})
	return header, err
}

// fetchHeader is GetHeader from the validator at address.
func (c *Client) fetchHeader(ctx context.Context, address string, height uint64) (chain.Header, error) {
	proof, err := c.fetchProof(ctx, address, height)
	if err == nil && height == 0 {
		err = c.checkHeight(proof.Header.Height)
	}
	return proof.Header, err
}

func (c *Client) fetchProof(ctx context.Context, address string, height uint64) (chain.BlockProof, error) {
	for {
		var response proofResponse
		request := proofRequest{Height: height, RosterEpoch: c.rosters.Load().Roster.Epoch}
		if err := postRequest(ctx, c.publicTransport, "https://"+address+proofMethod.path, request, &response); err != nil {
			return chain.BlockProof{}, err
		}
		proof, err := c.verifyProof(request, response)
		if err == nil {
			return proof, nil
		}
		if c.rosters.Load().Roster.Epoch < request.RosterEpoch+maxTransitions {
			c.compareTransitions(ctx, address)
			return proof, err
		}
	}
}

// verifyProof follows the transitions of response that are new, and then verifies and records its header.
func (c *Client) verifyProof(request proofRequest, response proofResponse) (chain.BlockProof, error) {
	knownCount := int(c.rosters.Load().Roster.Epoch - request.RosterEpoch)
	for _, encoded := range response.Transitions[min(knownCount, len(response.Transitions)):] {
		if err := c.followTransition(encoded); err != nil {
			return chain.BlockProof{}, err
		}
	}
	if len(response.Proof) == 0 && request.Height == 0 {
		return chain.BlockProof{Header: c.Genesis.Header()}, nil
	}
	proof, err := wire.Decode(response.Proof, chain.ReadBlockProof)
	switch header, epoch := proof.Header, c.rosters.Load().Roster.Epoch; {
	case err != nil:
	case header.RosterEpoch < epoch:
		if c.earlierRosters[header.RosterEpoch].VerifyHeader(c.scheme, c.Genesis.ID(), proof) == nil {
			err = c.recordHeader(header)
		}
		err = cmp.Or(err, fmt.Errorf("%w: at roster epoch %d, expected %d", errBehind, header.RosterEpoch, epoch))
	case request.Height != 0 && header.Height != request.Height:
		err = fmt.Errorf("proof is for height %d, expected %d", header.Height, request.Height)
	default:
		if err = c.rosters.Load().VerifyHeader(c.scheme, c.Genesis.ID(), proof); err == nil {
			err = c.recordHeader(header)
		}
	}
	if err == nil && proof.Header.Height > c.highest.Height {
		c.highestTime = time.Now()
	}
	if err == nil && proof.Header.Height >= c.highest.Height {
		c.highest = proof.Header
	}
	return proof, err
}

func (c *Client) followTransition(encoded []byte) error {
	transition, err := wire.Decode(encoded, chain.ReadTransition)
	if err != nil {
		return err
	}
	rosters, err := c.rosters.Load().Extend(c.scheme, c.Genesis.ID(), transition)
	if err != nil {
		return err
	}
	c.earlierRosters = append(c.earlierRosters, *c.rosters.Swap(&rosters))
	c.transport.CloseIdleConnections() // The validator may have been removed.
	return cmp.Or(c.recordHeader(c.highest), c.recordBlock(transition.Proof.Header.Height, transition.Proof.Header.Hash()))
}
