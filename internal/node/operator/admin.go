package operator

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	requestTimeout = 10 * time.Second
	// maxResponseSize exceeds the proposals that all members can have open.
	maxResponseSize = 128 << 20
)

// Admin calls the admin server of the operator's own validator.
type Admin struct {
	Client *http.Client
	// AttestsDisk makes ApproveRestart state that the data directory holds every vote of its key. That resumes a chain
	// whose peers cannot confirm it. It is off by default, since a false statement can revert blocks. See
	// journal/bugs/restored-disks-fork.md.
	AttestsDisk bool
	// AbandonsOtherChain makes ApproveRestart count a lost disk as intact. It is off by default, since it reverts the
	// blocks that only lost disks knew. See journal/bugs/fork-continues.md.
	AbandonsOtherChain bool
	directory, address string
}

// NewAdmin returns the Admin of the validator that runs from nodeDirectory.
func NewAdmin(nodeDirectory string) (Admin, error) {
	config, err := node.LoadConfig(nodeDirectory)
	// It has no proxy, which would see the admin token.
	client := &http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	return Admin{Client: client, directory: nodeDirectory, address: config.AdminAddress}, err
}

func (a Admin) call(ctx context.Context, method, path string, argument, result any) error {
	return a.callWithTimeout(ctx, requestTimeout, method, path, argument, result)
}

func (a Admin) callWithTimeout(
	ctx context.Context, timeout time.Duration, method, path string, argument, result any,
) error {
	body, err := json.Marshal(argument)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+a.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	return a.sendRequest(request, result)
}

// sendRequest adds the admin token to any request but a GET, and decodes the response into result.
func (a Admin) sendRequest(request *http.Request, result any) error {
	if request.Method != http.MethodGet {
		token, err := node.ReadAdminToken(a.directory)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := a.Client.Do(request)
	if err != nil {
		return fmt.Errorf("no validator answers at admin_address %s: %w", a.address, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("validator refused the request: %s", bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, result)
}

// GetStatus returns the validator's status.
func (a Admin) GetStatus(ctx context.Context) (status node.Status, err error) {
	err = a.call(ctx, http.MethodGet, "/status", nil, &status)
	switch {
	case err != nil:
		return node.Status{}, err
	case status.ProgramFormat < chain.Format5:
		return node.Status{}, errors.New("the validator runs another release; restart it with this binary first")
	case status.ProgramFormat != chain.CurrentFormat:
		return node.Status{}, fmt.Errorf("the validator runs version %s, of format %d; use that release's binary for commands",
			status.Version, status.ProgramFormat)
	}
	// A removed validator's keys are erased.
	if key, keyErr := node.LoadVoteKey(a.directory); keyErr == nil && status.VoteKey != key.PublicKey() {
		return node.Status{}, fmt.Errorf("the validator at admin_address %s has other keys than %s", a.address, a.directory)
	}
	return status, nil
}

// DescribeStaleness returns a line if the validator's roster and proposals may not be the network's, and otherwise "".
func (a Admin) DescribeStaleness(ctx context.Context) (string, error) {
	status, err := a.GetStatus(ctx)
	if err != nil || status.Ready {
		return "", err
	}
	return fmt.Sprintf("This is the state after block %d, and the network may be further, since the validator is not ready: %s\n", status.Height, status.Problem), nil
}

// GetRoster returns the roster after the validator's last block.
func (a Admin) GetRoster(ctx context.Context) (*chain.Roster, error) {
	if _, err := a.GetStatus(ctx); err != nil {
		return nil, err
	}
	var fields chain.Roster
	if err := a.call(ctx, http.MethodGet, "/roster", nil, &fields); err != nil {
		return nil, err
	}
	return restoreRoster(&fields)
}

// restoreRoster derives the fields that JSON omits.
func restoreRoster(fields *chain.Roster) (*chain.Roster, error) {
	return chain.NewRoster(fields.Epoch, fields.Members, fields.Protocol)
}
