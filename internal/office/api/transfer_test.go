package api_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func dialAsAuditor(t *testing.T, network *apitest.Network, address string, extensions ...pkix.Extension) *tls.Conn {
	certificate, err := api.CreateCertificate(apitest.DeriveKey("auditor"), extensions...)
	if err != nil {
		t.Fatal(err)
	}
	conn, err := network.Dial(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return tls.Client(conn, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{certificate}}) //nolint:gosec
}

func writeRequest(conn io.Writer, path string, contentLength int, body string) error {
	_, err := fmt.Fprintf(conn, "POST %s HTTP/1.1\r\nHost: validator\r\nContent-Length: %d\r\n\r\n%s", path, contentLength, body)
	return err
}

// readStatus leaves the body of the response unread.
func readStatus(t *testing.T, conn *tls.Conn, path, body string) int {
	if err := writeRequest(conn, path, len(body), body); err != nil {
		t.Fatal(err)
	}
	response, err := http.ReadResponse(bufio.NewReader(conn), nil) //nolint:bodyclose // Closing would read it.
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode
}

func TestLargeClientCertificateIsNotRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		for size, isAccepted := range map[int]bool{1000: true, 100_000: false} {
			conn := dialAsAuditor(t, network, "honest:1", pkix.Extension{Id: []int{2, 999, 2}, Value: make([]byte, size)})
			if err := conn.Handshake(); (err == nil) != isAccepted {
				t.Errorf("the handshake with an extension of %d B returned %v", size, err)
			}
		}
	})
}

func TestListOfTinyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, body := dialAsAuditor(t, apitest.Start(t, 1), "honest:1"), "["+strings.Repeat("0,", 1<<20)+"0]"
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		status := readStatus(t, conn, "/v2/results", body)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; status != http.StatusBadRequest || size > 10*uint64(len(body)) {
			t.Fatalf("a request of %d B got status %d and allocated %d B", len(body), status, size)
		}
	})
}

func TestStalledLargeRequestsShareOneBudgetAndDelayNoSmallOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, body := apitest.Start(t, 1), strings.Repeat(" ", 6<<20)
		var readCount atomic.Int32
		for range 4 {
			conn := dialAsAuditor(t, network, "honest:1")
			go func() {
				if writeRequest(conn, "/v2/results", len(body)+1, body) == nil {
					readCount.Add(1)
				}
			}()
		}
		synctest.Wait()
		if status := readStatus(t, dialAsAuditor(t, network, "honest:1"), "/v1/proof", "{}"); status != http.StatusOK || readCount.Load() != 2 {
			t.Fatalf("%d bodies of 6 MiB were read, expected 2; a small request got status %d", readCount.Load(), status)
		}
		if time.Sleep(5 * time.Minute); readCount.Load() != 4 {
			t.Fatalf("%d bodies were read after the first two timed out, expected 4", readCount.Load())
		}
	})
}

type largeBlocks struct{ *apitest.Network }

func (largeBlocks) ReadRecord(uint64) (store.Record, error) {
	return store.Record{Body: make([]byte, 9<<20)}, nil
}

func TestUnreadLargeResponsesShareOneBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := apitest.Start(t, 1)
		network.AdvanceBlocks(1)
		network.Serve("large:1", network.Signers[1], largeBlocks{network})
		var connections []*tls.Conn
		for index, expected := range []int{http.StatusOK, http.StatusOK, http.StatusServiceUnavailable, http.StatusOK} {
			connections = append(connections, dialAsAuditor(t, network, "large:1"))
			if status := readStatus(t, connections[index], "/v1/blocks", "1"); status != expected {
				t.Fatalf("request %d got status %d, expected %d", index, status, expected)
			}
			if expected != http.StatusOK {
				_ = connections[0].NetConn().Close()
				synctest.Wait()
			}
		}
	})
}
