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

// Run connects unlocked and serves its page at address and its control socket, until ctx is done or the user erases
// the wallet. It closes unlocked. onReady receives the page's URL.
func Run(ctx context.Context, unlocked *wallet.Wallet, address netip.AddrPort, onReady func(url string)) (err error) {
	if !address.Addr().IsLoopback() {
		return errors.Join(fmt.Errorf("page address %s is not a loopback address", address), unlocked.Close())
	}
	var updates wallet.Updates
	connected, err := unlocked.Connect(updates.Publish)
	if err != nil {
		return errors.Join(err, unlocked.Close())
	}
	closeWallet := sync.OnceValue(func() error { return errors.Join(connected.Close(), unlocked.Close()) })
	defer func() { err = errors.Join(err, closeWallet()) }()

	pageListener, err := new(net.ListenConfig).Listen(ctx, "tcp", address.String())
	if err != nil {
		return err
	}
	controlListener, err := unlocked.ListenControl(ctx)
	if err != nil {
		return errors.Join(err, pageListener.Close())
	}
	// The first result ends the run: at most one from each server and one from erasing.
	results := make(chan error, 3)
	session := &wallet.Session{Client: connected, Account: unlocked.Credentials.Account, Currency: unlocked.Currency, TokenExpiry: unlocked.Credentials.GetTokenExpiry()}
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
	onReady(page.GetURL())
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
