package reconcile

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func exportChain(t *testing.T, network *apitest.Network, path string) []byte {
	t.Helper()
	_, err := ExportChain(t.Context(), network.Connect("auditor"), path, func(uint64, uint64) {})
	requireNoError(t, err)
	data, err := os.ReadFile(path)
	requireNoError(t, err)
	return data
}

// buildChain exports six blocks: an issue, a payout's approval, a freeze, the payout, its repetition and a redemption.
// The roster changes in the first block. They have format 4, which admits the payouts of every release.
func buildChain(t *testing.T) (network *apitest.Network, path string, data []byte) {
	network = apitest.StartInFormat(t, 6, chain.Format4)
	member, signer := apitest.NewMember(3)
	network.ChangeRoster(chain.RosterChange{Upsert: []chain.Member{member}}, signer)
	id := identifier.DerivePayoutID("week")
	rows := []ledger.Output{{Recipient: 1, Amount: 100}, {Recipient: 2, Amount: 200}, {Recipient: 3, Amount: 300}, {Recipient: 4, Amount: 400}}
	network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindIssue, Outputs: []ledger.Output{{Amount: 5000}}}, "approver-1", "approver-2")
	network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindApprovePayout, Payout: id, Payers: []uint32{0}, Outputs: rows}, "approver-1", "approver-2")
	network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindFreeze, Account: 2}, "registrar")
	for sequence := range uint64(2) {
		network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindPayout, Sequence: sequence, Payout: id, Outputs: rows[:3]}, 0)
	}
	network.Execute(ledger.UnsignedTransaction{Kind: ledger.KindRedeem, Outputs: []ledger.Output{{Recipient: 1, Amount: 70}}}, "approver-1", "approver-2")
	path = filepath.Join(t.TempDir(), "chain")
	return network, path, exportChain(t, network, path)
}

func TestVerifyAcceptsTheExportAndNoModification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, data := buildChain(t)
		verifyData := func(genesis *chain.Genesis) (string, error) {
			return Verify(t.Context(), genesis, bufio.NewReader(bytes.NewReader(data)))
		}
		description, err := verifyData(network.Genesis)
		if err != nil || !strings.Contains(description, "Opening 60000.00 + issued 50.00 - redeemed 0.70 = closing 60049.30 XTS") {
			t.Fatalf("Verify = %q, %v", description, err)
		}
		other, _, _ := apitest.NewGenesis(5)
		if _, err := verifyData(other); err == nil {
			t.Error("the chain verifies against another genesis")
		}
		const stride = 29 // shorter than a hash, so that each hash, key and signature is hit
		for offset := 0; offset < len(data); offset += stride {
			data[offset] ^= 1
			if _, err := verifyData(network.Genesis); err == nil {
				t.Errorf("a flipped bit at offset %d of %d was accepted", offset, len(data))
			}
			data[offset] ^= 1
		}
	})
}

// A report skips the certificates that a later one covers. It must still never see a block that is not certified.
func TestReportsSeeOnlyCertifiedBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, data := buildChain(t)
		listHeaders := func() (headers []chain.Header, err error) {
			replay := Replay{Genesis: network.Genesis, OnBlock: func(current *Ledger) error { headers = append(headers, current.Header); return nil }}
			_, err = replay.Run(t.Context(), bytes.NewReader(data))
			return headers, err
		}
		expected, err := listHeaders()
		requireNoError(t, err)
		input := bytes.NewReader(data[len(encodeFileHeader(network.Genesis)):])
		_, err = readFrame(input)
		requireNoError(t, err)
		blocks, _, _ := readBatch(input)
		for index, block := range blocks {
			// The proof starts with the header and ends with the certificate's signature.
			start := bytes.Index(data, block.Proof)
			for _, offset := range []int{start + 20, start + len(block.Proof) - 1} {
				data[offset] ^= 1
				headers, err := listHeaders()
				data[offset] ^= 1
				// The first block changes the roster, so its certificate is the only one that the old roster can check.
				isIncluded := offset != start+20 && index > 0 && index < len(blocks)-1
				if (err == nil) != isIncluded || !slices.Equal(headers, expected[:len(headers)]) || !isIncluded && len(headers) != index+1 {
					t.Errorf("a flipped bit at offset %d of proof %d gave %d headers and error %v", offset-start, index+1, len(headers), err)
				}
			}
		}
	})
}

func TestExportRefusesADamagedCertificateThatAReportSkips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, data := buildChain(t)
		record, err := network.ReadRecord(3)
		data[bytes.Index(data, record.Proof)+len(record.Proof)-1] ^= 1
		requireNoError(t, errors.Join(err, os.WriteFile(path, data, 0o600), os.RemoveAll(path+cacheSuffix)))
		requireNoError(t, UseArchive(t.Context(), network.Genesis, path, func(*Archive) error { return nil }))
		for range 2 {
			if _, err := ExportChain(t.Context(), network.Connect("auditor"), path, func(uint64, uint64) {}); err == nil || !strings.Contains(err.Error(), "block 3") {
				t.Fatalf("error = %v, expected one about block 3", err)
			}
		}
	})
}

func TestInterruptedExportResumes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, path, data := buildChain(t)
		requireNoError(t, os.Truncate(path, int64(len(data)-700)))
		if _, err := (&Replay{Genesis: network.Genesis}).Run(t.Context(), bytes.NewReader(data[:len(data)-700])); !errors.Is(err, errTruncated) {
			t.Fatalf("truncated file gave %v", err)
		}
		if !bytes.Equal(exportChain(t, network, path), data) {
			t.Error("resumed export differs from the uninterrupted one")
		}
	})
}

func FuzzVerify(f *testing.F) {
	genesis, allocation, _ := apitest.NewGenesis(2)
	prefix := append(encodeFileHeader(genesis), encodeFrame(allocation.Encode())...)
	f.Add(encodeBlock(api.Block{Proof: chain.BlockProof{}.Append(nil), Extension: chain.HeaderExtension{}.Append(nil), Actions: chain.Actions{}.Append(nil)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, file := range [][]byte{data, slices.Concat(prefix, encodeFrame(data)), slices.Concat(prefix, data, []byte{0})} {
			if description, err := Verify(t.Context(), genesis, bufio.NewReader(bytes.NewReader(file))); err == nil {
				t.Fatalf("accepted a file that no validator signed: %s", description)
			}
		}
	})
}

// falseHistory serves a false allocation, or a false body in block 3.
type falseHistory struct {
	*apitest.Network
	hasFalseAllocation bool
}

func (f falseHistory) LoadAllocation() (ledger.Allocation, error) {
	allocation, err := f.Network.LoadAllocation()
	if f.hasFalseAllocation {
		allocation = allocation[1:]
	}
	return allocation, err
}

func (f falseHistory) ReadRecord(height uint64) (store.Record, error) {
	record, err := f.Network.ReadRecord(height)
	if height == 3 {
		record.Body = nil
	}
	return record, err
}

func TestExportContinuesWithTheNextValidatorAfterFalseData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, _, expected := buildChain(t)
		network.Serve("allocation:1", network.Signers[1], falseHistory{network, true})
		network.Serve("block:1", network.Signers[1], falseHistory{network, false})
		for _, address := range []string{"honest:1", "allocation:1", "block:1"} {
			path := filepath.Join(t.TempDir(), "chain")
			client := network.Connect("auditor", address, "honest:1")
			_, err := ExportChain(t.Context(), client, path, func(uint64, uint64) {})
			if data, _ := os.ReadFile(path); err != nil || !bytes.Equal(data, expected) {
				t.Errorf("%s: got %d bytes and the error %v, expected %d bytes", address, len(data), err, len(expected))
			}
		}
	})
}

func TestValidatorThatServesSingleBlocksDoesNotPaceAnExport(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network, _, expected := buildChain(t)
		var callCount atomic.Int32
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/blocks" {
				honest.ServeHTTP(writer, request)
				return
			}
			callCount.Add(1)
			recorder := httptest.NewRecorder()
			honest.ServeHTTP(recorder, request)
			var blocks []json.RawMessage
			if json.Unmarshal(recorder.Body.Bytes(), &blocks) == nil {
				_ = json.NewEncoder(writer).Encode(blocks[:1])
			}
		})
		path := filepath.Join(t.TempDir(), "chain")
		_, err := ExportChain(t.Context(), network.Connect("auditor", addresses...), path, func(uint64, uint64) {})
		if data, _ := os.ReadFile(path); err != nil || !bytes.Equal(data, expected) || callCount.Load() > 1 {
			t.Errorf("got %d bytes and the error %v after %d calls of the faulty validator, expected %d bytes after 1",
				len(data), err, callCount.Load(), len(expected))
		}
	})
}
