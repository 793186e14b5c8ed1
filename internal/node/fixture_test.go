package node

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/replica"
	"github.com/bilvana/mixledger/internal/crypto/bls"
	"github.com/bilvana/mixledger/internal/storage/store"
	"github.com/bilvana/mixledger/internal/wallet"
)

// The values that test/fixtures/generate.sh records.
const (
	fixturePassphrase  = "fixture-passphrase"
	fixturePayoutValue = 10000
	fixturePaidValue   = 1250
)

// TestFixturesOpen opens directories that earlier versions wrote. If it fails, fix the reader and not the fixture.
func TestFixturesOpen(t *testing.T) {
	paths, err := filepath.Glob("../../test/fixtures/*/validator")
	if err != nil || len(paths) == 0 {
		t.Fatalf("found the fixtures %q, %v; expected at least one", paths, err)
	}
	for _, path := range paths {
		fixture := filepath.Dir(path)
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			checkValidatorFixture(t, path)
			checkWalletFixture(t, filepath.Join(fixture, "wallet"))
		})
	}
}

func requireFixtureStep(t *testing.T, step string, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("%s: %v", step, err)
	}
}

// copyFixture also restores the private file modes, which git does not store.
func copyFixture(t *testing.T, source string) string {
	directory := t.TempDir()
	requireFixtureStep(t, "copy", os.CopyFS(directory, os.DirFS(source)))
	requireFixtureStep(t, "set modes", filepath.WalkDir(directory, func(path string, _ os.DirEntry, _ error) error { return os.Chmod(path, 0o700) }))
	return directory
}

// openFixtureReplica fails on any warning, since the replica skips an unreadable file with one.
func openFixtureReplica(t *testing.T, directory string) (opened *replica.Replica, commit replica.Commit) {
	_, err := LoadConfig(directory)
	requireFixtureStep(t, "load configuration", err)
	keys, err := loadKeys(directory)
	requireFixtureStep(t, "load keys", err)
	genesis, err := chain.LoadGenesis(filepath.Join(directory, GenesisFile))
	requireFixtureStep(t, "load genesis", err)
	data, err := OpenDataDirectory(directory)
	requireFixtureStep(t, "open data directory", err)
	snapshotHeights, err := store.ListSnapshots(data)
	requireFixtureStep(t, "list snapshots", err)
	var loadedHeights []uint64
	var warnings bytes.Buffer
	opened, err = replica.Open(replica.Config{
		Genesis: genesis, LoadAllocation: (&Node{directory: directory}).LoadAllocation, FS: data,
		Signer: bls.DeriveKey(keys.identity.VoteSeed), Scheme: &bls.Scheme{}, OnCommit: func(latest replica.Commit) { commit = latest },
		OnLoad: func(loaded replica.Commit) { loadedHeights = append(loadedHeights, loaded.State.GetSummary().Height) },
		Logger: slog.New(slog.NewTextHandler(&warnings, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}, genesis.Time)
	requireFixtureStep(t, "open replica", err)
	t.Cleanup(func() { _ = opened.Close() })
	if warnings.Len() > 0 {
		t.Fatal(&warnings)
	}
	// A heap reserve after the replay would count a block's buffers twice.
	if expected := slices.Max(append(snapshotHeights, 0)); !slices.Equal(loadedHeights, []uint64{expected}) {
		t.Errorf("OnLoad got the heights %v, expected the snapshot's %d", loadedHeights, expected)
	}
	return opened, commit
}

func checkValidatorFixture(t *testing.T, source string) {
	directory := copyFixture(t, source)
	opened, commit := openFixtureReplica(t, directory)
	data, err := OpenDataDirectory(directory)
	requireFixtureStep(t, "open data directory", err)
	var blockCount uint64
	requireFixtureStep(t, "verify block log", store.VerifySegments(t.Context(), data, func(report store.SegmentReport) { blockCount += uint64(report.IntactCount) }))
	header := commit.Proof.Header
	account, _ := commit.State.GetAccount(0)
	if header.Height != blockCount || commit.Directory.Roster.Epoch != 1 || account.Balance != fixturePayoutValue-fixturePaidValue {
		t.Errorf("opened height %d of %d blocks, roster epoch %d and balance %d", header.Height, blockCount, commit.Directory.Roster.Epoch, account.Balance)
	}
	transition, err := opened.ReadTransition(0)
	requireFixtureStep(t, "read transition", err)
	_, err = wire.Decode(transition, chain.ReadTransition)
	requireFixtureStep(t, "decode transition", err)
	genesis, err := chain.LoadGenesis(filepath.Join(directory, GenesisFile))
	requireFixtureStep(t, "load genesis", err)
	requireFixtureStep(t, "verify last certificate", commit.Proof.Verify(&bls.Scheme{}, genesis.ID(), commit.Directory.Roster))

	// Removing the snapshots, newest first, makes the replica read the older one and then every block.
	snapshots, err := filepath.Glob(filepath.Join(source, DataDirectory, "snapshot-*"))
	if err != nil || len(snapshots) != 2 {
		t.Fatalf("found the snapshots %q, %v; expected two", snapshots, err)
	}
	for keptCount := range snapshots {
		directory := copyFixture(t, source)
		for _, path := range snapshots[keptCount:] {
			requireFixtureStep(t, "remove snapshot", os.Remove(filepath.Join(directory, DataDirectory, filepath.Base(path))))
		}
		if _, replayed := openFixtureReplica(t, directory); replayed.Proof.Header.Hash() != header.Hash() {
			t.Errorf("with %d snapshots, the last header is %+v; expected %+v", keptCount, replayed.Proof.Header, header)
		}
	}
}

func TestFormat4FixtureHasNotExecutedItsPendingTransactions(t *testing.T) {
	for _, name := range []string{"validator", "peers/b", "peers/c", "peers/d"} {
		_, commit := openFixtureReplica(t, copyFixture(t, filepath.Join("../../test/fixtures/406d9f0", name)))
		// The recipients 122 and 123 have the last paid row of the list, and the first unpaid one.
		for number, expected := range map[uint32]uint64{12: 84_00, 13: 20_00, 14: 0, 15: 1197_00, 16: 183_00, 122: 1_00, 123: 0} {
			if account, _ := commit.State.GetAccount(number); account.Balance != expected {
				t.Errorf("%s: account %d has %d, expected %d", name, number, account.Balance, expected)
			}
		}
	}
}

func TestFormat5FixtureKeepsItsOpenProposalsAndBalances(t *testing.T) {
	for _, name := range []string{"validator", "peers/b", "peers/c", "peers/d"} {
		_, commit := openFixtureReplica(t, copyFixture(t, filepath.Join("../../test/fixtures/05a2f72c", name)))
		var proposals []string
		for _, open := range commit.Directory.Governance.Proposals {
			proposals = append(proposals, fmt.Sprint(open.Number, open.Author, open.Proposal.Updates[0].Name, open.Approvers.Count()))
		}
		if expected := []string{"2ac2", "3bd0"}; !slices.Equal(proposals, expected) {
			t.Errorf("%s: the numbers, authors, subjects and approval counts are %q, expected %q", name, proposals, expected)
		}
		for number, expected := range map[uint32]uint64{12: 84_00, 13: 20_00, 14: 0, 15: 1189_00, 16: 183_00, 237: 177_00, 238: 50_00, 239: 20_00} {
			if account, _ := commit.State.GetAccount(number); account.Balance != expected {
				t.Errorf("%s: account %d has %d, expected %d", name, number, account.Balance, expected)
			}
		}
	}
}

type discardSocket struct{}

func (discardSocket) Send(netip.AddrPort, []byte) {}
func (discardSocket) Close() error                { return nil }

func unlockFixtureWallet(t *testing.T, source string) (*wallet.Wallet, client.Config) {
	unlocked, err := wallet.Unlock(copyFixture(t, source), fixturePassphrase)
	requireFixtureStep(t, "unlock wallet", err)
	t.Cleanup(func() { _ = unlocked.Close() })
	config := unlocked.GetClientConfig()
	config.Listen = func(func(netip.AddrPort, []byte)) (client.Socket, error) { return discardSocket{}, nil }
	return unlocked, config
}

func openFixtureWallet(t *testing.T, source string) (*client.Client, client.Config) {
	_, config := unlockFixtureWallet(t, source)
	phone, err := client.Open(config)
	requireFixtureStep(t, "open client", err)
	t.Cleanup(func() { _ = phone.Close() })
	return phone, config
}

func checkWalletFixture(t *testing.T, source string) {
	phone, config := openFixtureWallet(t, source)
	if balance := phone.GetBalance(); balance.Amount != fixturePayoutValue-fixturePaidValue {
		t.Errorf("balance = %+v", balance)
	}
	if incoming := phone.ListIncoming(); len(incoming) != 1 || incoming[0].Amount != fixturePayoutValue {
		t.Errorf("incoming payments = %+v; expected the payout row", incoming)
	}
	if pending, err := phone.GetPayment("pending"); err != nil || pending.Status.IsFinal() || pending.Rows[0].TransactionID == "" {
		t.Errorf("pending payment = %+v, %v; expected a signed one without an outcome", pending, err)
	}
	if expiry := config.Credentials.GetTokenExpiry(); !expiry.After(time.Unix(0, 0)) {
		t.Errorf("token expiry = %v", expiry)
	}
	receipts, err := phone.ExportReceipts("confirmed")
	if err != nil || len(receipts) != 1 {
		t.Fatalf("exported %d receipts, %v; expected one", len(receipts), err)
	}
	_, err = config.Network.VerifyReceipt(receipts[0])
	requireFixtureStep(t, "verify receipt", err)
}

// test/fixtures/README.md has the values.
func TestPayersWalletOfAReleaseKeepsItsPayouts(t *testing.T) {
	for release, expected := range map[string]uint64{"8338c1c": 362_50, "f4269c2": 362_50, "518807f": 336_50, "406d9f0": 336_50, "05a2f72c": 336_50} {
		phone, _ := openFixtureWallet(t, filepath.Join("../../test/fixtures", release, "payer"))
		half, err := phone.GetPayment("half")
		if balance := phone.GetBalance().Amount; err != nil || half.Status != client.StatusConfirmed || balance != expected {
			t.Errorf("%s: balance is %d and the payment is %+v, %v; expected %d and a confirmed one", release, balance, half, err, expected)
		}
	}
}

func TestOfflineWalletOfAReleaseKeepsItsCodes(t *testing.T) {
	for _, release := range []string{"f4269c2", "518807f", "406d9f0", "05a2f72c"} {
		t.Run(release, func(t *testing.T) { checkOfflineFixture(t, filepath.Join("../../test/fixtures", release)) })
	}
}

func readFixtureCode(t *testing.T, fixture, name string) string {
	data, err := os.ReadFile(filepath.Join(fixture, "codes", name+".txt"))
	requireFixtureStep(t, "read code", err)
	return strings.TrimSpace(string(data))
}

func checkOfflineFixture(t *testing.T, fixture string) {
	readCode := func(name string) string { return readFixtureCode(t, fixture, name) }
	phone, _ := openFixtureWallet(t, filepath.Join(fixture, "offline"))
	collected, err := phone.AcceptReceiptCode(readCode("collected-receipt"))
	if balance := phone.GetBalance().Amount; err != nil || collected.Status != client.StatusConfirmed || balance != 47_00 {
		t.Fatalf("balance is %d and the payment is %+v, %v; expected 4700 and a confirmed one", balance, collected, err)
	}
	payments := slices.DeleteFunc(phone.ListPayments(), func(payment client.Payment) bool { return payment.Status.IsFinal() })
	if len(payments) != 1 || payments[0].Code != readCode("uncollected") {
		t.Errorf("open payments are %+v, expected the uncollected code", payments)
	}
	added, err := phone.SignCode(client.Order{Key: "new", Outputs: []client.Output{collected.Rows[0].Output}}, "")
	if err != nil || added.Code == "" {
		t.Errorf("a new payment is %+v, %v; expected a code", added, err)
	}
}
