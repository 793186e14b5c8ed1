package office

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
)

// The faulty validator shows a block as soon as it exists, which raises the minimum height, and then refuses all calls.
func TestNewestBlockOfAFaultyValidatorDoesNotDisqualifyALaggingOne(t *testing.T) {
	for _, delay := range []time.Duration{0, time.Second} {
		apitest.RunInBothOrders(t, func(t *testing.T, addresses []string) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.ServeFaulty(func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/v1/proof" {
					honest.ServeHTTP(writer, request)
					return
				}
				writer.WriteHeader(http.StatusServiceUnavailable)
			})
			serveLagging(t, network, delay)
			_, err := connectOffice(network, "registrar", addresses...).SetFrozen(t.Context(), 1, true)
			if err != nil {
				t.Errorf("with a lag of %v the freeze failed: %v", delay, err)
			}
		})
	}
}

// limitRate sends each response at bytesPerSecond.
func limitRate(bytesPerSecond int) apitest.Interceptor {
	return func(honest http.Handler, writer http.ResponseWriter, request *http.Request) {
		recorder := httptest.NewRecorder()
		honest.ServeHTTP(recorder, request)
		writer.WriteHeader(recorder.Code)
		for recorder.Body.Len() > 0 && request.Context().Err() == nil {
			size, _ := io.CopyN(writer, recorder.Body, int64(bytesPerSecond))
			_ = http.NewResponseController(writer).Flush()
			if size == int64(bytesPerSecond) {
				time.Sleep(time.Second)
			}
		}
	}
}

// A proof of all keys takes over 30 s at 128 kbit/s, and one that omits the keys is short.
func TestOmittedKeysDoNotStopAnEnrolmentOverASlowLink(t *testing.T) {
	for _, other := range []string{"down:1", "faulty:1"} {
		synctest.Test(t, func(t *testing.T) {
			network := apitest.Start(t, 2)
			network.AdvanceBlocks(1)
			network.ServeIntercepted("slow:1", 0, limitRate(16_000))
			network.ServeFaulty(omitResults("/v2/find"))
			keys := make([]chain.Key, 5000)
			for index := range keys {
				keys[index] = apitest.DerivePublicKey(fmt.Sprint("new ", index))
			}
			enrolments, err := connectOffice(network, "registrar", "slow:1", other).EnrolKeys(t.Context(), keys)
			if err != nil || len(enrolments) != len(keys) {
				t.Errorf("beside %s there are %d enrolments and the error %v, expected %d",
					other, len(enrolments), err, len(keys))
			}
		})
	}
}

// Each block takes one transaction of the run, as if the blocks were full, so the rest is resubmitted after each.
func TestSilentValidatorDoesNotDelayEveryResubmission(t *testing.T) {
	measureRun := func(addresses ...string) (duration time.Duration) {
		synctest.Test(t, func(t *testing.T) {
			network, run := startLongPayout(t)
			network.ServeIntercepted("busy:1", 0, forwardOneTransaction)
			network.ServeFaulty(func(http.Handler, http.ResponseWriter, *http.Request) { <-t.Context().Done() })
			start := time.Now()
			_, err := connectOffice(network, "payer", addresses...).RunPayout(t.Context(), run)
			requireNoError(t, err)
			duration = time.Since(start)
		})
		return duration
	}
	control, duration := measureRun("busy:1"), measureRun("busy:1", "faulty:1")
	t.Logf("the run took %v alone and %v beside a silent validator", control, duration)
	if duration > 2*control {
		t.Errorf("the run took %v, expected at most %v", duration, 2*control)
	}
}
