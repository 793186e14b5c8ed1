// Package localnet implements the commands that run a whole test network on one machine for a
// person to try: `mixledger localnet` and `mixledger demo`.
package localnet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/process"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/wallet"
)

const (
	// Passphrase unlocks every wallet of a local network and its console's records, and is the password of every user.
	Passphrase = "localnet"

	initialBalance = 100_000_000
	readyTimeout   = 2 * time.Minute
	maxWallets     = 1000
	maxListedAPIs  = 4
)

// Options are the arguments of Run. The counts apply only when the network is created.
type Options struct {
	// Executable is the mixledger binary. It defaults to the running program.
	Executable     string
	Directory      string
	ValidatorCount int
	WalletCount    int
}

// Run starts the network in options.Directory, creating it if the directory is empty or absent, and
// keeps it running until ctx is done.
func Run(ctx context.Context, options Options, output io.Writer) error {
	cluster, err := startCluster(ctx, options, output)
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := createWallets(cluster, options.Directory); err != nil {
		return err
	}
	readyContext, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if isUpgraded, err := cluster.UpgradeFormat(readyContext); err != nil {
		return err
	} else if isUpgraded {
		printLine(output, "Upgraded the network to format %d.", chain.CurrentFormat)
	}
	if err := cluster.WaitUntilReady(readyContext); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		consoleText, err := startConsole(ctx, group, cluster, options.Directory)
		if err != nil {
			return err
		}
		_, _ = io.WriteString(output, describeCluster(cluster, options.Directory, consoleText))
		for process.SleepUntil(ctx, time.Now().Add(time.Second)) {
			if err := cluster.TakeCrash(); err != nil {
				printLine(output, "%v", err)
			}
		}
		printLine(output, "Stopping. Run the command again to continue this chain.")
		return nil
	})
	return group.Wait()
}

func printLine(output io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintf(output, format+"\n", arguments...)
}

func startCluster(ctx context.Context, options Options, output io.Writer) (*devnet.Cluster, error) {
	network, err := devnet.Load(options.Directory)
	if err == nil {
		printLine(output, "Continuing the network in %s. Remove the directory to create a new one.", options.Directory)
		return network.Run(options.Executable)
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if entries, _ := os.ReadDir(options.Directory); len(entries) > 0 {
		return nil, fmt.Errorf("directory %s is not empty and holds no local network", options.Directory)
	}
	if options.WalletCount < 1 || options.WalletCount > maxWallets {
		return nil, fmt.Errorf("wallet count is %d, expected 1 to %d", options.WalletCount, maxWallets)
	}
	printLine(output, "Creating a network of %d validators in %s.", options.ValidatorCount, options.Directory)
	return devnet.Launch(ctx, devnet.LaunchOptions{
		Executable: options.Executable, Directory: options.Directory,
		ValidatorCount: options.ValidatorCount, AccountCount: options.WalletCount, InitialBalance: initialBalance,
	})
}

// GetWalletDirectory returns the directory of the wallet that owns an opening account.
func GetWalletDirectory(networkDirectory string, account int) string {
	return filepath.Join(networkDirectory, fmt.Sprintf("wallet-%d", account+1))
}

// createWallets creates the wallets that do not exist yet.
func createWallets(cluster *devnet.Cluster, directory string) error {
	genesisData, err := os.ReadFile(cluster.GenesisPath)
	if err != nil {
		return err
	}
	for account := range cluster.Network.GetAllocation() {
		walletDirectory := GetWalletDirectory(directory, account)
		if wallet.CheckExists(walletDirectory) == nil {
			continue
		}
		credentials, err := cluster.Network.IssueCredentials(uint32(account))
		if err != nil {
			return err
		}
		// On a chain that has run before, the account may have used sequence numbers.
		credentials.Restored = time.Since(cluster.Genesis.Time) > readyTimeout
		created, err := wallet.Create(walletDirectory, genesisData, Passphrase, credentials)
		if err != nil {
			return err
		}
		if err := created.Close(); err != nil {
			return err
		}
	}
	return nil
}

func listAPIAddresses(cluster *devnet.Cluster) (addresses []string) {
	for _, validator := range cluster.Validators[:min(len(cluster.Validators), maxListedAPIs)] {
		addresses = append(addresses, validator.APIAddress)
	}
	return addresses
}

func describeCluster(cluster *devnet.Cluster, directory, consoleText string) string {
	var text strings.Builder
	printLine(&text, "\n%d validators are ready.", len(cluster.Validators))
	printLine(&text, "  status of the first  http://%s/", cluster.Validators[0].AdminAddress)
	printLine(&text, "  logs                 %s", filepath.Dir(cluster.Validators[0].LogPath))
	printLine(&text, "  office keys          %s", filepath.Dir(cluster.Network.GetRoleKeyPath("auditor")))
	allocation := cluster.Network.GetAllocation()
	printLine(&text, "\nWallets, with an opening balance of %s each:", amount.GetCurrency(cluster.Genesis).Format(initialBalance))
	for account := range allocation {
		printLine(&text, "  account %-8s %s", ledger.FormatAccount(uint32(account)), GetWalletDirectory(directory, account))
	}
	text.WriteString(consoleText)
	printLine(&text, "\nIn another terminal:")
	printLine(&text, "  export MIXLEDGER_GENESIS=%q", cluster.GenesisPath)
	printLine(&text, "  export MIXLEDGER_API=%s", strings.Join(listAPIAddresses(cluster), ","))
	printLine(&text, "  export MIXLEDGER_PASSPHRASE=%s", Passphrase)
	printLine(&text, "  export MIXLEDGER_WALLET=%q", GetWalletDirectory(directory, 0))
	printLine(&text, "  mixledger wallet run &")
	printLine(&text, "  mixledger wallet pay %s 12.50", ledger.FormatAccount(uint32(min(1, len(allocation)-1))))
	printLine(&text, "\nPress Ctrl-C to stop.")
	return text.String()
}
