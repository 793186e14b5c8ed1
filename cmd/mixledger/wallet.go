package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

const passphraseVariable = "MIXLEDGER_PASSPHRASE" //nolint:gosec // It is the variable's name.

type walletCommand struct {
	Create        walletCreateCommand        `cmd:"" help:"Make a new wallet and its keys."`
	Restore       walletRestoreCommand       `cmd:"" help:"Make a wallet from a recovery phrase."`
	Request       walletRequestCommand       `cmd:"" help:"Answer a registrar's invitation with a request code."`
	Accept        walletAcceptCommand        `cmd:"" help:"Store the account number and device token from a registrar's grant."`
	Rosters       walletRostersCommand       `cmd:"" help:"Import the published roster changes, if no known validator answers."`
	Phrase        walletPhraseCommand        `cmd:"" help:"Print the recovery phrase."`
	Run           walletRunCommand           `cmd:"" help:"Serve the wallet page until interrupted. The page sets up a new wallet too."`
	Mode          walletModeCommand          `cmd:"" help:"Print or store whether the wallet connects."`
	Pay           walletPayCommand           `cmd:"" help:"Pay one account, or sign the code for a seller's request."`
	PayList       walletPayListCommand       `cmd:"" help:"Pay the rows of a CSV or XLSX file through the running wallet."`
	Sell          walletSellCommand          `cmd:"" help:"Start a sale and print its request."`
	Collect       walletCollectCommand       `cmd:"" help:"Carry the buyer's code for a sale, and print the receipt code."`
	CloseSale     walletCloseSaleCommand     `cmd:"" help:"End a sale that got no code: unpaid, or paid with the buyer's own signal."`
	Scan          walletScanCommand          `cmd:"" help:"Verify a receipt code or a balance answer, or carry someone's code."`
	Send          walletSendCommand          `cmd:"" help:"Send a signed code or a delayed payment from this wallet now."`
	Retry         walletRetryCommand         `cmd:"" help:"Try the unpaid rows of a payment or a list again."`
	Balance       walletBalanceCommand       `cmd:"" help:"Ask the network privately for the balance and incoming payments."`
	Status        walletStatusCommand        `cmd:"" help:"Show the connection and payments. Sends nothing."`
	Cancel        walletCancelCommand        `cmd:"" help:"Try to cancel a payment that has no outcome yet."`
	Receipt       walletReceiptCommand       `cmd:"" help:"Save the proof of a payment, for mixledger verify."`
	TakeOver      walletTakeOverCommand      `cmd:"" help:"After a restore, stop the earlier phone now, and not at the first payment."`
	ConfirmNewIDs walletConfirmNewIDsCommand `cmd:"" name:"confirm-new-ids" help:"After a restore, promise to reuse no ID or list name of the earlier phone."`
	Wipe          walletWipeCommand          `cmd:"" help:"Erase the wallet from this device."`
}

type walletFlag struct {
	Directory string `name:"wallet" env:"MIXLEDGER_WALLET" default:"wallet" placeholder:"DIRECTORY" help:"Wallet directory; default: ./wallet."`
}

// readPassphrase takes the passphrase from the environment, for scripts, or else asks for it.
func readPassphrase(ctx context.Context, isNew bool) (passphrase string, err error) {
	passphrase, isSet := os.LookupEnv(passphraseVariable)
	if !isSet {
		if passphrase, err = console.ReadSecret(ctx, "Passphrase"); err != nil {
			return "", err
		}
	}
	if err := wallet.CheckNewPassphrase(passphrase); isNew && err != nil {
		return "", err
	}
	if isNew && !isSet && console.IsInteractive() {
		if repeated, err := console.ReadSecret(ctx, "Passphrase again"); err != nil || repeated != passphrase {
			return "", errors.Join(errors.New("the passphrases differ"), err)
		}
	}
	return passphrase, nil
}

func (f *walletFlag) unlockWallet(ctx context.Context) (*wallet.Wallet, error) {
	if err := wallet.CheckExists(f.Directory); err != nil {
		return nil, err
	}
	passphrase, err := readPassphrase(ctx, false)
	if err != nil {
		return nil, err
	}
	return wallet.Unlock(f.Directory, passphrase)
}

func (f *walletFlag) useWallet(ctx context.Context, operation func(*wallet.Wallet) error) error {
	unlocked, err := f.unlockWallet(ctx)
	if err != nil {
		return err
	}
	return errors.Join(operation(unlocked), unlocked.Close())
}

type walletCreateCommand struct {
	walletFlag
	genesisFlag
}

func (c *walletCreateCommand) Run(ctx context.Context) error {
	return c.createWallet(ctx, client.NewCredentials())
}

func (c *walletCreateCommand) createWallet(ctx context.Context, credentials client.Credentials) error {
	genesisData, err := textfile.ReadFile(c.GenesisPath, textfile.MaxSettingsSize)
	if err != nil {
		return err
	}
	passphrase, err := readPassphrase(ctx, true)
	if err != nil {
		return err
	}
	created, err := wallet.Create(c.Directory, genesisData, passphrase, credentials)
	if err != nil {
		return err
	}
	fmt.Fprintf(standardOutput, "Created %s with the key %s.\nNext: mixledger wallet request INVITATION\n", filepath.Clean(c.Directory), chain.Key(credentials.GetAccountPublicKey()))
	return created.Close()
}

type walletRestoreCommand struct{ walletCreateCommand }

func (c *walletRestoreCommand) Run(ctx context.Context) error {
	phrase, err := console.ReadSecretLines(ctx, func(text string) string {
		if missingCount := client.CountMissingWords(text); missingCount > 0 {
			return fmt.Sprintf("Recovery phrase (%d words to go)", missingCount)
		}
		return ""
	})
	if err != nil {
		return err
	}
	credentials, err := client.RestoreCredentials(phrase)
	if err != nil {
		return err
	}
	return c.createWallet(ctx, credentials)
}

type walletRequestCommand struct {
	Invitation []string `arg:"" help:"The registrar's invitation code, a file that holds it, or its pictures."`
	qrFlag
	walletFlag
}

func (c *walletRequestCommand) Run(ctx context.Context) error {
	invitation, err := readCode(ctx, c.Invitation...)
	if err != nil {
		return err
	}
	return c.useWallet(ctx, func(unlocked *wallet.Wallet) error {
		request, err := unlocked.BeginEnrolment(invitation)
		if err != nil {
			return err
		}
		return c.printCode(request)
	})
}

type walletAcceptCommand struct {
	Grant string `arg:"" help:"The registrar's grant code, or a file or picture that holds it."`
	walletFlag
}

func (c *walletAcceptCommand) Run(ctx context.Context) error {
	grant, err := readTextOrPicture(ctx, c.Grant)
	if err != nil {
		return err
	}
	return c.useWallet(ctx, func(unlocked *wallet.Wallet) error {
		if err := unlocked.FinishEnrolment(grant); err != nil {
			return err
		}
		fmt.Fprintf(standardOutput, "Your account number is %s.\nNext: write down the words from mixledger wallet phrase.\n", ledger.FormatAccount(unlocked.Credentials.Account))
		return nil
	})
}

type walletPhraseCommand struct{ walletFlag }

func (c *walletPhraseCommand) Run(ctx context.Context) error {
	return c.useWallet(ctx, func(unlocked *wallet.Wallet) error {
		fmt.Fprintln(standardOutput, unlocked.Credentials.GetRecoveryPhrase())
		return nil
	})
}

type walletModeCommand struct {
	Mode string `arg:"" optional:"" enum:",connected,background,codes" default:"" help:"connected; background, which also checks for money; or codes, which never connects."`
	Yes  bool   `help:"Leave the mode codes without asking."`
	walletFlag
}

func (c *walletModeCommand) Run(ctx context.Context) error {
	return c.useWallet(ctx, func(unlocked *wallet.Wallet) (err error) {
		if mode := wallet.Mode(c.Mode); mode != "" {
			if unlocked.Settings.GetMode() == wallet.ModeCodes && mode != wallet.ModeCodes {
				err = console.Confirm(ctx, locale.English.Format("mode.leaving_codes")+" Connect?", c.Yes)
			}
			if err == nil {
				err = unlocked.Settings.SaveMode(mode)
			}
		}
		fmt.Fprintln(standardOutput, unlocked.Settings.GetMode())
		return err
	})
}

type walletWipeCommand struct {
	Yes bool `help:"Erase without asking."`
	walletFlag
}

func (c *walletWipeCommand) Run(ctx context.Context) error {
	if err := console.Confirm(ctx, "Erase the keys and history in "+c.Directory+"?", c.Yes); err != nil {
		return err
	}
	if err := wallet.Wipe(c.Directory); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "Erased.")
	return nil
}
