package client

import (
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/netem"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Links with 3G's and 2G's delays and rates, and neither loss nor jitter.
const (
	lossless   = "lossless"
	lossless2G = "lossless-2g"
)

type capturedDatagram struct {
	at   time.Time
	size int
}

// testSocket is a phone's access link followed by a validator's. Its fields are guarded by the network's mutex.
type testSocket struct {
	n       *testNetwork
	address netip.AddrPort
	receive func(netip.AddrPort, []byte)
	// up and down hold the two links in the order in which a datagram crosses them.
	up, down  [2]netem.Link
	isOffline bool
	sent      []capturedDatagram
}

func (s *testSocket) setLink(name string) {
	profiles := [2]*netem.Profile{{Delay: 120 * time.Millisecond, UpBitsPerSecond: 400e3, DownBitsPerSecond: 1500e3}, {UpBitsPerSecond: 1e9, DownBitsPerSecond: 1e9}}
	if name == lossless2G {
		profiles[0] = &netem.Profile{Delay: 480 * time.Millisecond, UpBitsPerSecond: 40e3, DownBitsPerSecond: 100e3}
	} else if name != lossless {
		for i, profileName := range []string{name, "home"} {
			var err error
			profiles[i], err = netem.LookupProfile(profileName)
			s.n.require(err)
		}
	}
	profiles[0].LossBurst = *linkLossBurst
	phone, validator, seed := profiles[0].ForPhone(), profiles[1].ForValidator(), 2*uint64(s.address.Port())
	s.up = [2]netem.Link{netem.NewLink(phone, netem.Up, seed), netem.NewLink(validator, netem.Down, seed+1)}
	s.down = [2]netem.Link{netem.NewLink(validator, netem.Up, seed+1), netem.NewLink(phone, netem.Down, seed)}
}

func (s *testSocket) transmit(links *[2]netem.Link, data []byte, deliver func()) {
	origin := s.n.chain.Genesis.Time
	at := time.Since(origin)
	for i := range links {
		var outcome netem.Outcome
		if at, outcome = links[i].Transmit(at, udp.Datagram{Address: s.address, Data: data}.WireSize()); outcome != netem.Delivered || s.isOffline {
			return
		}
	}
	time.AfterFunc(time.Until(gridtimer.Latest(origin.Add(at), s.n.stalledUntil)), deliver)
}

func (s *testSocket) Send(to netip.AddrPort, data []byte) {
	s.n.mutex.Lock()
	defer s.n.mutex.Unlock()
	s.sent = append(s.sent, capturedDatagram{time.Now(), len(data)})
	id, from := chain.ValidatorID(to.Addr().As16()[15]-1), s.address
	if s.n.isRoutable(to) && !s.n.validators[id].isDead {
		s.transmit(&s.up, data, func() { s.n.getServer(id).HandleDatagram(udp.Datagram{Address: from, Data: data}) })
	}
}

func (s *testSocket) Close() error {
	s.n.update(func() { delete(s.n.sockets, s.address) })
	return nil
}

// isRoutable reports whether address is on the validators' subnet, where the last byte selects one.
func (n *testNetwork) isRoutable(address netip.AddrPort) bool {
	return netip.MustParsePrefix("10.0.0.0/16").Contains(address.Addr()) && !slices.Contains(n.unroutable, address.String())
}

// assignAddress moves the socket to an unused address. The caller holds the network's mutex.
func (s *testSocket) assignAddress() {
	delete(s.n.sockets, s.address)
	s.n.portCount++
	s.address = netip.AddrPortFrom(netip.MustParseAddr("10.1.0.1"), s.n.portCount)
	s.n.sockets[s.address] = s
}

func (n *testNetwork) sendDownlink(validator *testValidator, from, to netip.AddrPort, data []byte) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if socket := n.sockets[to]; socket != nil && !validator.isDead {
		socket.transmit(&socket.down, data, func() { socket.receive(from, data) })
	}
}

// testPhone is a Client that can be restarted on its store.
type testPhone struct {
	*Client
	n      *testNetwork
	config Config
	socket *testSocket

	mutex   sync.Mutex
	updates []Payment
}

// newPhone returns a phone of account with a new device key. Call start.
func (n *testNetwork) newPhone(account uint32, link string) *testPhone {
	phone := &testPhone{n: n}
	credentials := Credentials{Account: account, Enrolled: true, AccountSeed: getAccountSeed(account), DeviceKey: generateSecret()}
	var err error
	credentials.Token, err = getTestIssuer().IssueUnblinded(credentials.GetDevicePublicKey())
	n.require(err)
	phone.config = Config{
		Network: n.network, Credentials: credentials, Store: new(MemoryStore),
		Listen: func(receive func(netip.AddrPort, []byte)) (Socket, error) {
			phone.socket = &testSocket{n: n, receive: receive}
			n.update(func() {
				phone.socket.assignAddress()
				phone.socket.setLink(link)
			})
			return phone.socket, nil
		},
		OnUpdate: func(payment Payment) {
			phone.mutex.Lock()
			defer phone.mutex.Unlock()
			phone.updates = append(phone.updates, payment)
		},
	}
	return phone
}

// start opens the client, after closing any earlier one.
func (p *testPhone) start() *testPhone {
	p.n.t.Helper()
	if p.Client != nil {
		p.n.require(p.Close())
	}
	client, err := Open(p.config)
	p.n.require(err)
	p.Client = client
	p.n.t.Cleanup(func() { _ = client.Close() })
	return p
}

func (n *testNetwork) connectPhone(account uint32, link string) *testPhone {
	n.t.Helper()
	phone := n.newPhone(account, link).start()
	n.waitUntil("the phone is ready", time.Minute, func() bool { return phone.GetHealth().Ready })
	return phone
}

func (p *testPhone) pay(key string, outputs ...Output) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: outputs})
	p.n.require(err)
}

// waitForStatus returns the payment once it has the expected status, and the time that took.
func (p *testPhone) waitForStatus(key string, expected Status, timeout time.Duration) (payment Payment, elapsed time.Duration) {
	p.n.t.Helper()
	elapsed = p.n.waitUntil(fmt.Sprintf("payment %q is %s", key, expected), timeout, func() bool {
		var err error
		payment, err = p.GetPayment(key)
		p.n.require(err)
		if payment.Status.IsFinal() && payment.Status != expected {
			p.n.t.Fatalf("payment %q is %s, expected %s", key, payment.Status, expected)
		}
		return payment.Status == expected
	})
	return payment, elapsed
}

func (p *testPhone) listStatuses(key string) (statuses []Status) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, update := range p.updates {
		if update.Key == key {
			statuses = append(statuses, update.Status)
		}
	}
	return statuses
}

func buildList(rowCount int, amount uint64) (outputs []Output) {
	for i := range rowCount {
		outputs = append(outputs, Output{Recipient: uint32(10 + i), Amount: amount})
	}
	return outputs
}

// readWallet returns what read computes from the wallet of phone, under the wallet's mutex.
func readWallet[T any](phone *testPhone, read func(*wallet) T) T {
	phone.wallet.mutex.Lock()
	defer phone.wallet.mutex.Unlock()
	return read(phone.wallet)
}

// listSigned returns the transactions that the wallet has stored, by sequence number.
func (p *testPhone) listSigned() []ledger.Transaction {
	return readWallet(p, func(w *wallet) (signed []ledger.Transaction) {
		for _, transaction := range w.transactions {
			signed = append(signed, transaction.Signed)
		}
		return signed
	})
}
