package office

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/identifier"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

var mutationCount = flag.Int("mutation-count", 10, "number of mutated responses for each proven call")

// mutateJSON returns value with one random element removed, moved or changed.
func mutateJSON(random *rand.Rand, value any) any {
	if random.IntN(12) == 0 {
		return nil
	}
	switch value := value.(type) {
	case map[string]any:
		if keys := slices.Sorted(maps.Keys(value)); len(keys) > 0 {
			key := keys[random.IntN(len(keys))]
			switch random.IntN(10) {
			case 0:
				value[fmt.Sprint(random.IntN(4)-1)] = value[key]
			case 1:
				delete(value, key)
			default:
				value[key] = mutateJSON(random, value[key])
			}
		}
	case []any:
		if len(value) > 0 {
			index := random.IntN(len(value))
			value[index] = mutateJSON(random, value[index])
		}
	case float64:
		return value + float64(2*random.IntN(2)-1)
	case bool:
		return !value
	case string:
		data, err := base64.StdEncoding.DecodeString(value)
		if err != nil || len(data) == 0 {
			return value + "AA=="
		}
		index := random.IntN(len(data))
		if random.IntN(4) == 0 {
			return data[:index]
		}
		data[index] ^= 1 << random.IntN(8)
		return data
	}
	return value
}

// The first listed validator changes one element of its responses. Each result must be that of the honest one.
func TestMutatedResponsesChangeNoProvenResult(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, run := startPayout(t, buildList(1, 3))
		_, err := connectOffice(network, "payer").RunPayout(t.Context(), run)
		requireNoError(t, err)
		_, err = connectOffice(network, "registrar").SetFrozen(t.Context(), 2, true)
		requireNoError(t, err)
		proposal := approveAction(t, network.Genesis, issueAction)
		_, err = connectOffice(network, "registrar").SubmitProposal(t.Context(), proposal)
		requireNoError(t, err)
		issue, err := proposal.assembleTransactions()
		requireNoError(t, err)

		var mutex sync.Mutex
		random := rand.New(rand.NewPCG(1, 0))
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			recorder := httptest.NewRecorder()
			honest.ServeHTTP(recorder, request)
			var response any
			_ = json.Unmarshal(recorder.Body.Bytes(), &response) // The text of an error becomes null.
			mutex.Lock()
			defer mutex.Unlock()
			// Most headers are intact, or few responses would reach their own verification.
			if !strings.HasSuffix(request.URL.Path, "/proof") || random.IntN(10) == 0 {
				response = mutateJSON(random, response)
			}
			_ = json.NewEncoder(writer).Encode(response)
		})

		ctx, keys := t.Context(), []chain.Key{apitest.DerivePublicKey(1), apitest.DerivePublicKey("new")}
		for _, c := range []struct {
			name, role string
			call       func(*api.Client) (any, error)
		}{
			{"roles", "auditor", func(client *api.Client) (any, error) {
				proof, err := client.GetRoles(ctx)
				if err != nil {
					return nil, err
				}
				return proof.Roles.Append(nil), nil
			}},
			{"account", "auditor", func(client *api.Client) (any, error) {
				info, err := client.GetAccount(ctx, 2)
				return []any{info.Key, info.FrozenBy, info.Balance}, err
			}},
			{"payout", "payer", func(client *api.Client) (any, error) {
				record, err := client.GetPayout(ctx, identifier.DerivePayoutID(run.Name))
				if !record.IsApproved() {
					return nil, err
				}
				return []any{record.Encode(), record.Registry}, err
			}},
			{"records", "registrar", func(client *api.Client) (any, error) {
				records, err := client.GetRecords(ctx, []chain.Hash{issue[0].ComputeID()})
				return records, api.IgnoreIncomplete(err)
			}},
			{"equal record", "approver-1", func(client *api.Client) (any, error) {
				record, err := client.FindEqualRecord(ctx, ledger.KindIssue, issueAction.Outputs[0])
				return record, api.IgnoreIncomplete(err)
			}},
			{"keys", "registrar", func(client *api.Client) (any, error) {
				owners, err := client.FindAccounts(ctx, keys)
				return owners, api.IgnoreIncomplete(err)
			}},
			{"statement", "payer", func(client *api.Client) (any, error) {
				statement, err := client.GetStatement(ctx, run.PayerKey, nil)
				if err != nil {
					return nil, err
				}
				return []any{statement.Number, statement.Balance, statement.Sent}, nil
			}},
		} {
			encodeResult := func(addresses ...string) string {
				client := network.Connect(c.role, addresses...)
				defer client.Close()
				result, err := c.call(client)
				requireNoError(t, err)
				encoded, err := json.Marshal(result)
				requireNoError(t, err)
				return string(encoded)
			}
			expected := encodeResult()
			for range *mutationCount {
				if actual := encodeResult("faulty:1", "honest:1"); actual != expected || actual == "null" {
					t.Fatalf("the %s call gave %s, expected %s", c.name, actual, expected)
				}
			}
		}
	})
}
