package connection

import (
	"crypto/ed25519"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
	"github.com/bilvana/mixledger/internal/transport/phonelink"
)

const (
	slotLength    = phonenet.SlotLength
	lossless      = phonenet.Lossless
	lossless2G    = phonenet.Lossless2G
	settleTimeout = 55 * time.Second
)

var (
	usePoisson     = phonenet.UsePoisson
	useShortDelays = phonenet.UseShortDelays
	disableLoops   = phonenet.DisableLoops
)

// testNetwork is a simulated network and the root of trust of its phones.
type testNetwork struct {
	*phonenet.Network
	t       *testing.T
	network *Network
}

// runNetwork calls test with a network of entryCount entries, one middle and one exit.
func runNetwork(t *testing.T, entryCount int, adjust func(*chain.Parameters), test func(n *testNetwork)) {
	t.Helper()
	phonenet.Run(t, entryCount, adjust, func(t *testing.T, n *phonenet.Network) {
		test(&testNetwork{n, t, NewNetwork(n.Chain.Genesis, n.Chain.CachedScheme)})
	})
}

// decodeUplink returns frame with its whole slot number.
func (n *testNetwork) decodeUplink(frame []byte) (message.Uplink, error) {
	uplink, err := message.DecodeUplink(frame)
	uplink.Complete(n.Chain.Genesis.GetSlot(time.Now()), 0)
	return uplink, err
}

// testWallet repeats one signed query in every packet from request until it has an answer and that answer's header.
type testWallet struct {
	findHeader func(height uint64) bool

	mutex       sync.Mutex
	query       []byte
	number      uint64
	firstNumber uint64 // of the pending query
	isPending   bool
	// answerHeights are those of the pending query's last answers.
	answerHeights []uint64
	directory     []byte
}

func (w *testWallet) StageRequest()        {}
func (w *testWallet) HandleFork(err error) { panic(err) } // These tests certify one chain.
func (w *testWallet) AwaitsHeader() bool   { return false }
func (w *testWallet) HandleHeader() error  { return nil }

func (w *testWallet) HandleAcknowledgement(uint64) {}

func (w *testWallet) BuildRequest(_ time.Time, submit func(uint64, []byte)) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.number++
	if w.isPending && !w.hasOutcome() {
		submit(w.number, w.query)
	}
}

func (w *testWallet) HandleAnswer(number uint64, answer []byte) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	height, err := ledger.ReadAnswerHeight(answer)
	if err == nil && number >= w.firstNumber && !w.hasOutcome() {
		w.answerHeights = append(w.answerHeights[max(len(w.answerHeights)-3, 0):], height)
	}
	return err
}

func (w *testWallet) SaveDirectory(state []byte) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.directory = state
}

// hasOutcome is called with the mutex held.
func (w *testWallet) hasOutcome() bool {
	if slices.ContainsFunc(w.answerHeights, w.findHeader) {
		w.isPending = false
	}
	return !w.isPending
}

// testPhone is a Connection with a testWallet.
type testPhone struct {
	*Connection
	n        *testNetwork
	account  uint32
	settings Config
	wallet   *testWallet
	socket   *phonenet.Socket
}

// newPhone returns a phone of account with a new device key. Call start.
func (n *testNetwork) newPhone(account uint32, link string) *testPhone {
	return n.newPhoneWithSeed(account, link, func(uint64) bool { return true })
}

// newPhoneWithSeed is newPhone with a device key whose seed satisfies isSuitable.
func (n *testNetwork) newPhoneWithSeed(account uint32, link string, isSuitable func(deviceSeed uint64) bool) *testPhone {
	phone := &testPhone{n: n, account: account, settings: Config{Network: n.network}}
	for isFound := false; !isFound; isFound = isSuitable(DeriveDeviceSeed(phone.settings.DeviceKey)) {
		_, _ = rand.Read(phone.settings.DeviceKey[:])
	}
	var err error
	phone.settings.Token, err = phonenet.GetIssuer().IssueUnblinded(phonelink.DerivePublicKey(phone.settings.DeviceKey))
	n.Require(err)
	phone.settings.Listen = func(receive func(netip.AddrPort, []byte)) (Socket, error) {
		phone.socket = n.OpenSocket(link, receive)
		return phone.socket, nil
	}
	seed := phonenet.GetAccountSeed(account)
	query := ledger.Query{Kind: ledger.QueryBalance, Account: account}
	phone.wallet = &testWallet{query: query.Sign(n.Chain.Genesis.ID(), ed25519.NewKeyFromSeed(seed[:]))}
	return phone
}

func (p *testPhone) start() *testPhone {
	p.n.t.Helper()
	opened, err := New(p.settings, p.wallet)
	p.n.Require(err)
	p.Connection = opened
	p.wallet.findHeader = func(height uint64) bool {
		_, _, found := opened.FindHeader(height)
		return found
	}
	p.n.Require(opened.Start())
	p.n.t.Cleanup(func() { _ = opened.Close() })
	return p
}

func (n *testNetwork) connectPhone(account uint32, link string) *testPhone {
	n.t.Helper()
	phone := n.newPhone(account, link).start()
	n.WaitUntil("the phone is ready", time.Minute, func() bool { return phone.GetStatus().Ready })
	return phone
}

// sendRequest makes the phone's packets real until the request is answered.
func (p *testPhone) sendRequest() {
	p.wallet.mutex.Lock()
	defer p.wallet.mutex.Unlock()
	p.wallet.isPending, p.wallet.answerHeights, p.wallet.firstNumber = true, nil, p.wallet.number+1
}

func (p *testPhone) isAnswered() bool {
	p.wallet.mutex.Lock()
	defer p.wallet.mutex.Unlock()
	return p.wallet.hasOutcome()
}

// waitForSend returns once a packet has been given the request.
func (p *testPhone) waitForSend(timeout time.Duration) {
	p.n.t.Helper()
	p.n.WaitUntil("the request is sent", timeout, func() bool {
		p.wallet.mutex.Lock()
		defer p.wallet.mutex.Unlock()
		return p.wallet.number >= p.wallet.firstNumber
	})
}

// waitForAnswer returns the time until the request had an answer and its header.
func (p *testPhone) waitForAnswer(timeout time.Duration) time.Duration {
	p.n.t.Helper()
	return p.n.WaitUntil("the request is answered", timeout, p.isAnswered)
}

// newPhoneOfEntry is newPhone with a device key whose home is entry.
func (n *testNetwork) newPhoneOfEntry(account uint32, link string, entry chain.ValidatorID) *testPhone {
	view := n.Chain.Genesis.Directory().GetView()
	return n.newPhoneWithSeed(account, link, func(seed uint64) bool { return view.GetHomeEntry(seed) == entry })
}
