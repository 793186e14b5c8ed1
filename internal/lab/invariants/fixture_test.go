package invariants

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// The fixture has a partition without a quorum from 30 to 110 s, and a crash of one phone from 150 to 160 s.
const (
	fixturePhoneCount = 300
	fixtureSlotCount  = 20
	fixtureOnionBytes = 578
	fixtureShardBytes = 227
	fixtureBalance    = 1000
	fixtureScenario   = `capture = true
[validators]
count = 6
[phones]
count = 300
initial_balance = 1000
[[phases]]
duration_s = 200
tx_per_s = 4
[[faults]]
at_s = 30
action = "partition"
count = 3
duration_s = 80
[[faults]]
at_s = 150
action = "crash_phones"
count = 1
duration_s = 10
`
)

type packet struct {
	timeMs    int64
	phone     uint32
	direction string
	size      int
}

type fixture struct {
	scenario string
	payments []record.Payment
	ledger   []record.Transaction
	commits  []record.Commit
	balances []uint64
	blocks   []blockTime
	sizes    []record.Block
	outages  []outage
	packets  []packet
}

// buildFixture returns a record that keeps every promise.
func buildFixture() *fixture {
	random := rand.New(rand.NewPCG(1, 2))
	f := &fixture{scenario: fixtureScenario}
	for range fixturePhoneCount {
		f.balances = append(f.balances, fixtureBalance)
	}
	var pending []record.Payment
	for slot := range int64(fixtureSlotCount) {
		for index := range int64(40) {
			sender := random.Uint32N(fixturePhoneCount)
			pending = append(pending, record.Payment{
				TransactionID: new(fmt.Sprint(slot, "-", index)), Sender: sender, Link: []string{"4g", "2g"}[sender%2],
				Recipient: (sender + 1) % fixturePhoneCount, Amount: 1 + random.Uint64N(fixtureBalance), OfferedMs: slot*slotMs + index*200,
			})
		}
		boundaryMs := (slot + 1) * slotMs
		for phone := range uint32(fixturePhoneCount) {
			payload := []packet{{boundaryMs - 1000, phone, "up", fixtureOnionBytes}}
			if phone%2 == 1 {
				payload = slices.Repeat([]packet{{boundaryMs - 1000, phone, "up", fixtureShardBytes}}, 6)
			}
			f.packets = append(append(f.packets, payload...), packet{boundaryMs + 4000, phone, "down", 908})
			if random.IntN(6) == 0 {
				f.packets = append(f.packets, packet{boundaryMs - random.Int64N(slotMs), phone, "up", fixtureOnionBytes})
			}
		}
		if boundaryMs < 30_000 || boundaryMs >= 110_000 {
			f.addBlock(boundaryMs+3000, pending)
			pending = nil
		}
	}
	return f
}

// lowerLastTotalStake changes the last block's certificate to 3 of 4 on every disk.
func (f *fixture) lowerLastTotalStake(rosterEpoch uint32) {
	for index := len(f.commits) - 6; index < len(f.commits); index++ {
		commit := &f.commits[index]
		commit.SignedStake, commit.TotalStake, commit.RosterEpoch = 3, 4, rosterEpoch
	}
}

func (f *fixture) addBlock(committedMs int64, payments []record.Payment) {
	height := uint64(len(f.blocks) + 1)
	f.blocks = append(f.blocks, blockTime{height, committedMs})
	f.sizes = append(f.sizes, record.Block{Height: height, ProposedMs: committedMs - 500, BodyBytes: 50 * len(payments), TransactionCount: len(payments)})
	for validator := range 6 {
		f.commits = append(f.commits, record.Commit{Validator: validator, Height: height, Hash: fmt.Sprint("hash", height), SignedStake: 5, TotalStake: 6})
	}
	for _, p := range payments {
		p.Status, p.FinalMs = record.StatusRejected, new(committedMs+2000)
		if p.Amount <= f.balances[p.Sender] {
			p.Status = record.StatusConfirmed
			f.balances[p.Sender] -= p.Amount
			f.balances[p.Recipient] += p.Amount
		}
		if *p.FinalMs > p.OfferedMs+deadlineMs {
			p.UnconfirmedMs = new(p.OfferedMs + deadlineMs)
		}
		f.payments = append(f.payments, p)
		f.ledger = append(f.ledger, record.Transaction{
			Height: height, ProposedMs: committedMs - 500, ID: *p.TransactionID, Sender: p.Sender, Outputs: []record.Output{{Recipient: p.Recipient, Amount: p.Amount, Outcome: p.Status}},
		})
	}
}

func encodeLines[T any](t *testing.T, values ...T) []byte {
	var buffer bytes.Buffer
	for _, value := range values {
		if err := json.NewEncoder(&buffer).Encode(value); err != nil {
			t.Fatal(err)
		}
	}
	return buffer.Bytes()
}

func compress(text []byte) []byte {
	var buffer bytes.Buffer
	compressor, _ := gzip.NewWriterLevel(&buffer, gzip.BestSpeed)
	_, _ = compressor.Write(text) // a bytes.Buffer does not fail
	_ = compressor.Close()
	return buffer.Bytes()
}

func writeFile(t *testing.T, directory, name string, data []byte) {
	if err := os.WriteFile(filepath.Join(directory, name), data, 0o600); err != nil {
		t.Fatal(err)
	}
}

func (f *fixture) writeDirectory(t *testing.T) string {
	rows := []byte("time_ms,phone,direction,bytes\n")
	for _, p := range f.packets {
		rows = fmt.Appendf(rows, "%d,%d,%s,%d\n", p.timeMs, p.phone, p.direction, p.size)
	}
	directory := t.TempDir()
	for name, data := range map[string][]byte{
		"effective-scenario.toml": []byte(f.scenario),
		"payments.jsonl":          encodeLines(t, f.payments...),
		"ledger.jsonl":            encodeLines(t, f.ledger...),
		"commits.jsonl":           encodeLines(t, f.commits...),
		"balances.json":           encodeLines(t, f.balances),
		"timeline.jsonl":          encodeLines(t, timelineRow{f.blocks}),
		"blocks.jsonl":            encodeLines(t, f.sizes...),
		"outages.jsonl":           encodeLines(t, f.outages...),
		"packets.csv.gz":          compress(rows),
	} {
		writeFile(t, directory, name, data)
	}
	return directory
}
