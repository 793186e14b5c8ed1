package api_test

import (
	"bufio"
	"crypto/tls"
	"crypto/x509/pkix"
	"fmt"
	"io"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/api/apitest"
	"github.com/bilvana/mixledger/internal/storage/store"
)

func dialWithRole(t *testing.T, network *apitest.Network, role, address string, extensions ...pkix.Extension) *tls.Conn {
	certificate, err := api.CreateCertificate(apitest.DeriveKey(role), extensions...)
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
			conn := dialWithRole(t, network, "auditor", "honest:1", pkix.Extension{Id: []int{2, 999, 2}, Value: make([]byte, size)})
			if err := conn.Handshake(); (err == nil) != isAccepted {
				t.Errorf("the handshake with an extension of %d B returned %v", size, err)
			}
		}
	})
}

func TestListOfTinyElementsIsRefusedBeforeItIsDecoded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		conn, body := dialWithRole(t, apitest.Start(t, 1), "auditor", "honest:1"), "["+strings.Repeat("0,", 1<<20)+"0]"
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		status := readStatus(t, conn, "/v2/results", body)
		runtime.ReadMemStats(&after)
		if size := after.TotalAlloc - before.TotalAlloc; status != http.StatusBadRequest || size > 10*uint64(len(body)) {
			t.Fatalf("a request of %d B got status %d and allocated %d B", len(body), status, size)
		}
	})
}

func TestStalledRequestsOfOneKeyAreBoundedAndAffectNoOtherKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, padding := apitest.Start(t, 1), strings.Repeat(" ", 6<<20)
		var connections []*tls.Conn
		for _, role := range append([]string{"registrar"}, slices.Repeat([]string{"auditor"}, 8)...) {
			conn := dialWithRole(t, network, role, "honest:1")
			if err := writeRequest(conn, "/v1/proof", len(padding)+2, padding); err != nil {
				t.Fatal(err)
			}
			connections = append(connections, conn)
		}
		time.Sleep(9 * time.Minute) // A slow link needs no minimum rate.
		for index, conn := range connections {
			_, err := io.WriteString(conn, "{}")
			if isEvicted := index >= 1 && index <= 4; isEvicted != (err != nil) {
				t.Errorf("the end of request %d returned %v, expected evicted = %v", index, err, isEvicted)
			}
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
		for index := range 3 {
			connections = append(connections, dialWithRole(t, network, "auditor", "large:1"))
			if status := readStatus(t, connections[index], "/v1/blocks", "1"); status != http.StatusOK {
				t.Fatalf("request %d got status %d", index, status)
			}
		}
		for index, conn := range connections {
			if _, err := io.CopyN(io.Discard, conn, 11<<20); (err != nil) != (index == 0) {
				t.Errorf("the read of response %d returned %v, expected only the first to be evicted", index, err)
			}
		}
	})
}
