// Package console runs the office in a browser. Its parts are:
//
//	records   the encrypted database
//	web       the staff's pages, which read the records and add jobs
//	jobs      the work on the ledger, through package office
//	approver  the inbox that runs on each approver's own computer
//	auditor   the reports that run on an auditor's own computer
//	page      what the pages of all three share
//
// journal/office-console.md has the security model.
package console

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/console/web"
)

// Options are the arguments of Serve.
type Options struct {
	jobs.Config
	Directory, Passphrase string
	Address               netip.AddrPort
	// GetCertificate is nil for plain HTTP, which needs a loopback Address.
	GetCertificate func(*tls.ClientHelloInfo) (*tls.Certificate, error)
	// Administrator, if not empty, names a user who gets that role and a new invitation.
	Administrator string
	// OnReady receives the console's URL, and the path of the invitation if there is one.
	OnReady func(url, invitationPath string)
}

// Serve runs the console until ctx is done.
func Serve(ctx context.Context, options Options) (err error) {
	if options.GetCertificate == nil && !options.Address.Addr().IsLoopback() {
		return fmt.Errorf("the address %s is not a loopback address, so it needs a TLS certificate", options.Address)
	}
	if err := options.CheckKeys(ledger.NewRoleTable(&options.Genesis.Roles)); err != nil {
		return err
	}
	if options.Administrator == "" && !records.Exists(options.Directory) {
		return fmt.Errorf("%s holds no records; to create them, name their first administrator with --administrator", options.Directory)
	}
	if err := os.MkdirAll(options.Directory, 0o700); err != nil {
		return err
	}
	// The lock precedes the migration, since the other console may be of an earlier release.
	lock := flock.New(filepath.Join(options.Directory, "serve.lock"))
	if isLocked, err := lock.TryLock(); !isLocked {
		return errors.Join(fmt.Errorf("another console serves %s", options.Directory), err)
	}
	defer lock.Close()
	store, err := records.Open(options.Directory, options.Passphrase)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	runner, err := jobs.NewRunner(ctx, options.Config, store)
	if err != nil {
		return err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.Address.String())
	if err != nil {
		return err
	}
	defer listener.Close()
	url := "http://" + listener.Addr().String()
	if options.GetCertificate != nil {
		url = "https://" + listener.Addr().String()
		listener = tls.NewListener(listener, &tls.Config{MinVersion: tls.VersionTLS13, GetCertificate: options.GetCertificate})
	}
	invitationPath, err := inviteAdministrator(ctx, store, options.Administrator)
	if err != nil {
		return err
	}
	options.OnReady(url, invitationPath)
	server := web.NewServer(store, runner)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { runner.Run(ctx); return nil })
	group.Go(func() error { return page.Serve(ctx, listener, server) })
	return group.Wait()
}

func inviteAdministrator(ctx context.Context, store *records.Store, name string) (path string, err error) {
	if name == "" {
		return "", nil
	}
	err = store.Update(ctx, func(tx *records.Tx) error {
		user, err := tx.GetUser(name)
		if err != nil && !errors.Is(err, records.ErrNotFound) {
			return err
		}
		user.Name, user.Roles = name, user.Roles|records.RoleAdministrator
		id, err := tx.SaveUser(user)
		if err != nil {
			return err
		}
		token, err := tx.CreateToken(records.PurposeInvitation, id)
		path = web.FormatInvitationPath(token)
		return errors.Join(err, tx.LogEvent("", "invited the administrator", name))
	})
	return path, err
}
