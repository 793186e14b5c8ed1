package walletweb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/wallet"
)

const (
	headerTimeout   = 10 * time.Second
	shutdownTimeout = time.Second
)

// Options are the arguments of Run.
type Options struct {
	// Address is a loopback address. Port 0 selects a free one.
	Address netip.AddrPort
	// IsOffline sends nothing to the network.
	IsOffline bool
	// OnReady receives the page's URL.
	OnReady func(url string)
}

// Run connects unlocked and serves its page and its control socket, until ctx is done or the user erases the wallet.
// It closes unlocked.
func Run(ctx context.Context, unlocked *wallet.Wallet, options Options) (err error) {
	if !options.Address.Addr().IsLoopback() {
		return errors.Join(fmt.Errorf("page address %s is not a loopback address", options.Address), unlocked.Close())
	}
	var updates wallet.Updates
	config := unlocked.GetClientConfig()
	config.OnUpdate, config.Offline = updates.Publish, options.IsOffline
	session, err := unlocked.Connect(config)
	if err != nil {
		return errors.Join(err, unlocked.Close())
	}
	closeWallet := sync.OnceValue(func() error { return errors.Join(session.Close(), unlocked.Close()) })
	defer func() { err = errors.Join(err, closeWallet()) }()

	pageListener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.Address.String())
	if err != nil {
		return err
	}
	controlListener, err := unlocked.ListenControl(ctx)
	if err != nil {
		return errors.Join(err, pageListener.Close())
	}
	// The first result ends the run: at most one from each server and one from erasing.
	results := make(chan error, 3)
	page := NewServer(session, pageListener.Addr().String(), sync.OnceValue(func() error {
		_ = closeWallet() // Reported when Run returns; it must not prevent erasing.
		err := wallet.Wipe(unlocked.Directory)
		results <- err
		return err
	}))
	for listener, handler := range map[net.Listener]http.Handler{pageListener: page, controlListener: wallet.NewControlHandler(session, &updates)} {
		server := &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout, IdleTimeout: time.Minute}
		go func() { results <- server.Serve(listener) }()
		defer stopServer(server)
	}
	options.OnReady(page.GetURL())
	select {
	case <-ctx.Done():
		return nil
	case err := <-results:
		return err
	}
}

// stopServer lets responses in progress finish, and then closes the connections that a browser opened in advance.
func stopServer(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close()
	}
}
