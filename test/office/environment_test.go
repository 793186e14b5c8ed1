//go:build e2e

package office_test

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
)

// startProxy returns an HTTP proxy that connects every CONNECT request to target.
func startProxy(t *testing.T, target string) *httptest.Server {
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		upstream, err := net.Dial("tcp", target)
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = upstream.Close() }()
		client, _, err := http.NewResponseController(writer).Hijack()
		if err != nil {
			t.Error(err)
			return
		}
		defer func() { _ = client.Close() }()
		_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
		go func() { _, _ = io.Copy(client, upstream) }()
		_, _ = io.Copy(upstream, client)
	}))
	t.Cleanup(proxy.Close)
	return proxy
}

func TestEndToEndOfficeUsesItsProxy(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 1, getFastParameters())
	proxy := startProxy(t, m.cluster.Validators[0].APIAddress)
	// A loopback address is never proxied. Without the proxy, this one leads to the proxy's own port, which has no TLS.
	address := strings.Replace(proxy.Listener.Addr().String(), "127.0.0.1", "0.0.0.0", 1)
	command := m.buildCommand("office role list --key @registrar --api " + address)
	command.Env = append(command.Env, "HTTPS_PROXY="+proxy.URL)
	output, _ := command.CombinedOutput()
	requireText(t, string(output), "approver")
}

func TestEndToEndOversizedFilesAreRefused(t *testing.T) {
	t.Parallel()
	m := startNetwork(t, 3, 1, getFastParameters())
	requireNoError(t, os.Truncate(m.writeFile("large", ""), 300_000_000))
	for _, commandLine := range []string{
		"payout check large", "payout diff large", "payout diff large --genesis large",
		"bench large --out results", "wallet create --wallet new --genesis large",
		"roster propose " + m.cluster.Validators[0].Directory + " --add large",
	} {
		requireText(t, m.runRefusedCommand("%s", commandLine), "larger than the limit")
	}
}
