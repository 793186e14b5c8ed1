package office

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// A validator withholds the transaction of an interrupted unfreeze, and submits it later.
func TestWithheldUnfreezeDoesNotLiftALaterFreeze(t *testing.T) {
	for _, isFrozenAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			network, withheld := apitest.Start(t, 2), make(chan []byte, 1)
			network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
				var transaction []byte
				if request.URL.Path != "/v1/submit" || json.NewDecoder(request.Body).Decode(&transaction) != nil {
					honest.ServeHTTP(writer, request)
					return
				}
				withheld <- transaction
				_, _ = io.WriteString(writer, "{}")
			})
			setFrozen := func(isFrozen bool) {
				result, err := connectOffice(network, "approver-1").SetFrozen(t.Context(), 1, isFrozen)
				if err != nil || len(result.Rejections) > 0 {
					t.Fatalf("SetFrozen(%t) gave %+v and the error %v", isFrozen, result, err)
				}
			}
			setFrozen(true)
			ctx, cancel := context.WithCancel(t.Context())
			interrupted := connectOffice(network, "approver-1", "faulty:1")
			var transaction []byte
			go func() { transaction = <-withheld; cancel() }()
			_, err := interrupted.SetFrozen(ctx, 1, false)
			requireError(t, err, "unconfirmed")
			if isFrozenAgain {
				setFrozen(false)
				setFrozen(true)
			}
			requireNoError(t, network.Submit(t.Context(), [][]byte{transaction}))
			network.AdvanceBlocks(2)
			if account, _ := network.State.GetAccount(1); account.Frozen != isFrozenAgain {
				t.Errorf("frozen is %t, expected %t", account.Frozen, isFrozenAgain)
			}
			setFrozen(false)
		})
	}
}

func TestFreezeThatAnUnfreezeOvertakesIsSignedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		unfreeze := sync.OnceValues(func() (Result, error) { return connectOffice(network, "approver-2").SetFrozen(t.Context(), 1, false) })
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/submit" {
				_, _ = unfreeze() // The office log shows its result.
			}
			honest.ServeHTTP(writer, request)
		})
		result, err := connectOffice(network, "approver-1", "faulty:1").SetFrozen(t.Context(), 1, true)
		requireNoError(t, errors.Join(err, errors.Join(result.Rejections...)))
		if account, _ := network.State.GetAccount(1); !account.Frozen || len(network.State.GetSystem().Records) != 3 {
			t.Errorf("frozen is %t after %+v, expected true after an unfreeze and two freezes", account.Frozen, network.State.GetSystem().Records)
		}
	})
}

func TestUnfreezeFailsIfAnInterruptedFreezeFollowsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		office := connectOffice(network, "registrar")
		ctx, cancel := context.WithTimeout(t.Context(), network.Genesis.Parameters.BlockInterval/5)
		defer cancel()
		_, err := office.SetFrozen(ctx, 1, true)
		requireErrorIs(t, err, ErrUnconfirmed)
		_, err = office.SetFrozen(t.Context(), 1, false)
		requireError(t, err, "still frozen")
		result, err := office.SetFrozen(t.Context(), 1, false)
		requireNoError(t, errors.Join(err, errors.Join(result.Rejections...)))
	})
}

func TestFreezeTakesOneBlockIfTheFirstValidatorDropsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/submit" {
				_, _ = io.WriteString(writer, "{}")
				return
			}
			honest.ServeHTTP(writer, request)
		})
		network.AdvanceBlocks(1) // Connect would wait for the first block at each validator in turn.
		office := connectOffice(network, "registrar", "faulty:1", "honest:1")
		expectedHeight := network.State.GetSummary().Height + 1
		if result, err := office.SetFrozen(t.Context(), 1, true); err != nil || result.Height != expectedHeight {
			t.Errorf("the freeze executed in block %d with the error %v, expected block %d", result.Height, err, expectedHeight)
		}
	})
}

func TestUnfreezeDoesNotLiftAFreezeThatExecutedWhileItConnected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 2)
		network.AdvanceBlocks(1)
		freeze := sync.OnceFunc(func() { _, _ = connectOffice(network, "registrar").SetFrozen(t.Context(), 1, true) })
		network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
			freeze()
			honest.ServeHTTP(writer, request)
		})
		result, err := connectOffice(network, "registrar", "faulty:1").SetFrozen(t.Context(), 1, false)
		if account, _ := network.State.GetAccount(1); err != nil || len(result.Rejections) == 0 || !account.Frozen {
			t.Errorf("frozen is %t after the result %+v and the error %v, expected a rejection", account.Frozen, result, err)
		}
	})
}
