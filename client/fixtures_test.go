package client

import (
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// Each stored payment of each release must be shown with its rows, also after the converted store is opened again.
func TestStoresOfEveryReleaseOpenWhole(t *testing.T) {
	t.Parallel()
	directories, err := filepath.Glob("../test/fixtures/*/*/store")
	if requireNoError(t, err); len(directories) == 0 {
		t.Fatal("found no wallet among the fixtures")
	}
	for _, source := range directories {
		t.Run(source, func(t *testing.T) {
			config, records := loadFixture(t, source)
			for range 2 {
				wallet, err := Open(config)
				if config.Credentials.Token == nil { // Its enrolment is unfinished.
					return
				}
				requireNoError(t, err)
				for key, data := range records {
					if strings.HasPrefix(key, paymentPrefix) {
						checkStoredPayment(t, wallet, data)
					}
				}
				if health := wallet.GetHealth(); health.IsReplaced || health.IsForked {
					t.Errorf("health is %+v, expected a usable wallet", health)
				}
				requireNoError(t, wallet.Close())
			}
		})
	}
}

// loadFixture returns the configuration of an offline wallet with a copy of the store, and the original records.
func loadFixture(t *testing.T, source string) (Config, map[string][]byte) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, os.DirFS(source)))
	store, err := OpenFileStore(directory, "fixture-passphrase")
	requireNoError(t, err)
	defer store.Close()
	records, err := store.Load()
	requireNoError(t, err)
	credentials, err := LoadCredentials(store)
	requireNoError(t, err)
	genesisFile, err := os.ReadFile(filepath.Join(source, "../genesis.json"))
	requireNoError(t, err)
	network, err := NewNetwork(genesisFile)
	requireNoError(t, err)
	return Config{Network: network, Store: &MemoryStore{records: maps.Clone(records)}, Credentials: credentials, Offline: true}, records
}

func checkStoredPayment(t *testing.T, wallet *Client, record []byte) {
	type storedRow struct {
		Recipient uint32
		Amount    uint64
		Status    Status
	}
	var stored struct {
		Key  string
		Rows []storedRow
	}
	requireNoError(t, decodeRecord("payment", record, &stored))
	payment, err := wallet.GetPayment(stored.Key)
	isShown := func(row Row, expected storedRow) bool {
		return row.Output == newOutput(expected.Recipient, expected.Amount) && row.Status.markOverdue() == expected.Status.markOverdue()
	}
	if err != nil || !slices.EqualFunc(payment.Rows, stored.Rows, isShown) {
		t.Errorf("payment %q is %+v with error %v, expected the rows %+v", stored.Key, payment, err, stored.Rows)
	}
}
