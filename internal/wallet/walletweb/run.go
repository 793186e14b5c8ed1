package walletweb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/bilvana/mixledger/internal/wallet"
)

// Options are the arguments of Run.
type Options struct {
	// Address is a loopback address. Port 0 selects a free one.
	Address netip.AddrPort
	// OnReady receives the page's URL.
	OnReady func(url string)
}

// Run serves the page of process until ctx is done, and closes process. With wallet.OpenProcess it is the whole wallet
// program.
func Run(ctx context.Context, process *wallet.Process, options Options) (err error) {
	if !options.Address.Addr().IsLoopback() {
		return errors.Join(fmt.Errorf("page address %s is not a loopback address", options.Address), process.Close())
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.Address.String())
	if err != nil {
		return errors.Join(err, process.Close())
	}
	page := newServer(process, listener.Addr().String())
	defer func() { err = errors.Join(err, page.closeProcess()) }()
	options.OnReady(page.GetURL())
	server, results := wallet.NewHTTPServer(page), make(chan error, 1)
	go func() { results <- server.Serve(listener) }()
	defer wallet.StopHTTPServer(server)
	select {
	case <-ctx.Done():
		return nil
	case err := <-results:
		return err
	}
}
