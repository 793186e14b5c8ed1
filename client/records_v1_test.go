package client

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// oldStore builds the records of earlier releases for account 0. Package node opens stores that they wrote.
type oldStore struct {
	n           *testNetwork
	version     byte
	records     map[string][]byte
	orderCount  uint64
	signedCount uint64
}

func (n *testNetwork) newStoreV1(accountFields string) *oldStore {
	store := &oldStore{n: n, version: 1, records: map[string][]byte{}}
	store.put(accountKey, `{"network":%q,"number":0,"synchronized":true,"balance":{"account":0}%s}`, n.network.ID(), accountFields)
	return store
}

func (s *oldStore) put(key, format string, arguments ...any) {
	s.records[key] = fmt.Appendf([]byte{s.version}, format, arguments...)
}

func (s *oldStore) encodeJSON(value any) []byte {
	encoded, err := json.Marshal(value)
	s.n.Require(err)
	return encoded
}

func (s *oldStore) addOrder(key string, status Status, fields string, outputs ...Output) {
	s.addRows(key, slices.Repeat([]Status{status}, len(outputs)), fields, outputs...)
}

func (s *oldStore) addRows(key string, statuses []Status, fields string, outputs ...Output) {
	var rows []string
	for index, output := range outputs {
		rows = append(rows, fmt.Sprintf(`{"recipient":%d,"amount":%d,"status":%q}`, output.Recipient.GetIndex(), output.Amount, statuses[index]))
	}
	status := statuses[max(slices.IndexFunc(statuses, func(status Status) bool { return !status.IsFinal() }), 0)]
	s.put(formatRecordKey(paymentPrefix, s.orderCount), `{"key":%q,"status":%q,"number":%d,"created_at":%s,"rows":[%s]%s}`,
		key, status, s.orderCount, s.encodeJSON(time.Now()), strings.Join(rows, ","), fields)
	s.orderCount++
}

// addTransaction adds one with rows of the next order.
func (s *oldStore) addTransaction(signed ledger.Transaction, firstRow, rowCount int) {
	s.put(formatRecordKey(transactionPrefix, s.signedCount), `{"sequence":%d,"signed":%s,"spans":[{"payment":%d,"first":%d,"count":%d}]}`,
		s.signedCount, s.encodeJSON(signed), s.orderCount, firstRow, rowCount)
	s.signedCount++
}

func (s *oldStore) sign(sequence uint64, isPacked bool, outputs ...Output) ledger.Transaction {
	contents := ledger.UnsignedTransaction{Kind: ledger.KindPayment, Encoding: ledger.EncodingSalted, Sequence: sequence}
	if isPacked {
		contents.Encoding = ledger.EncodingPacked
	}
	for _, output := range outputs {
		contents.Outputs = append(contents.Outputs, ledger.Output{Recipient: output.Recipient.GetIndex(), Amount: output.Amount})
	}
	return s.n.signAs(0, contents)
}

func (s *oldStore) addSigned(key, fields string, isPacked bool, outputs ...Output) ledger.Transaction {
	signed := s.sign(s.signedCount, isPacked, outputs...)
	s.addTransaction(signed, 0, len(outputs))
	s.addOrder(key, StatusSent, fields, outputs...)
	return signed
}

func (s *oldStore) open() *testPhone {
	return s.n.newPhone(0, lossless).restoreOnline(&MemoryStore{records: s.records})
}

// The transactions of 0.1.0 are salted, and two of them exceed the present packet.
func TestPendingTransactionsOfVersion1PayExactlyOnce(t *testing.T) {
	for name, isPacked := range map[string]bool{"0.1.0": false, "0.2.0": true} {
		t.Run(name, func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				store, total := n.newStoreV1(""), uint64(2*7)
				var signed []ledger.Transaction
				for number, rowCount := range []int{150, 150, 1, 1} {
					signed = append(signed, store.addSigned(fmt.Sprint(number), "", isPacked, buildList(rowCount, uint64(1000+number))...))
					total += uint64(rowCount * (1000 + number))
				}
				store.addOrder("4", StatusQueued, "", buildList(2, 7)...)
				n.executeAndWait(signed[0], signed[2])
				n.UpgradeFormat()
				phone := store.open().start()
				for number := range 5 {
					phone.waitForStatus(fmt.Sprint(number), StatusConfirmed, recoveryTimeout)
				}
				n.ExpectSpent(0, total)
			})
		})
	}
}

func TestHistoryAndCarriedCodesOfVersion1AreConverted(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		store := n.newStoreV1("")
		store.put(formatRecordKey(paymentPrefix, 0), `{"key":"rejected","status":"rejected","number":0,"rows":[`+
			`{"recipient":7,"amount":5,"status":"rejected","reason":"recipient's account is frozen"}]}`)
		store.put(incomingKey, `[{"index":1,"sender":4294967295,"issued":true,"amount":9},{"index":0,"sender":0,"amount":8}]`)
		store.put((&paymentHistory{networkID: n.network.ID()}).formatUsedKey("pruned"), "1")
		signed := n.signAs(3, ledger.UnsignedTransaction{Kind: ledger.KindPayment, Encoding: ledger.EncodingPacked, Outputs: []ledger.Output{{Amount: 6}}})
		id := signed.ComputeID().String()
		store.put(formatRecordKey(carriedPrefix, 0), `{"id":%q,"sender":3,"recipient":0,"amount":6,"status":"sent","number":0,"code":{"data":%s}}`,
			id, store.encodeJSON(signed))

		phone := store.open().start()
		rejected, _ := phone.waitForStatus("rejected", StatusRejected, 0)
		if expected := (Row{Output: newOutput(7, 5), Status: StatusRejected, Reason: ReasonRecipientFrozen}); rejected.Rows[0] != expected {
			n.t.Errorf("the row is %+v, expected %+v", rejected.Rows[0], expected)
		}
		incoming := phone.ListIncoming()
		if incoming[0].Kind != IncomingIssue || !incoming[0].Sender.IsZero() || incoming[1].Sender != AccountFromIndex(0) {
			n.t.Errorf("incoming payments are %+v, expected an issue and a payment of account 0", incoming)
		}
		if _, err := phone.Pay(Order{Key: "pruned", Outputs: buildList(1, 1)}); !errors.Is(err, ErrAlreadyFinal) {
			n.t.Errorf("a pruned key gave %v, expected ErrAlreadyFinal", err)
		}
		n.WaitUntil("the carried code is confirmed", settleTimeout, func() bool { return phone.isCarriedConfirmed(id) })
		if carried, _ := phone.GetCarried(id); carried.Sender != AccountFromIndex(3) || carried.Output != newOutput(0, 6) {
			n.t.Errorf("the carried code is %+v, expected 6 from account 3 to account 0", carried)
		}
	})
}

func TestOlderCopyOfVersion1StopsBeforeItPaysWhatALaterOneMayHavePaid(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		store := n.newStoreV1("")
		store.addSigned("signed", "", true, newOutput(2, 5))
		store.addOrder("queued", StatusQueued, "", newOutput(2, 100))
		n.executeAndWait(store.sign(0, true, newOutput(3, 1)), store.sign(2, true, newOutput(2, 5), newOutput(2, 100)))
		n.UpgradeFormat()
		phone := store.open()
		phone.waitUntilReplaced()
		n.expectSpentFinally(106)
		phone.waitForStatus("queued", StatusDismissed, 0)
		phone.waitForStatus("signed", StatusDismissed, 0)
	})
}

func TestHeldOrdersAndCodesOfVersion1KeepTheirMeaning(t *testing.T) {
	runOldNetwork(t, func(n *testNetwork) {
		store := n.newStoreV1(`,"needs_fence":true`)
		store.put(copiedKeyV1, "true")
		store.addOrder("held", StatusHeld, "", newOutput(2, 1))
		store.addOrder("held code", StatusHeld, `,"needs_code":true`, newOutput(2, 20))
		n.executeAndWait(store.addSigned("code", `,"code":"PAY2:A"`, true, newOutput(2, 300)))
		store.addSigned("cancelled", `,"code":"PAY2:B"`, true, newOutput(2, 4000))
		n.UpgradeFormat()
		phone, carrier := store.open(), n.connectPhone(1, lossless)
		phone.requestCancel("cancelled")
		phone.waitForStatus("cancelled", StatusCancelled, recoveryTimeout)
		phone.waitForStatus("code", StatusConfirmed, 0)

		retried, err := phone.start().Retry(Order{Key: "held code", PaysAgain: true})
		n.Require(err)
		phone.acceptReceipt(carrier.carry(retried.Code, StatusConfirmed, settleTimeout))
		phone.waitForStatus("held", StatusHeld, 0)
		n.ExpectSpent(0, 320)
	})
}

// A backup has the order queued. The original signed it without an ID, and the upgrade came before it executed.
func TestPendingTransactionOfVersion1DoesNotRepeatWhatAnUpgradedCopyDid(t *testing.T) {
	for _, backupResult := range []Status{StatusQueued, StatusConfirmed, StatusCancelled} {
		t.Run(string(backupResult), func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				backup, original := n.newStoreV1(""), n.newStoreV1("")
				backup.addOrder("rent", StatusQueued, "", newOutput(2, 100))
				original.addSigned("uncarried", `,"code":"PAY2:A"`, true, newOutput(1, 9))
				original.addSigned("rent", "", true, newOutput(2, 100))
				n.UpgradeFormat()
				expected, expectedSpent := StatusConfirmed, uint64(100)
				if backupResult != StatusQueued {
					phone := backup.open()
					if expected = StatusDismissed; backupResult == StatusCancelled {
						phone.requestCancel("rent")
						expectedSpent = 0
					}
					phone.waitForStatus("rent", backupResult, recoveryTimeout)
					n.Require(phone.Close())
				}
				phone := original.open()
				n.expectSpentFinally(expectedSpent)
				phone.waitForStatus("rent", expected, 0)
			})
		})
	}
}

// A store of 0.1.0 has only its position in the history, and the payments that it has not pruned.
func TestStoreOfTheFirstReleaseRefusesAKeyUnlessItNamesEveryTransaction(t *testing.T) {
	for name, expected := range map[string]error{"own": nil, "restored": ErrKeyMayBeForgotten, "cancelled": ErrKeyMayBeForgotten, "pruned": ErrKeyMayBeForgotten} {
		t.Run(name, func(t *testing.T) {
			runOldNetwork(t, func(n *testNetwork) {
				n.executeAndWait(n.newStoreV1("").sign(0, false, newOutput(2, 100)))
				n.UpgradeFormat()
				account, _ := n.State.GetAccount(0)
				store := n.newStoreV1(fmt.Sprintf(`,"base":%s`, n.newStoreV1("").encodeJSON(account.Sent)))
				switch name {
				case "own":
					store.addOrder("earlier", StatusConfirmed, "", newOutput(2, 100))
				case "cancelled":
					store.addOrder("cancelled", StatusCancelled, "", newOutput(3, 1))
				case "pruned":
					store.put(usedKeyPrefix+"00", "1")
				}
				phone := store.open()
				_, err := phone.Pay(Order{Key: "invoice", Outputs: []Output{newOutput(2, 100)}})
				n.expectError(err, expected)
				n.Require(phone.ConfirmNewKeys())
				phone.settle((*Client).Pay, Order{Key: "invoice", Outputs: []Output{newOutput(2, 100)}, PaysAgain: true})
				n.ExpectSpent(0, 200)
			})
		})
	}
}
