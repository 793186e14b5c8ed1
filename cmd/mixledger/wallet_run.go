package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/signal"
	"syscall"

	"github.com/bilvana/mixledger/internal/base/logqueue"
	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/walletweb"
)

type walletRunCommand struct {
	Listen      netip.AddrPort `default:"127.0.0.1:0" help:"Loopback address of the page; port 0 selects a free one."`
	Offline     bool           `help:"Send nothing in this run. Codes, receipts and the history still work."`
	GenesisPath string         `name:"genesis" env:"MIXLEDGER_GENESIS" placeholder:"FILE" help:"The network's genesis.json, if there is no wallet yet."`
	Invitation  string         `placeholder:"CODE" help:"The registrar's invitation, or a file that holds it. The page then need not scan it."`
	walletFlag
}

func (c *walletRunCommand) buildConfig(ctx context.Context) (config wallet.ProcessConfig, err error) {
	config = wallet.ProcessConfig{
		Directory: c.Directory, Passphrase: os.Getenv(passphraseVariable), IsOffline: c.Offline,
	}
	if c.GenesisPath != "" && !wallet.IsCreated(c.Directory) {
		config.Genesis, err = textfile.ReadFile(c.GenesisPath, textfile.MaxSettingsSize)
	}
	if err == nil && c.Invitation != "" {
		config.Invitation, err = readCode(ctx, c.Invitation)
	}
	return config, err
}

func (c *walletRunCommand) Run(ctx context.Context) error {
	config, err := c.buildConfig(ctx)
	if err != nil {
		return err
	}
	// A reader of the output that has gone or stalled must not stop the phone just when money arrives.
	signal.Ignore(syscall.SIGPIPE)
	notifications := logqueue.NewWriter(standardOutput)
	defer notifications.Drain(logDrainTimeout)
	config.OnNotification = func(message string) { fmt.Fprintln(notifications, message) }
	process, err := wallet.OpenProcess(ctx, config)
	if err == nil && process.GetStep() == wallet.StepUnlock {
		var passphrase string
		if passphrase, err = readPassphrase(ctx, false); err == nil {
			err = process.Unlock(ctx, passphrase)
		} else if errors.Is(err, io.EOF) {
			err = nil // There is no terminal, so the page asks.
		}
	}
	if err != nil {
		return err
	}
	subject := "The wallet"
	if session := process.GetSession(); session != nil {
		subject = "Account " + session.GetOverview().Account
	}
	return walletweb.Run(ctx, process, walletweb.Options{Address: c.Listen, OnReady: func(url string) {
		fmt.Fprintf(standardOutput, "%s is running. Open this address, and show it to nobody:\n%s\n", subject, url)
	}})
}
