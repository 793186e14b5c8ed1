package client

import (
	"fmt"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
)

// testPhone is a Client that can be reopened on its store.
type testPhone struct {
	*Client
	n      *testNetwork
	config Config
	socket *phonenet.Socket

	mutex   sync.Mutex
	updates []Payment
}

// newPhone returns a phone of account with a new device key. Call start.
func (n *testNetwork) newPhone(account uint32, link string) *testPhone {
	phone := &testPhone{n: n}
	credentials := Credentials{Account: account, Enrolled: true, AccountSeed: phonenet.GetAccountSeed(account), DeviceKey: generateSecret()}
	var err error
	credentials.Token, err = phonenet.GetIssuer().IssueUnblinded(credentials.GetDevicePublicKey())
	n.Require(err)
	phone.config = Config{
		Network: n.network, Credentials: credentials, Store: new(MemoryStore),
		Listen: func(receive func(netip.AddrPort, []byte)) (Socket, error) {
			phone.socket = n.OpenSocket(link, receive)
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
		p.n.Require(p.Close())
	}
	client, err := Open(p.config)
	p.n.Require(err)
	p.Client = client
	p.n.t.Cleanup(func() { _ = client.Close() })
	return p
}

func (n *testNetwork) connectPhone(account uint32, link string) *testPhone {
	n.t.Helper()
	phone := n.newPhone(account, link).start()
	n.WaitUntil("the phone is ready", time.Minute, func() bool { return phone.GetHealth().Ready })
	return phone
}

// pay enters a list as a new one, whatever the latest list.
func (p *testPhone) pay(key string, outputs ...Output) {
	p.n.t.Helper()
	_, err := p.Pay(Order{Key: key, Outputs: outputs, IsRepeat: true})
	p.n.Require(err)
}

// waitForStatus returns the payment once it has the expected status, and the time that took.
func (p *testPhone) waitForStatus(key string, expected Status, timeout time.Duration) (payment Payment, elapsed time.Duration) {
	p.n.t.Helper()
	elapsed = p.n.WaitUntil(fmt.Sprintf("payment %q is %s", key, expected), timeout, func() bool {
		var err error
		payment, err = p.GetPayment(key)
		p.n.Require(err)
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

func newOutput(recipientIndex uint32, amount uint64) Output {
	return Output{AccountFromIndex(recipientIndex), amount}
}

func buildList(rowCount int, amount uint64) (outputs []Output) {
	for i := range rowCount {
		outputs = append(outputs, newOutput(uint32(10+i), amount))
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
		for _, transaction := range w.book.Transactions {
			signed = append(signed, transaction.Signed)
		}
		return signed
	})
}
