//go:build e2e

package office_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"testing"
	"time"
)

// The address of the page is the first write to the closed pipe, as a notification of money would be.
func TestEndToEndWalletOutlivesTheReaderOfItsOutput(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 2, getFastParameters())
	m.createFundedWallet("phone", 0)
	reader, writer, err := os.Pipe()
	requireNoError(t, errors.Join(err, reader.Close()))
	address := fmt.Sprintf("127.77.%d.%d:1077", rand.IntN(256), 1+rand.IntN(254))
	command := m.buildCommand("wallet run --wallet phone --listen " + address)
	command.Stdout = writer
	requireNoError(t, errors.Join(command.Start(), writer.Close()))
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait()
	}()
	t.Cleanup(func() { <-exited }) // The test's context has killed it by then.
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+address, nil)
	requireNoError(t, err)
	for deadline := time.After(stepTimeout); ; {
		if response, err := new(http.Transport).RoundTrip(request); err == nil {
			requireNoError(t, response.Body.Close())
			return
		}
		select {
		case <-exited:
			t.Fatalf("the wallet has ended: %v", command.ProcessState)
		case <-deadline:
			t.Fatal("the page does not answer")
		case <-time.After(50 * time.Millisecond):
		}
	}
}
