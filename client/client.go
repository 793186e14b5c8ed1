// Package client is the mixledger wallet library. It pays through the mixnet, verifies
// every outcome against genesis, and sends the same traffic whether or not it is paying.
//
//	network, err := client.NewNetwork(genesisFile)
//	store, err := client.OpenFileStore(directory, passphrase)
//	credentials, err := client.LoadCredentials(store)
//	wallet, err := client.Open(client.Config{Network: network, Store: store, Credentials: credentials,
//		OnUpdate: func(payment client.Payment) { fmt.Println(payment.Key, payment.Status) }})
//	recipient, err := client.ParseAccount("104276")
//	outputs := []client.Output{{Recipient: recipient, Amount: 1500}}
//	payment, err := wallet.Pay(client.Order{Key: "invoice-17", Outputs: outputs})
//
// Keep the Client open: one that runs only while paying reveals when its user pays.
// docs/client.md is the guide.
package client

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/client/connection"
)

// Client is one wallet and its connection. It is safe for concurrent use, and has no goroutine while idle.
type Client struct {
	wallet     *wallet
	connection *connection.Connection
}

// Open loads the wallet from config.Store and starts connecting. It does not wait for the network.
func Open(config Config) (*Client, error) {
	if err := config.applyDefaults(); err != nil {
		return nil, err
	}
	records, err := config.Store.Load()
	if err != nil {
		return nil, fmt.Errorf("client: load store: %w", err)
	}
	w := new(wallet)
	opened, err := newConnection(&config, w, records)
	if err != nil {
		return nil, err
	}
	w.wireComponents(&config, walletLink{opened})
	w.mutex.Lock()
	defer w.unlock()
	if err := w.load(records); err != nil {
		return nil, err
	}
	if err := w.fork.loadForkRecord(records[forkKey]); err != nil {
		return nil, err
	}
	w.callbacks.pending = nil // The caller has no Client yet.
	if !config.Offline {
		if err := opened.Start(); err != nil {
			return nil, fmt.Errorf("client: %w", err)
		}
	}
	w.deadlines.armDeadline()
	return &Client{wallet: w, connection: opened}, nil
}

// Close stops all traffic and all writes to the Store, which it does not close. It saves and
// sends nothing, so it is equivalent to a crash. Open payments resume at the next Open.
func (c *Client) Close() error {
	err := c.connection.Close()
	c.wallet.close()
	return err
}

func (c *Config) applyDefaults() error {
	if c.Network == nil || c.Store == nil {
		return errors.New("client: Config.Network and Config.Store are required")
	}
	if c.MaxQueuedRows < 0 || c.HistoryLimit < 0 || c.PrepareTime < 0 {
		return errors.New("client: Config.MaxQueuedRows, HistoryLimit and PrepareTime must not be negative")
	}
	c.MaxQueuedRows = cmp.Or(c.MaxQueuedRows, DefaultMaxQueuedRows)
	c.HistoryLimit = cmp.Or(c.HistoryLimit, DefaultHistoryLimit)
	if c.WallClock == nil {
		c.WallClock = time.Now
	}
	return nil
}
