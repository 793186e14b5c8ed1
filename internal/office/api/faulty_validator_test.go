package api_test

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	ledgerstate "github.com/bilvana/mixledger/internal/ledger/state"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func TestRefusalOfOneValidatorIsNotFinal(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		forged := copyState(t, network)
		roles := forged.GetSystem().Roles
		for index := range roles {
			roles[index].Roles = ledger.RolePayer
		}
		network.Serve("faulty:1", network.Signers[1], forgedState{network, forged})
		_, err := network.Connect("registrar", addresses...).GetAccount(t.Context(), 1)
		requireNoError(t, err)

		_, err = network.Connect("payer", append(addresses, "down:1")...).GetAccount(t.Context(), 1)
		requireError(t, err, "does not permit")
	})
}

func TestOldBlockOfOneValidatorIsNotShown(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], forgedState{network, copyState(t, network)})
		issue := ledger.UnsignedTransaction{Kind: ledger.KindIssue, ExpirySlot: 1000, Outputs: []ledger.Output{{Recipient: 0, Amount: 5}}}
		executeApproved(network, issue)
		network.AdvanceBlocks(10)
		for switchCount := range 2 {
			connect := func() *api.Client {
				client := network.Connect("auditor", addresses...)
				for range switchCount {
					client.SwitchValidator()
				}
				return client
			}
			header, headerError := connect().GetHeader(t.Context(), 0)
			info, accountError := connect().GetAccount(t.Context(), 0)
			statement, statementError := connect().GetStatement(t.Context(), apitest.DeriveKey(0), nil)
			requireNoError(t, errors.Join(headerError, accountError, statementError))
			if expected := uint64(apitest.OpeningBalance + 5); header.Height < 12 || *info.Balance != expected ||
				statement.Balance != expected {
				t.Errorf("height %d and the balances %d and %d, expected height 12 and the balance %d",
					header.Height, *info.Balance, statement.Balance, expected)
			}
		}
	})
}

// falseLink serves block height with its own height in its last link, which has an accumulator.
type falseLink struct {
	*apitest.Network
	height uint64
}

func (f falseLink) ReadRecord(height uint64) (store.Record, error) {
	record, err := f.Network.ReadRecord(height)
	if height == f.height {
		record.Results = bytes.Clone(record.Results)
		record.Results[len(record.Results)-len(chain.Hash{})-1] = 0
	}
	return record, err
}

// No hash covers the height in the start of a page, which the request for the next page repeats.
func TestFalseHeightInAPageDoesNotHideTheHistory(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		const entryCount = ledger.AccumulatorInterval + 1
		network, key := apitest.Start(t, 1), apitest.DeriveKey(0)
		for sequence := range uint64(entryCount) {
			contents := ledger.UnsignedTransaction{Kind: ledger.KindCancel, Sequence: sequence}
			transaction, err := contents.Sign(network.Genesis.ID(), key)
			requireNoError(t, errors.Join(err, network.Submit(t.Context(), [][]byte{transaction})))
			network.AdvanceBlocks(1)
		}
		network.AdvanceBlocks(1)
		network.Serve("faulty:1", network.Signers[1], falseLink{network, entryCount})
		client := network.Connect("payer", addresses...)
		statement, err := client.GetStatement(t.Context(), key, nil)
		requireNoError(t, err)
		if entries, err := client.ListSent(t.Context(), key, statement, 0, nil); len(entries) != entryCount {
			t.Errorf("ListSent returned %d entries and the error %v, expected %d", len(entries), err, entryCount)
		}
	})
}

// respondSlowly sends the header of each response at once, and its body after delay.
func respondSlowly(delay time.Duration) apitest.Interceptor {
	return func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		_ = http.NewResponseController(writer).Flush()
		select {
		case <-time.After(delay):
			_, _ = recorder.Body.WriteTo(writer)
		case <-request.Context().Done():
		}
	}
}

func TestSlowValidatorDelaysOneCallByOneTimeout(t *testing.T) {
	for _, delay := range []time.Duration{9 * time.Second, 9 * time.Minute} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.SetHalted(delay > time.Minute)
			network.ServeFaulty(respondSlowly(delay))
			start := time.Now()
			client := network.Connect("auditor", addresses...)
			for range 10 {
				_, err := client.GetAccount(t.Context(), 1)
				requireNoError(t, err)
			}
			if duration := time.Since(start); duration > time.Minute {
				t.Errorf("10 calls took %v beside a delay of %v, expected at most 1m", duration, delay)
			}
		})
	}
}

func TestSlowLinkToTheOnlyValidatorStillWorks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.ServeFaulty(respondSlowly(4 * time.Minute))
		_, err := network.Connect("auditor", "faulty:1").GetAccount(t.Context(), 1)
		requireNoError(t, err)
	})
}

func TestOneValidatorCannotDeclareAKeyRevoked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.ServeFaulty(func(_ http.Handler, writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(http.StatusUnauthorized)
		})
		for _, addresses := range [][]string{{"faulty:1"}, {"faulty:1", "down:1"}} {
			_, err := api.Connect(t.Context(), network.Genesis, apitest.DeriveKey("payer"), addresses, network.Dial)
			isUnanimous := len(addresses) == 1
			if errors.Is(err, api.ErrNoRole) != isUnanimous || errors.Is(err, api.ErrUnavailable) == isUnanimous {
				t.Errorf("addresses %v gave the error %v, expected ErrNoRole only from all of them", addresses, err)
			}
		}
	})
}

// oldState serves an old state with the edited headers.
type oldState struct {
	editedHeaders
	state *ledgerstate.State
}

func (o oldState) GetState() (*ledgerstate.State, error) { return o.state, nil }

// Slots that are ahead by 10 stand for an office whose clock is behind by as much.
func TestOldBlockIsNotShownToAnOfficeWithASlowClock(t *testing.T) {
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		shifted := editedHeaders{network, func(header *chain.Header) { header.Slot += 10 }}
		network.Serve("honest:1", network.Signers[0], shifted)
		network.Serve("faulty:1", network.Signers[1], oldState{shifted, copyState(t, network)})
		network.AdvanceBlocks(10)
		if header, err := network.Connect("auditor", addresses...).GetHeader(t.Context(), 0); header.Height != 11 {
			t.Errorf("GetHeader returned height %d and the error %v, expected height 11", header.Height, err)
		}
	})
}

// An empty element takes 3 B in a response, and 96 B as a Block.
func TestResponseOfEmptyElementsDoesNotExhaustMemory(t *testing.T) {
	body := []byte("[" + strings.Repeat("{},", 4<<20) + "{}]")
	apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/blocks" {
				_, _ = writer.Write(body)
				return
			}
			honest.ServeHTTP(writer, request)
		})
		client := network.Connect("auditor", addresses...)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := client.GetBlocks(t.Context(), 1, func(block api.Block) error {
			_, err := wire.Decode(block.Proof, chain.ReadBlockProof)
			return err
		})
		requireNoError(t, err)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; size > 10*uint64(len(body)) {
			t.Errorf("a response of %d B allocated %d B, expected at most 10 times as much", len(body), size)
		}
	})
}
