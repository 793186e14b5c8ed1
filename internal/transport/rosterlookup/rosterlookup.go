// Package rosterlookup finds roster transitions outside the validators' links, with the lookups that phones use.
//
// A Finder polls members for the first transition that it lacks. Such a request also tells its recipient which epochs
// the sender holds, so a recipient that lacks one of them requests it in turn. A validator thus learns of a later roster
// both from any member that it knows, and from any member that knows it.
package rosterlookup

import (
	"context"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/transport/phonelink"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	pollInterval = 500 * time.Millisecond
	// maxPollCount requests in a pollInterval take 51 kbit/s.
	maxPollCount = 4
	// pollsPerTarget is the number of requests that one unreachable member gets from all others in a pollInterval.
	pollsPerTarget = 16
	// Anybody can start a download with a request. These bound the downloads in all, and for each host.
	maxDownloadCount, maxHostDownloadCount = 256, 7
	downloadTimeout                        = 5 * time.Second
	// rejectionDelay bounds the rate of signature checks that false transitions cause.
	rejectionDelay = 100 * time.Millisecond
)

// Config holds the dependencies of a Finder. Only AddTransition and CompareTransition may block.
type Config struct {
	// GetMissingEpoch returns the lowest roster epoch whose transition the validator lacks.
	GetMissingEpoch func() uint32
	// ListTargets returns the addresses to poll, and the number of members.
	ListTargets func() (targets []netip.AddrPort, memberCount int)
	// AddTransition verifies and stores an encoded transition, and reports whether it was the missing one.
	AddTransition func(ctx context.Context, transition []byte) bool
	Send          func(udp.Datagram)
	// ListPossibleHolders returns the addresses to ask for the height of their last block. It may be nil.
	ListPossibleHolders func() []netip.AddrPort
	// While IsHalted holds, a target may be on another chain with as many epochs. One is then asked for a transition that
	// the validator holds, which is passed to CompareTransition. Both may be nil.
	IsHalted          func() bool
	CompareTransition func(ctx context.Context, transition []byte)
}

// Finder downloads transitions. Its methods are safe for concurrent use.
type Finder struct {
	config   Config
	finished chan struct{}

	mutex     sync.Mutex
	downloads map[downloadKey]*download
	// heightClaims has an entry for each address that ListPossibleHolders has returned and that has been asked.
	heightClaims map[netip.AddrPort]heightClaim
}

type heightClaim struct {
	request phonelink.StatusRequest
	height  uint64 // in the latest response
}

type downloadKey struct {
	address netip.AddrPort
	kind    downloadKind
}

type downloadKind uint8

const (
	fromRequester downloadKind = iota
	fromTarget
	forComparison
)

func (k downloadKey) selectEpoch(missingEpoch uint32) uint32 {
	if k.kind == forComparison {
		return rand.N(missingEpoch)
	}
	return missingEpoch
}

func (k downloadKey) isObsolete(d *download, missingEpoch uint32) bool {
	return k.kind != forComparison && d.epoch < k.selectEpoch(missingEpoch)
}

func getRequesterKey(address netip.AddrPort) downloadKey {
	return downloadKey{address: netip.AddrPortFrom(address.Addr(), address.Port()%maxHostDownloadCount)}
}

type download struct {
	path       udp.Datagram // without data
	epoch      uint32
	lookup     *phonelink.Lookup
	expiry     time.Time
	transition []byte // not nil once it is complete
}

// New returns a Finder that polls nobody until Run is called.
func New(config Config) *Finder {
	return &Finder{config: config, finished: make(chan struct{}, 1), downloads: make(map[downloadKey]*download), heightClaims: make(map[netip.AddrPort]heightClaim)}
}

// GetClaimedHeight returns the height that address, one of ListPossibleHolders, has claimed for its last block, or 0.
func (f *Finder) GetClaimedHeight(address netip.AddrPort) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.heightClaims[address].height
}

func (f *Finder) requestHeight(address netip.AddrPort) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	claim := f.heightClaims[address]
	if claim.request == nil {
		claim.request = phonelink.NewStatusRequest(false)
		f.heightClaims[address] = claim
	}
	f.config.Send(udp.Datagram{Address: address, Data: slices.Clone(claim.request)})
}

// recordHeight reports whether datagram answers a requestHeight.
func (f *Finder) recordHeight(datagram udp.Datagram) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	claim, isAsked := f.heightClaims[datagram.Address]
	if !isAsked {
		return false
	}
	status, matches := claim.request.ReadResponse(datagram.Data)
	if matches {
		f.heightClaims[datagram.Address] = heightClaim{claim.request, status.Height}
	}
	return matches
}

// HandleDatagram inspects a datagram of the phone link, and reports whether it is a response that is for the
// Finder alone. It sends at most one request, which is no larger than the datagram.
func (f *Finder) HandleDatagram(datagram udp.Datagram) (isConsumed bool) {
	if epoch, isRequest := phonelink.ParseLookupRequest(datagram.Data); isRequest && epoch > f.config.GetMissingEpoch() {
		f.sendRequest(getRequesterKey(datagram.Address), udp.Datagram{Address: datagram.Address, Local: datagram.Local})
	}
	if !phonelink.IsLookupResponse(datagram.Data) {
		return phonelink.IsStatusResponse(datagram.Data) && f.recordHeight(datagram)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, key := range [...]downloadKey{{datagram.Address, fromTarget}, {datagram.Address, forComparison}, getRequesterKey(datagram.Address)} {
		if d := f.downloads[key]; d != nil && d.transition == nil && d.lookup.MatchesResponse(datagram.Data) {
			f.addResponse(key, d, datagram.Data)
		}
	}
	return true
}

func (f *Finder) addResponse(key downloadKey, d *download, response []byte) {
	d.expiry = time.Now().Add(downloadTimeout)
	switch transition, isFinished := d.lookup.AddResponse(response); {
	case !isFinished:
		f.requestChunk(d)
	case len(transition) == 0:
		delete(f.downloads, key)
	default:
		d.transition = transition
		select {
		case f.finished <- struct{}{}:
		default:
		}
	}
}

// sendRequest continues the download of key, or starts one from path.
func (f *Finder) sendRequest(key downloadKey, path udp.Datagram) {
	missingEpoch := f.config.GetMissingEpoch()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	d := f.downloads[key]
	if d == nil && len(f.downloads) >= maxDownloadCount {
		for other := range f.downloads { // The order is random.
			if other.kind == fromRequester {
				delete(f.downloads, other)
				break
			}
		}
	}
	if d == nil || key.isObsolete(d, missingEpoch) {
		epoch := key.selectEpoch(missingEpoch)
		d = &download{path: path, epoch: epoch, lookup: phonelink.NewLookup(epoch), expiry: time.Now().Add(downloadTimeout)}
		f.downloads[key] = d
	}
	if d.transition == nil {
		f.requestChunk(d)
	}
}

func (f *Finder) requestChunk(d *download) {
	request := d.path
	request.Data = d.lookup.BuildRequest()
	f.config.Send(request)
}

// Run polls and verifies until ctx is cancelled.
func (f *Finder) Run(ctx context.Context) error {
	ticker := time.NewTicker(pollInterval)
	defer ticker.Stop()
	var rejectionTimer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
			f.pollTargets()
		case <-f.finished:
		case <-rejectionTimer:
			rejectionTimer = nil
		}
		for rejectionTimer == nil {
			key, d := f.takeFinished()
			if d == nil {
				break
			}
			switch {
			case key.kind == forComparison:
				f.config.CompareTransition(ctx, d.transition)
			case f.config.AddTransition(ctx, d.transition):
				f.sendRequest(key, d.path)
			default:
				rejectionTimer = time.After(rejectionDelay)
			}
		}
	}
}

func (f *Finder) pollTargets() {
	targets, memberCount := f.config.ListTargets()
	targets = slices.DeleteFunc(targets, func(netip.AddrPort) bool { return rand.IntN(memberCount) >= pollsPerTarget })
	f.pollSample(fromTarget, targets)
	if len(targets) > 0 && f.config.GetMissingEpoch() > 0 && f.config.IsHalted != nil && f.config.IsHalted() {
		f.pollSample(forComparison, targets[rand.IntN(len(targets)):][:1])
	}
	if f.config.ListPossibleHolders != nil {
		for _, address := range drawSample(f.config.ListPossibleHolders()) {
			f.requestHeight(address)
		}
	}
}

func (f *Finder) pollSample(kind downloadKind, targets []netip.AddrPort) {
	for _, address := range drawSample(targets) {
		f.sendRequest(downloadKey{address, kind}, udp.Datagram{Address: address})
	}
}

// drawSample returns up to maxPollCount of targets.
func drawSample(targets []netip.AddrPort) (sample []netip.AddrPort) {
	for _, index := range rand.Perm(len(targets))[:min(len(targets), maxPollCount)] {
		sample = append(sample, targets[index])
	}
	return sample
}

// takeFinished discards the obsolete downloads, and removes and returns a complete one, or nil.
func (f *Finder) takeFinished() (downloadKey, *download) {
	epoch, now := f.config.GetMissingEpoch(), time.Now()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	maps.DeleteFunc(f.downloads, func(key downloadKey, d *download) bool {
		return key.isObsolete(d, epoch) || now.After(d.expiry)
	})
	for key, d := range f.downloads {
		if d.transition != nil {
			delete(f.downloads, key)
			return key, d
		}
	}
	return downloadKey{}, nil
}
