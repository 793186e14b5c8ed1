package invariants

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

func (f *fixture) findRejected() int {
	return slices.IndexFunc(f.payments, func(p record.Payment) bool { return p.Status == record.StatusRejected })
}

func (f *fixture) findUnconfirmed() *record.Payment {
	return &f.payments[slices.IndexFunc(f.payments, func(p record.Payment) bool { return p.UnconfirmedMs != nil })]
}

// repeatRejected executes a rejected transaction again under id. That moves no money, so only promise 2 breaks.
func (f *fixture) repeatRejected(id string) {
	index := f.findRejected()
	repeated := f.ledger[index]
	repeated.ID = id
	f.ledger = slices.Insert(f.ledger, index, repeated)
}

// delayAcrossCrash gives the payments of senderCount phones their outcome 58 s after the crash of one phone.
func (f *fixture) delayAcrossCrash(senderCount int) {
	first := slices.IndexFunc(f.payments, func(p record.Payment) bool { return p.OfferedMs >= 150_000 })
	for index := range senderCount {
		f.payments[first+index].FinalMs = new(int64(218_000))
	}
}

// holdCode holds an unconfirmed payment back for heldMs, and delays its report by delayMs.
func (f *fixture) holdCode(heldMs, delayMs int64) {
	p := f.findUnconfirmed()
	p.HandedMs, p.UnconfirmedMs = new(p.OfferedMs+heldMs), new(*p.UnconfirmedMs+delayMs)
}

func (f *fixture) addChurn() {
	f.scenario = strings.Replace(f.scenario, "[phones]", "[phones]\nmean_online_s = 200\nmean_offline_s = 10", 1)
}

func (f *fixture) removePackets(isRemoved func(packet) bool) {
	f.packets = slices.DeleteFunc(f.packets, isRemoved)
}

func (f *fixture) addPacketsAfterPayments(delayMs int64, direction string, size int) {
	for _, p := range f.payments {
		f.packets = append(f.packets, packet{p.OfferedMs + delayMs, p.Sender, direction, size})
	}
}

// resendForPayers has the phones that paid in one window send one more onion in it.
func (f *fixture) resendForPayers(window int64) {
	for _, p := range f.payments {
		if findWindow(p.OfferedMs) == window {
			f.packets = append(f.packets, packet{p.OfferedMs, p.Sender, "up", fixtureOnionBytes})
		}
	}
}

// carryPayments gives every payment a carrier, which sends onionCount more onions for it.
func (f *fixture) carryPayments(onionCount int) {
	for index, p := range f.payments {
		carrier := uint32(index*7) % fixturePhoneCount
		f.payments[index].Carrier = &carrier
		f.packets = append(f.packets, slices.Repeat([]packet{{p.OfferedMs, carrier, "up", fixtureOnionBytes}}, onionCount)...)
	}
}

// addPayoutRow adds a payout row of amount 1 from the last payment's sender, and debits debitedAccount for it.
func (f *fixture) addPayoutRow(debitedAccount uint32) {
	payment, transaction := f.payments[len(f.payments)-1], f.ledger[len(f.ledger)-1]
	payment.TransactionID, payment.Amount, payment.Status = new("payout"), 1, record.StatusConfirmed
	transaction.ID, transaction.IsPayout = "payout", true
	transaction.Outputs = []record.Output{{Recipient: payment.Recipient, Amount: 1, Outcome: record.StatusConfirmed}}
	f.payments, f.ledger = append(f.payments, payment), append(f.ledger, transaction)
	f.balances[debitedAccount]--
	f.balances[payment.Recipient]++
}

func TestEachForgeryBreaksItsRule(t *testing.T) {
	for _, test := range []struct {
		name     string
		forge    func(f *fixture)
		expected []Rule
	}{
		{"no forgery", func(*fixture) {}, nil},
		{"two blocks at one height", func(f *fixture) { f.commits[3].Hash = "other" }, []Rule{RuleFork}},
		{"block replaced after a wipe", func(f *fixture) {
			f.commits = append(f.commits, record.Commit{Height: 1, Hash: "other", SignedStake: 5, TotalStake: 6})
		}, []Rule{RuleFork}},
		{"exactly two-thirds", func(f *fixture) { f.commits[3].SignedStake = 4 }, []Rule{RuleNoQuorum}},
		{"understated total stake", func(f *fixture) { f.commits[3].SignedStake, f.commits[3].TotalStake = 3, 4 }, []Rule{RuleNoQuorum}},
		{"total stake understated on every disk", func(f *fixture) { f.lowerLastTotalStake(0) }, []Rule{RuleNoQuorum}},
		{"total stake of a new roster", func(f *fixture) { f.lowerLastTotalStake(1) }, nil},
		{"block on no disk", func(f *fixture) { f.commits = f.commits[:len(f.commits)-6] }, []Rule{RuleUnsavedBlock}},
		{"outcome lost from the ledger", func(f *fixture) { f.ledger = slices.Delete(f.ledger, f.findRejected(), f.findRejected()+1) }, []Rule{RuleLostOutcome}},
		{"rejection shown as confirmed", func(f *fixture) { f.payments[f.findRejected()].Status = record.StatusConfirmed }, []Rule{RuleDuplicate, RuleFalseOutcome}},
		{"another amount", func(f *fixture) { f.payments[0].Amount++ }, []Rule{RuleDuplicate, RuleFalseOutcome}},
		{"two payments confirmed by one output", func(f *fixture) { f.payments = append(f.payments, f.payments[0]) }, []Rule{RuleFalseOutcome}},
		{"confirmed before the proposal", func(f *fixture) { f.payments[0].FinalMs = new(int64(5000)) }, []Rule{RuleFalseOutcome}},
		{"unconfirmed after the outcome", func(f *fixture) { f.payments[0].UnconfirmedMs = new(int64(60_000)) }, []Rule{RuleFalseOutcome}},
		{"executed twice", func(f *fixture) { f.repeatRejected(*f.payments[f.findRejected()].TransactionID) }, []Rule{RuleDuplicate}},
		{"signed and executed again", func(f *fixture) { f.repeatRejected("other") }, []Rule{RuleDuplicate}},
		{"money moved without a transaction", func(f *fixture) { f.balances[0]++; f.balances[1]-- }, []Rule{RuleWrongBalance}},
		{"payout from its source", func(f *fixture) { f.addPayoutRow(record.PayoutSource) }, nil},
		{"payout from its field worker", func(f *fixture) { f.addPayoutRow(f.payments[len(f.payments)-1].Sender) }, []Rule{RuleWrongBalance}},
		{"overdraft", func(f *fixture) {
			index := f.findRejected()
			f.payments[index].Status, f.ledger[index].Outputs[0].Outcome = record.StatusConfirmed, record.StatusConfirmed
		}, []Rule{RuleWrongBalance}},
		{"block without a quorum", func(f *fixture) { f.blocks[2].CommittedMs = 70_000 }, []Rule{RuleBlockDuringHalt}},
		{"block during an external halt", func(f *fixture) { f.outages = []outage{{StartMs: 170_000, EndMs: 190_000, Halts: true}} }, []Rule{RuleBlockDuringHalt}},
		{"first block 15.001 s after healing", func(f *fixture) { f.blocks[2].CommittedMs, f.blocks[3].CommittedMs = 125_001, 126_000 }, []Rule{RuleSlowRecovery}},
		{"no block after healing", func(f *fixture) { f.blocks = f.blocks[:2] }, []Rule{RuleSlowRecovery}},
		{"deadline not reported", func(f *fixture) { f.findUnconfirmed().UnconfirmedMs = nil }, []Rule{RuleMissedDeadline}},
		{"deadline reported late", func(f *fixture) { *f.findUnconfirmed().UnconfirmedMs += 2000 }, []Rule{RuleMissedDeadline}},
		{"held code reported 60 s after its release", func(f *fixture) { f.holdCode(2000, 2000) }, nil},
		{"held code reported 62 s after its release", func(f *fixture) { f.holdCode(2000, 4000) }, []Rule{RuleMissedDeadline}},
		{"a crash excuses one phone", func(f *fixture) { f.delayAcrossCrash(1) }, nil},
		{"a crash does not excuse two", func(f *fixture) { f.delayAcrossCrash(2) }, []Rule{RuleMissedDeadline}},
		{"no outcome", func(f *fixture) { p := f.findUnconfirmed(); p.Status, p.FinalMs = record.StatusUnconfirmed, nil }, []Rule{RuleNoOutcome}},
		{"churn", (*fixture).addChurn, nil},
		{"no outcome with churn", func(f *fixture) {
			f.addChurn()
			p := f.findUnconfirmed()
			p.Status, p.FinalMs = record.StatusUnconfirmed, nil
		}, []Rule{RuleNoOutcome}},
		{"deadline not reported with churn", func(f *fixture) {
			f.addChurn()
			for index := range f.payments {
				f.payments[index].UnconfirmedMs = nil
			}
		}, []Rule{RuleMissedDeadline}},
		{"double rate with churn", func(f *fixture) { f.addChurn(); f.packets = append(f.packets, f.packets...) }, []Rule{RuleSendRate}},
		{"one longer onion", func(f *fixture) { f.packets[0].size++ }, []Rule{RulePacketSize}},
		{"one longer shard", func(f *fixture) { f.packets = append(f.packets, packet{0, 1, "up", fixtureShardBytes + 1}) }, []Rule{RulePacketSize}},
		{"shards of another onion size", func(f *fixture) {
			for index, p := range f.packets {
				if p.size == fixtureShardBytes {
					f.packets[index].size += 10
				}
			}
		}, []Rule{RulePacketSize}},
		{"extra shard for a payment", func(f *fixture) { f.addPacketsAfterPayments(0, "up", fixtureShardBytes) }, []Rule{RuleTrafficDependence}},
		{"cover pauses in a halt", func(f *fixture) {
			f.removePackets(func(p packet) bool { return p.timeMs > 55_000 && p.timeMs < 65_000 })
		}, []Rule{RuleSendRate}},
		{"one phone stops", func(f *fixture) { f.removePackets(func(p packet) bool { return p.phone == 7 }) }, []Rule{RuleSendRate}},
		{"poisson at half the rate on one link", func(f *fixture) {
			f.scenario = "schedule = \"poisson\"\n" + f.scenario
			f.removePackets(func(p packet) bool { return p.phone%2 == 1 && p.timeMs/slotMs%2 == 0 })
		}, []Rule{RuleSendRate}},
		{"double rate", func(f *fixture) { f.packets = append(f.packets, f.packets...) }, []Rule{RuleSendRate}},
		{"extra onion for a payment", func(f *fixture) { f.addPacketsAfterPayments(0, "up", fixtureOnionBytes) }, []Rule{RuleTrafficDependence}},
		{"extra onion for a resend", func(f *fixture) { f.addPacketsAfterPayments(30_000, "up", fixtureOnionBytes) }, []Rule{RuleTrafficDependence}},
		{"extra onion for the payments of one slot", func(f *fixture) { f.resendForPayers(12) }, []Rule{RuleTrafficDependence}},
		{"carriers in a run with a crash", func(f *fixture) { f.carryPayments(0) }, nil},
		{"extra onion for a carrier in a run with a crash", func(f *fixture) { f.carryPayments(1) }, []Rule{RuleTrafficDependence}},
		{"small datagram for a confirmation", func(f *fixture) { f.addPacketsAfterPayments(10_000, "down", 60) }, []Rule{RuleTrafficDependence}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := buildFixture()
			test.forge(f)
			report, err := CheckDirectory(f.writeDirectory(t))
			if err != nil {
				t.Fatal(err)
			}
			if !slices.Equal(report.ListBrokenRules(), test.expected) || (report.Err() == nil) != (test.expected == nil) {
				t.Errorf("expected the rules %v to break, got:\n%v", test.expected, report)
			}
			// The fixture's faults leave no blocks for the backlog rules, which have tests of their own.
			if strings.Count(report.String(), "NOT CHECKED") != strings.Count(report.String(), "backlog: NOT CHECKED") {
				t.Errorf("a check was skipped:\n%v", report)
			}
		})
	}
}

func TestMalformedRecordIsAnError(t *testing.T) {
	for _, test := range []struct {
		name string
		data []byte // nil removes the file
	}{
		{"payments.jsonl", []byte{}},
		{"payments.jsonl", []byte(`{"sender":300,"status":"unconfirmed"}`)},
		{"payments.jsonl", []byte(`{"status":"confirmed","final_ms":null}`)},
		{"ledger.jsonl", []byte(`{"outputs":[[1,2]]}`)},
		{"ledger.jsonl", []byte(`{"outputs":[[300,2,"confirmed"]]}`)},
		{"commits.jsonl", []byte(`{"height":`)},
		{"commits.jsonl", nil},
		{"balances.json", []byte(`[1]`)},
		{"packets.csv.gz", compress([]byte("time_ms,phone,direction,bytes\n1,300,up,10\n"))},
		{"packets.csv.gz", nil},
	} {
		directory := buildFixture().writeDirectory(t)
		if test.data != nil {
			writeFile(t, directory, test.name, test.data)
		} else if err := os.Remove(filepath.Join(directory, test.name)); err != nil {
			t.Fatal(err)
		}
		if report, err := CheckDirectory(directory); err == nil {
			t.Errorf("%s with %q gave no error:\n%v", test.name, test.data, report)
		}
	}
}

func TestQuorumDoesNotOverflow(t *testing.T) {
	const third = math.MaxUint64 / 3
	if isQuorum(2*third, 3*third) || !isQuorum(2*third+1, 3*third) {
		t.Error("the quorum does not start just above two-thirds of the largest stake")
	}
}

func TestStaggeredFaultHaltsFromAThirdOfStake(t *testing.T) {
	outages := deriveOutages(&scenario.Scenario{
		Validators: scenario.Validators{Count: 6},
		Faults:     []scenario.Fault{{At: 10, Action: scenario.ActionKill, Count: 2, Duration: 30, Stagger: 5}},
	})
	expected := []outage{{StartMs: 10_000, EndMs: 15_000}, {StartMs: 15_000, EndMs: 40_000, Halts: true, MayHalt: true}, {StartMs: 40_000, EndMs: 45_000}}
	if !slices.Equal(outages, expected) {
		t.Errorf("outages are %+v, expected %+v", outages, expected)
	}
}
