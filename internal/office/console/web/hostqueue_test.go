package web

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/bilvana/mixledger/internal/office/console/records"
)

// A write holds the records, so every admitted sign-in waits. A form with an ID outlasts its connection.
func TestFloodOfSignInsFillsOnlyItsHostsQueue(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		const floodAddress, floodCount = "192.0.2.1:1000", 100
		s.setPassword("finance")
		otherAddress := floodAddress
		for index := 0; s.server.signIns.getQueue(otherAddress) == s.server.signIns.getQueue(floodAddress); index++ {
			otherAddress = fmt.Sprintf("192.0.2.%d:1000", index)
		}
		released := make(chan struct{})
		go func() { _ = s.store.Update(t.Context(), func(*records.Tx) error { <-released; return nil }) }()
		synctest.Wait()
		startSignIn := func(address, name string, statuses chan<- int) {
			request := buildRequest(t, http.MethodPost, "/sign-in", "name", name, "password", staffPassword, "form_id", name)
			request.RemoteAddr = address
			go func() {
				response := httptest.NewRecorder()
				s.server.ServeHTTP(response, request)
				statuses <- response.Code
			}()
			synctest.Wait()
		}
		floodStatuses, otherStatuses := make(chan int, floodCount), make(chan int, 1)
		for index := range floodCount {
			startSignIn(floodAddress, fmt.Sprint("unknown ", index), floodStatuses)
		}
		startSignIn(otherAddress, "finance", otherStatuses)
		if waitingCount := floodCount - len(floodStatuses); waitingCount != maxQueuedSignIns {
			t.Errorf("%d sign-ins of one host are waiting, expected %d", waitingCount, maxQueuedSignIns)
		}
		close(released)
		if status := <-otherStatuses; status != http.StatusSeeOther {
			t.Errorf("the other host's sign-in has status %d, expected %d", status, http.StatusSeeOther)
		}
		for range floodCount {
			<-floodStatuses
		}
	})
}
