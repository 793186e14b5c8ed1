// Command mixledger runs validators, wallets, office tools and benchmarks.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/alecthomas/kong"
)

// version is set by scripts/release.sh.
var version = "development"

// commands lists the subcommands. Each is defined in the file of its group.
type commands struct {
	Version kong.VersionFlag `help:"Print the version."`

	Demo      demoCommand      `cmd:"" help:"Make one private payment on a temporary network."`
	Localnet  localnetCommand  `cmd:"" help:"Run a network with funded wallets on this machine."`
	Node      nodeCommand      `cmd:"" help:"Run one validator from its directory."`
	Init      initCommand      `cmd:"" help:"Create a validator's keys, configuration and public descriptor."`
	Genesis   genesisCommands  `cmd:"" help:"Assemble, verify or install a genesis."`
	Status    statusCommand    `cmd:"" help:"Show a running validator's health."`
	Login     loginCommand     `cmd:"" help:"Print a link to the network's page that can approve proposals, valid until the validator restarts."`
	Roster    rosterCommands   `cmd:"" help:"List or change the validators and the protocol parameters."`
	Upgrade   upgradeCommands  `cmd:"" help:"Propose a release, or stage its binary for the switch."`
	Restart   restartCommands  `cmd:"" help:"Resume the network after lost disks, or upgrade it from version 0.4.0 or earlier."`
	Wallet    walletCommand    `cmd:"" help:"Create, run and use a wallet."`
	Payout    payoutCommand    `cmd:"" help:"Check, approve, run and report a payout from a spreadsheet."`
	Registrar registrarCommand `cmd:"" help:"Enrol accounts and issue device tokens."`
	Office    officeCommand    `cmd:"" help:"Issue and redeem money, freeze accounts and replace keys."`
	Export    exportCommand    `cmd:"" help:"Export the chain and an auditor's reports."`
	Verify    verifyCommand    `cmd:"" help:"Verify an exported chain or state, or a payment receipt offline."`
	Key       keyCommand       `cmd:"" help:"Create or show a role key."`
	Bench     benchCommand     `cmd:"" help:"Run a load test and check its record."`
	Audit     auditCommand     `cmd:"" help:"Measure anonymity with attacks on captures and simulations."`
	Storage   storageCommands  `cmd:"" help:"Verify a validator's stored blocks."`
}

// getVersion returns the release, or for any other build the commit that it was built from.
func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "development" {
		for _, setting := range info.Settings {
			if setting.Key == "vcs.revision" {
				return fmt.Sprintf("%s-%.7s", version, setting.Value)
			}
		}
	}
	return version
}

func buildParser(ctx context.Context) *kong.Kong {
	return kong.Must(&commands{},
		kong.Name("mixledger"),
		kong.Description("A payment ledger whose validators are also a mixnet."),
		kong.Vars{"version": getVersion()},
		kong.ConfigureHelp(kong.HelpOptions{NoExpandSubcommands: true}),
		kong.BindTo(ctx, (*context.Context)(nil)))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	parser := buildParser(ctx)
	command, err := parser.Parse(os.Args[1:])
	parser.FatalIfErrorf(err)
	err = executeCommand(command)
	stop()
	command.FatalIfErrorf(err)
}
