// Command phonewallet is the wallet process of the Android app (docs/android.md).
//
//	phonewallet run APK DIRECTORY   serves the page of the wallet in DIRECTORY, for the network that APK bundles
//	phonewallet check DIRECTORY     validates the assets in DIRECTORY and prints their genesis ID
//
// The app controls run with lines on the standard streams, so no secret is in an argument or the environment, and the
// process ends when the app does.
//
//	input:  passphrase TEXT (once)   dns ADDRESS... (whenever the name servers change)
//	output: url URL   online   offline   notify TEXT   error TEXT
package main

import (
	"archive/zip"
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"net"
	"net/netip"
	"os"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/walletweb"
)

// readAssets returns a configuration with the genesis and the invitation in the assets directory of root.
func readAssets(root fs.FS) (wallet.ProcessConfig, error) {
	genesis, genesisErr := fs.ReadFile(root, "assets/genesis.json")
	invitation, invitationErr := fs.ReadFile(root, "assets/invitation.txt")
	return wallet.ProcessConfig{Genesis: genesis, Invitation: string(invitation)}, errors.Join(genesisErr, invitationErr)
}

// checkAssets returns the genesis ID of root, or an error unless its invitation is of that network and valid at now.
func checkAssets(root fs.FS, now time.Time) (chain.Hash, error) {
	config, err := readAssets(root)
	if err != nil {
		return chain.Hash{}, err
	}
	genesis, err := chain.DecodeGenesis(config.Genesis)
	if err != nil {
		return chain.Hash{}, err
	}
	return genesis.ID(), wallet.CheckInvitation(config.Genesis, config.Invitation, now)
}

// readCommands applies the lines of input until it ends.
func readCommands(input io.Reader, servers *nameServers, passphrases chan<- string) {
	for scanner := bufio.NewScanner(input); scanner.Scan(); {
		switch command, argument, _ := strings.Cut(scanner.Text(), " "); command {
		case "dns":
			servers.setAddresses(strings.Fields(argument))
		case "passphrase":
			select {
			case passphrases <- argument:
			default:
			}
		}
	}
}

// runWallet serves the page until input ends.
func runWallet(config wallet.ProcessConfig, servers *nameServers, input io.Reader, output *log.Logger) error {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	passphrases := make(chan string, 1)
	go func() {
		readCommands(input, servers, passphrases)
		close(passphrases)
		cancel()
	}()
	if config.Passphrase = <-passphrases; config.Passphrase == "" {
		return errors.New("standard input has no passphrase line")
	}
	config.OnNotification = func(message string) { output.Println("notify", message) }
	config.OnOnlineChange = func(isOnline bool) {
		if isOnline {
			output.Println("online")
		} else {
			output.Println("offline")
		}
	}
	process, err := wallet.OpenProcess(ctx, config)
	if err != nil {
		return err
	}
	if process.GetSession() == nil {
		config.OnOnlineChange(false)
	}
	return walletweb.Run(ctx, process, walletweb.Options{
		Address: netip.MustParseAddrPort("127.0.0.1:0"), OnReady: func(url string) { output.Println("url", url) },
	})
}

func runCommand(arguments []string, output *log.Logger) error {
	switch {
	case len(arguments) == 2 && arguments[0] == "check":
		id, err := checkAssets(os.DirFS(arguments[1]), time.Now())
		if err == nil {
			output.Printf("%x", id[:])
		}
		return err
	case len(arguments) == 3 && arguments[0] == "run":
		apk, err := zip.OpenReader(arguments[1])
		if err != nil {
			return err
		}
		config, err := readAssets(apk)
		if err = errors.Join(err, apk.Close()); err != nil {
			return err
		}
		config.Directory = arguments[2]
		servers := &nameServers{port: "53"}
		net.DefaultResolver = servers.newResolver()
		return runWallet(config, servers, os.Stdin, output)
	}
	return errors.New("usage: phonewallet run APK DIRECTORY | check DIRECTORY")
}

func main() {
	if err := runCommand(os.Args[1:], log.New(os.Stdout, "", 0)); err != nil {
		fmt.Fprintln(os.Stderr, "error", strings.ReplaceAll(err.Error(), "\n", "; "))
		os.Exit(1)
	}
}
