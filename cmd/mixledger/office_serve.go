package main

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"os"
	"os/signal"
	"syscall"

	"github.com/bilvana/mixledger/internal/office/console"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/auditor"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

type recordsFlag struct {
	Records string `default:"office-records" type:"path" placeholder:"DIRECTORY" help:"The console's encrypted records."`
}

type consoleAPIFlag struct {
	API []string `name:"api" env:"MIXLEDGER_API" required:"" placeholder:"HOST:PORT" help:"Validators' API addresses, separated by commas."`
}

type officeServeCommand struct {
	recordsFlag
	Listen         netip.AddrPort `default:"127.0.0.1:8470" placeholder:"IP:PORT" help:"Address of the console. Any but a loopback address needs TLS."`
	TLSCertificate string         `name:"tls-certificate" and:"tls" placeholder:"FILE" help:"PEM certificate chain for the console's host name."`
	TLSKey         string         `name:"tls-key" and:"tls" placeholder:"FILE" help:"PEM key of that certificate."`
	Administrator  string         `placeholder:"NAME" help:"Make this user an administrator, and print a link that sets the password. The first start needs it."`
	PayerKey       string         `required:"" placeholder:"FILE" help:"The payer's role key, which also holds the office's account."`
	RegistrarKey   string         `required:"" placeholder:"FILE" help:"A registrar's role key."`
	periodFlag
	genesisFlag
	consoleAPIFlag
}

func (c *officeServeCommand) Run(ctx context.Context) (err error) {
	if err := c.loadGenesis(); err != nil {
		return err
	}
	options := console.Options{
		Config: jobs.Config{Genesis: c.genesis, APIAddresses: c.API}, Directory: c.Records, Address: c.Listen, Administrator: c.Administrator,
		OnReady: func(url, invitationPath string) {
			if fmt.Fprintf(standardOutput, "The console is at %s/\n", url); invitationPath != "" {
				fmt.Fprintf(standardOutput, "The administrator sets a password at %s%s\n", url, invitationPath)
			}
		},
	}
	if c.TLSCertificate != "" {
		files, err := console.OpenCertificateFiles(c.TLSCertificate, c.TLSKey)
		if options.GetCertificate = files.GetCertificate; err != nil {
			return err
		}
	}
	if options.Period, err = c.loadPeriod(); err != nil {
		return err
	}
	if options.PayerKey, err = readRoleKey(ctx, c.PayerKey); err != nil {
		return err
	}
	if options.RegistrarKey, err = readRoleKey(ctx, c.RegistrarKey); err != nil {
		return err
	}
	if options.Passphrase, err = readKeyPassphrase(ctx, c.Records, !records.Exists(c.Records)); err != nil {
		return err
	}
	if options.GetCertificate != nil {
		signal.Ignore(syscall.SIGHUP) // A renewal's hook may send it.
	}
	return console.Serve(ctx, options)
}

type officeInboxCommand struct {
	Console            *url.URL `arg:"" help:"The console's address, such as https://office.example.org:8470."`
	ConsoleCertificate string   `placeholder:"FILE" help:"PEM certificate to trust in place of this computer's certificate authorities."`
	Settlements        string   `type:"path" placeholder:"DIRECTORY" help:"Encrypted copies of the settlements that you sign. The default is the key's path with .settlements appended."`
	roleFlags
	consoleAPIFlag
}

func (c *officeInboxCommand) Run(ctx context.Context) error {
	if err := c.loadRole(ctx); err != nil {
		return err
	}
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment}
	if c.ConsoleCertificate != "" {
		transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
		if data, err := os.ReadFile(c.ConsoleCertificate); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(data) {
			return errors.Join(fmt.Errorf("%s holds no PEM certificate", c.ConsoleCertificate), err)
		}
	}
	server, err := approver.NewServer(approver.Config{
		Genesis: c.genesis, APIAddresses: c.API, Key: c.key, ConsoleURL: c.Console, Transport: transport,
		SettlementDirectory: cmp.Or(c.Settlements, c.KeyPath+".settlements"),
	})
	if err != nil {
		return err
	}
	return server.Serve(ctx, func(url string) { fmt.Fprintln(standardOutput, "Your inbox is at", url) })
}

type officeReportsCommand struct {
	Chain string `default:"chain.export" placeholder:"FILE" help:"Chain file to create or extend, as by export chain."`
	roleFlags
	consoleAPIFlag
}

func (c *officeReportsCommand) Run(ctx context.Context) error {
	if err := c.loadRole(ctx); err != nil {
		return err
	}
	server := auditor.NewServer(auditor.Config{Genesis: c.genesis, APIAddresses: c.API, Key: c.key, ChainPath: c.Chain})
	return server.Serve(ctx, func(url string) { fmt.Fprintln(standardOutput, "Your reports are at", url) })
}

type officeBackupCommand struct {
	File string `arg:"" help:"Backup file to create."`
	recordsFlag
}

func (c *officeBackupCommand) Run(ctx context.Context) error {
	if _, err := os.Lstat(c.File); err == nil {
		return fmt.Errorf("%s exists and is never replaced; choose another file", c.File)
	} else if !records.Exists(c.Records) {
		return fmt.Errorf("%s holds no records", c.Records)
	}
	passphrase, err := readKeyPassphrase(ctx, c.Records, false)
	if err != nil {
		return err
	}
	return records.CreateBackup(ctx, c.Records, passphrase, c.File)
}

type officeRestoreCommand struct {
	File string `arg:"" help:"Backup file."`
	recordsFlag
}

func (c *officeRestoreCommand) Run(ctx context.Context) error {
	passphrase, err := readKeyPassphrase(ctx, c.File, false)
	if err != nil {
		return err
	}
	if err := records.Restore(ctx, c.File, c.Records, passphrase); err != nil {
		return err
	}
	fmt.Fprintln(standardOutput, "Restored. No password or API key is valid, since any may have been revoked after the backup.\n"+
		"Start the console with --administrator NAME, and admit each user again on the page Staff.")
	return nil
}
