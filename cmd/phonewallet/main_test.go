package main

import (
	"io"
	"log"
	"net"
	"net/netip"
	"slices"
	"strings"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"github.com/bilvana/mixledger/internal/wallet"
)

// serveAddress answers every query on socket with address, until socket closes.
func serveAddress(socket net.PacketConn, address netip.Addr) {
	for buffer := make([]byte, 1500); ; {
		var message dnsmessage.Message
		size, source, err := socket.ReadFrom(buffer)
		if err != nil || message.Unpack(buffer[:size]) != nil {
			return
		}
		message.Response, message.RecursionAvailable = true, true
		message.Answers = []dnsmessage.Resource{{
			Header: dnsmessage.ResourceHeader{Name: message.Questions[0].Name, Class: dnsmessage.ClassINET}, Body: &dnsmessage.AResource{A: address.As4()},
		}}
		if response, err := message.Pack(); err == nil {
			_, _ = socket.WriteTo(response, source) // The lookup then fails.
		}
	}
}

func TestLookupUsesTheLatestNameServersOfTheApp(t *testing.T) {
	socket, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	expected := netip.MustParseAddr("127.0.0.9")
	go serveAddress(socket, expected)
	servers := new(nameServers)
	_, servers.port, _ = net.SplitHostPort(socket.LocalAddr().String())
	for _, step := range []struct {
		input    string
		expected []netip.Addr
	}{{"", nil}, {"dns 127.0.0.2\ndns 127.0.0.1 \n", []netip.Addr{expected}}, {"dns \n", nil}} {
		readCommands(strings.NewReader(step.input), servers, nil)
		if actual, err := servers.newResolver().LookupNetIP(t.Context(), "ip4", "entry.test."); !slices.Equal(actual, step.expected) {
			t.Errorf("after %q the lookup returned %v and %v, expected %v", step.input, actual, err, step.expected)
		}
	}
}

// The page would otherwise ask for a passphrase that the app cannot supply at the next start.
func TestWalletDoesNotRunWithoutAPassphrase(t *testing.T) {
	for _, input := range []string{"", "passphrase \n"} {
		err := runWallet(wallet.ProcessConfig{Directory: t.TempDir()}, new(nameServers), strings.NewReader(input), log.New(io.Discard, "", 0))
		if err == nil || !strings.Contains(err.Error(), "no passphrase") {
			t.Errorf("input %q returned %v, expected a missing passphrase", input, err)
		}
	}
}
