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

	"github.com/bilvana/mixledger/internal/base/console"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/crypto/token"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/enrolment"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

type registrarCommand struct {
	StartPeriod registrarStartPeriodCommand `cmd:"" help:"Create the key that signs device tokens until an expiry date. Needs the token authority's key."`
	Invite      registrarInviteCommand      `cmd:"" help:"Print the period's invitation, which is the same for every phone."`
	Enrol       registrarEnrolCommand       `cmd:"" help:"Open accounts and issue device tokens for request codes. Safe to repeat."`
	Renew       registrarRenewCommand       `cmd:"" help:"Issue device tokens for request codes whose keys already have accounts."`
	EnrolKey    registrarEnrolKeyCommand    `cmd:"" help:"Open an account without a phone, such as the office's."`
}

type periodFlag struct {
	Period string `required:"" placeholder:"FILE" help:"The secret file of the token period."`
}

func (f *periodFlag) loadIssuer() (*token.Issuer, error) {
	const maxFileSize = 1 << 16
	data, err := keyfile.ReadSecret(f.Period, maxFileSize)
	if err != nil {
		return nil, err
	}
	return token.DecodeIssuer(data)
}

type qrFlag struct {
	QR string `name:"qr" placeholder:"FILE" help:"Also write the code as a PNG image."`
}

func (f *qrFlag) printCode(code string) error {
	fmt.Println(code)
	return console.WriteQRCode(f.QR, code)
}

type registrarStartPeriodCommand struct {
	periodFlag
	roleFlags
	Days uint16 `default:"180" help:"Days until the period's tokens expire."`
}

func (c *registrarStartPeriodCommand) Run() error {
	if err := c.loadRole(); err != nil {
		return err
	}
	if key := office.GetPublicKey(c.key); key != c.genesis.Roles.TokenAuthority {
		return fmt.Errorf("key %s is not the token authority in this genesis file", key)
	}
	expiry := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, int(c.Days)+1)
	issuer, err := token.NewIssuer(c.key, expiry)
	if err == nil {
		err = keyfile.WriteSecret(c.Period, issuer.Encode())
	}
	if err == nil {
		fmt.Printf("Tokens of %s expire on %s. Give this one file to every registrar.\n", c.Period, expiry.Format(time.DateOnly))
	}
	return err
}

type registrarInviteCommand struct {
	periodFlag
	qrFlag
}

func (c *registrarInviteCommand) Run() error {
	issuer, err := c.loadIssuer()
	if err != nil {
		return err
	}
	return c.printCode(enrolment.EncodeInvitation(issuer.Certificate()))
}

type grantFlags struct {
	Requests    string `arg:"" help:"A request code, or a file with one code per line (- for standard input)."`
	QRDirectory string `name:"qr-directory" placeholder:"DIRECTORY" help:"Also write each grant as LINE-ACCOUNT.png."`
	periodFlag
	roleFlags
	apiFlags
}

// grantRequests prints one grant per request, in order.
func (f *grantFlags) grantRequests(ctx context.Context, openAccounts bool) error {
	issuer, err := f.loadIssuer()
	if err != nil {
		return err
	}
	text, err := console.ReadCodes(ctx, f.Requests)
	if err != nil {
		return err
	}
	applicants, err := office.ParseRequests(text, issuer)
	if err != nil {
		return err
	}
	if f.QRDirectory != "" {
		if err := os.MkdirAll(f.QRDirectory, 0o700); err != nil {
			return err
		}
	}
	err = f.useOffice(ctx, &f.roleFlags, func(session *office.Office) error {
		return session.GrantRequests(ctx, issuer, applicants, openAccounts)
	})
	if err != nil {
		return err
	}
	var images errgroup.Group
	images.SetLimit(runtime.GOMAXPROCS(0))
	for _, applicant := range applicants {
		account := ledger.FormatAccount(applicant.Account)
		fmt.Println(account, applicant.Encode())
		if f.QRDirectory != "" && ctx.Err() == nil {
			images.Go(func() error {
				return console.WriteQRCode(filepath.Join(f.QRDirectory, fmt.Sprintf("%d-%s.png", applicant.Line, account)), applicant.Encode())
			})
		}
	}
	return cmp.Or(images.Wait(), ctx.Err())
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
	var accounts map[chain.Key]uint32
	err := c.useOffice(ctx, &c.roleFlags, func(session *office.Office) (err error) {
		accounts, err = session.EnrolKeys(ctx, []chain.Key{c.PublicKey})
		return err
	})
	if err == nil {
		fmt.Println(ledger.FormatAccount(accounts[c.PublicKey]))
	}
	return err
}
