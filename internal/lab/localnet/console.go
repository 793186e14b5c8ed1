package localnet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/auditor"
	"github.com/bilvana/mixledger/internal/office/console/jobs"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

var (
	// userNames are also the names of the users' roles.
	userNames     = []string{"finance", "registrar", "auditor", "administrator"}
	approverNames = []string{"approver-1", "approver-2"}
)

// startConsole runs the office's console, both approvers' inboxes and the audit reports in group, and returns their addresses as text.
func startConsole(ctx context.Context, group *errgroup.Group, cluster *devnet.Cluster, directory string) (string, error) {
	keys := make(map[string]ed25519.PrivateKey)
	for _, role := range append([]string{"payer", "registrar", "auditor"}, approverNames...) {
		file, err := keyfile.Open(cluster.Network.GetRoleKeyPath(role))
		if err == nil {
			keys[role], err = file.Decrypt(Passphrase)
		}
		if err != nil {
			return "", err
		}
	}
	recordsDirectory := filepath.Join(directory, "office-records")
	if err := createRecords(ctx, recordsDirectory, keys, len(cluster.Network.GetAllocation())); err != nil {
		return "", err
	}
	// startServer returns the URL that serve reports, or "" once ctx is done.
	startServer := func(serve func(context.Context, func(url string)) error) string {
		urls := make(chan string, 1)
		group.Go(func() error { return serve(ctx, func(url string) { urls <- url }) })
		select {
		case url := <-urls:
			return url
		case <-ctx.Done():
			return ""
		}
	}
	addresses := listAPIAddresses(cluster)
	consoleURL, err := url.Parse(startServer(func(ctx context.Context, onReady func(string)) error {
		return console.Serve(ctx, console.Options{
			Config: jobs.Config{
				Genesis: cluster.Genesis, APIAddresses: addresses, PayerKey: keys["payer"], RegistrarKey: keys["registrar"],
				Period: office.Period{Issuer: cluster.Network.GetIssuer()},
			},
			Directory: recordsDirectory, Passphrase: Passphrase, Address: netip.MustParseAddrPort(devnet.LoopbackHost + ":0"),
			OnReady: func(url, _ string) { onReady(url) },
		})
	}))
	if err := errors.Join(err, ctx.Err()); err != nil {
		return "", err
	}
	var text strings.Builder
	printLine(&text, "\nThe office's console, where each password is %q:", Passphrase)
	for _, name := range userNames {
		printLine(&text, "  %-14s %s/sign-in?name=%s", name, consoleURL, name)
	}
	for _, name := range approverNames {
		inbox, err := approver.NewServer(approver.Config{
			Genesis: cluster.Genesis, APIAddresses: addresses, Key: keys[name], ConsoleURL: consoleURL, SettlementDirectory: filepath.Join(directory, name+".settlements"),
		})
		if err != nil {
			return "", err
		}
		printLine(&text, "  %-14s %s", name, startServer(inbox.Serve))
	}
	reports := auditor.NewServer(auditor.Config{
		Genesis: cluster.Genesis, APIAddresses: addresses, Key: keys["auditor"], ChainPath: filepath.Join(directory, "chain.export"),
	})
	printLine(&text, "  %-14s %s", "audit-reports", startServer(reports.Serve))
	return text.String(), ctx.Err()
}

// createRecords adds the users, and a household for each of the wallets, unless the records in directory have users.
func createRecords(ctx context.Context, directory string, keys map[string]ed25519.PrivateKey, walletCount int) error {
	store, err := records.Open(directory, Passphrase)
	if err != nil {
		return err
	}
	return errors.Join(store.Update(ctx, func(tx *records.Tx) error {
		if users, err := tx.ListUsers(); err != nil || len(users) > 0 {
			return err
		}
		var results []error
		for _, name := range userNames {
			id, err := tx.SaveUser(records.User{Name: name, Roles: records.ParseRoles([]string{name})})
			results = append(results, err, tx.SetPassword(id, Passphrase))
		}
		for _, name := range approverNames {
			_, err := tx.SaveUser(records.User{Name: name, ApproverKey: office.GetPublicKey(keys[name]).String()})
			results = append(results, err)
		}
		var households []*records.Household
		for account := range uint32(walletCount) {
			households = append(households, &records.Household{Reference: fmt.Sprint("H-", account+1), Name: fmt.Sprint("Wallet ", account+1), Account: &account})
		}
		_, err := tx.SaveHouseholds(households)
		return errors.Join(append(results, err)...)
	}), store.Close())
}
