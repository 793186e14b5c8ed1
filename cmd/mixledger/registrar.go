package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

type registrarCommand struct {
	StartPeriod registrarStartPeriodCommand `cmd:"" help:"Create the key that signs device tokens until an expiry date. Needs the token authority's key."`
	Invite      registrarInviteCommand      `cmd:"" help:"Print the period's invitation, which is the same for every phone."`
	Enrol       registrarEnrolCommand       `cmd:"" help:"Open accounts and issue device tokens for request codes. Safe to repeat."`
	Renew       registrarRenewCommand       `cmd:"" help:"Issue device tokens for request codes whose keys already have accounts."`
	Rosters     registrarRostersCommand     `cmd:"" help:"Print the certified roster changes, for phones that know no current validator."`
	EnrolKey    registrarEnrolKeyCommand    `cmd:"" help:"Open an account without a phone, such as the office's."`
}

type periodFlag struct {
	Period string `required:"" placeholder:"FILE" help:"The secret file of the token period."`
}

func (f *periodFlag) loadPeriod() (office.Period, error) {
	const maxFileSize = 16 << 20
	data, err := keyfile.ReadSecret(f.Period, maxFileSize)
	if err != nil {
		return office.Period{}, err
	}
	return office.DecodePeriod(data)
}

type qrFlag struct {
	QR string `name:"qr" placeholder:"FILE" help:"Also write the code as a PNG image. A long code adds FILE-2.png and so on."`
}

func (f *qrFlag) printCode(code string) error {
	fmt.Fprintln(standardOutput, code)
	return writePictures(f.QR, wallet.SplitCodeForPrint(code), qr.EncodeForPrint)
}

type registrarStartPeriodCommand struct {
	periodFlag
	optionalAPIFlags
	Days uint16 `default:"180" help:"Days until the period's tokens expire."`
}

// proveAuthority returns Period.RoleProof for the command's key.
func (c *registrarStartPeriodCommand) proveAuthority() ([]byte, error) {
	switch key := office.GetPublicKey(c.key); {
	case c.roles != nil && c.roles.Roles.FindRoles(key)&ledger.RoleTokenAuthority == 0:
		return nil, fmt.Errorf("key %s is not the token authority", key)
	case key == c.genesis.Roles.TokenAuthority:
		return nil, nil
	case c.roles == nil:
		return nil, fmt.Errorf("key %s is not the token authority in this genesis file; if it was added later, pass --api", key)
	}
	return c.roles.Encode(), nil
}

func (c *registrarStartPeriodCommand) Run(ctx context.Context) error {
	return c.useLedger(ctx, false, c.writePeriod)
}

func (c *registrarStartPeriodCommand) writePeriod() (err error) {
	var period office.Period
	if period.RoleProof, err = c.proveAuthority(); err != nil {
		return err
	}
	expiry := c.now.UTC().Truncate(24*time.Hour).AddDate(0, 0, int(c.Days)+1)
	if period.Issuer, err = token.NewIssuer(c.key, expiry); err == nil {
		err = keyfile.WriteSecret(c.Period, period.Encode())
	}
	if err == nil {
		fmt.Fprintf(standardOutput, "Tokens of %s expire on %s. Give this one file to every registrar.\n", c.Period, expiry.Format(time.DateOnly))
	}
	return err
}

type registrarInviteCommand struct {
	periodFlag
	qrFlag
}

func (c *registrarInviteCommand) Run() error {
	period, err := c.loadPeriod()
	if err != nil {
		return err
	}
	return c.printCode(period.EncodeInvitation())
}

type grantFlags struct {
	Requests    string `arg:"" help:"A request code or its picture, or a text, CSV or XLSX file with one code per line (- for standard input)."`
	QRDirectory string `name:"qr-directory" placeholder:"DIRECTORY" help:"Also write each grant as LINE-ACCOUNT.png."`
	Out         string `placeholder:"FILE" help:"CSV or XLSX file to write; default: standard output."`
	Encoding    string `placeholder:"NAME" help:"Encoding of a CSV file that is not UTF-8, such as windows-1256."`
	Ignore      string `enum:",repeated-references" default:"" placeholder:"repeated-references" help:"Enrol every phone of a household that is on several lines."`
	periodFlag
	roleFlags
	apiFlags
}

// grantRequests prints one line per input line.
func (f *grantFlags) grantRequests(ctx context.Context, openAccounts bool) error {
	period, err := f.loadPeriod()
	if err != nil {
		return err
	}
	if err := f.loadRole(ctx); err != nil { // A passphrase precedes requests on standard input.
		return err
	}
	text, err := readRawTextOrPicture(ctx, f.Requests)
	if err != nil {
		return err
	}
	requests, err := office.ParseRequests([]byte(text), f.Encoding, period.Issuer)
	if err != nil {
		return err
	}
	if openAccounts && f.Ignore == "" {
		requests.RefuseRepeatedReferences()
	}
	if f.QRDirectory != "" {
		if err := os.MkdirAll(f.QRDirectory, 0o700); err != nil {
			return err
		}
	}
	err = f.useOffice(ctx, &f.roleFlags, func(session *office.Office) error {
		return session.GrantRequests(ctx, period.Issuer, requests.Applicants, openAccounts)
	})
	if err == nil && f.Out == "" {
		err = requests.WriteGrants(standardOutput)
	} else if err == nil {
		err = requests.WriteGrantsFile(f.Out)
	}
	if err != nil {
		return err
	}
	var images errgroup.Group
	images.SetLimit(runtime.GOMAXPROCS(0))
	for _, applicant := range requests.Applicants {
		account := ledger.FormatAccount(applicant.Account)
		if f.QRDirectory != "" && applicant.Refusal == nil && ctx.Err() == nil {
			images.Go(func() error {
				path := filepath.Join(f.QRDirectory, fmt.Sprintf("%d-%s.png", applicant.Line, account))
				return qr.WriteFile(path, applicant.Encode(), qr.EncodeForPrint)
			})
		}
	}
	return cmp.Or(images.Wait(), ctx.Err(), requests.CheckRefusals())
}

type registrarEnrolCommand struct{ grantFlags }

func (c *registrarEnrolCommand) Run(ctx context.Context) error { return c.grantRequests(ctx, true) }

type registrarRenewCommand struct{ grantFlags }

func (c *registrarRenewCommand) Run(ctx context.Context) error { return c.grantRequests(ctx, false) }

type registrarEnrolKeyCommand struct {
	PublicKey chain.Key `arg:"" help:"The public key that mixledger key show prints."`
	roleFlags
	apiFlags
}

func (c *registrarEnrolKeyCommand) Run(ctx context.Context) error {
	var accounts map[chain.Key]office.Enrolment
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) (err error) {
		accounts, err = session.EnrolKeys(ctx, []chain.Key{c.PublicKey})
		return err
	})
	if err = cmp.Or(err, accounts[c.PublicKey].Refusal); err == nil {
		fmt.Fprintln(standardOutput, ledger.FormatAccount(accounts[c.PublicKey].Account))
	}
	return err
}
