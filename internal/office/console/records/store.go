// Package records stores what the office knows and the ledger does not: users, households, payout files, signatures,
// pending jobs and the log. It is one SQLite database, of which every page is encrypted, also in the write-ahead log.
//
// The ledger decides what is paid. The statuses stored here are a copy, with the time of the block that proved them.
package records

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"database/sql"
	_ "embed" // For schema.
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	_ "github.com/ncruces/go-sqlite3/vfs/adiantum" // Registers the encrypting VFS.

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

const (
	keyFileName      = "records.key"
	databaseFileName = "records.db"
	schemaVersion    = 1
	maxConnections   = 8
	// maxConnectionMemory holds three copies of the rows of the largest payout file. The library's 256 MiB do not, and it then panics.
	maxConnectionMemory = 1 << 30
)

//go:embed schema.sql
var schema string

// ErrNotFound reports that no record has the given ID.
var ErrNotFound = sql.ErrNoRows

// IsStorageError reports whether err comes from the database, and not from its input.
func IsStorageError(err error) bool { return errors.As(err, new(sqlite3.ErrorCode)) }

// Store is an open records directory. It is safe for concurrent use, also by several processes.
type Store struct {
	database  *sql.DB
	directory string
	key       ed25519.PrivateKey
	// writeSemaphore admits one Update at a time, so that waiting ones hold none of the connections that a View needs.
	writeSemaphore chan struct{}
}

// Exists reports whether directory holds records.
func Exists(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, databaseFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open opens the records in directory, and creates them if there are none.
func Open(directory, passphrase string) (*Store, error) {
	keyPath := filepath.Join(directory, keyFileName)
	if _, err := os.Lstat(keyPath); errors.Is(err, fs.ErrNotExist) && !Exists(directory) {
		_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
		if err := errors.Join(os.MkdirAll(directory, 0o700), keyfile.WriteSecret(keyPath, keyfile.EncodeEncrypted(key, passphrase))); err != nil {
			return nil, err
		}
	}
	key, err := readKey(keyPath, passphrase)
	if err != nil {
		return nil, err
	}
	return openDatabase(directory, key)
}

func readKey(path, passphrase string) (ed25519.PrivateKey, error) {
	file, err := keyfile.Open(path)
	if err != nil {
		return nil, err
	}
	if !file.IsEncrypted {
		return nil, fmt.Errorf("%s is not encrypted, so it is not the key of an office's records", path)
	}
	return file.Decrypt(passphrase)
}

func openDatabase(directory string, key ed25519.PrivateKey) (_ *Store, err error) {
	store := &Store{directory: directory, key: key, writeSemaphore: make(chan struct{}, 1)}
	uri, err := formatURI(filepath.Join(directory, databaseFileName))
	if err != nil {
		return nil, err
	}
	store.database, err = driver.Open(uri, func(connection *sqlite3.Conn) error {
		return connection.Exec(fmt.Sprintf(`PRAGMA hexkey = '%s'; PRAGMA page_size = 16384; PRAGMA journal_mode = wal; PRAGMA synchronous = full;
			PRAGMA foreign_keys = on; PRAGMA temp_store = memory; PRAGMA cache_size = -32000`, store.deriveDatabaseKey()))
	})
	if err != nil {
		return nil, err
	}
	store.database.SetMaxOpenConns(maxConnections)
	store.database.SetMaxIdleConns(maxConnections)
	err = store.Update(context.Background(), func(tx *Tx) error {
		switch version, err := queryValue[int](tx, `PRAGMA user_version`); {
		case err != nil || version == schemaVersion:
			return err
		case version != 0:
			return fmt.Errorf("the schema version is %d, expected %d; use a later release", version, schemaVersion)
		}
		return tx.execute(schema)
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open the records in %s: %w", directory, err), store.Close())
	}
	return store, nil
}

// deriveDatabaseKey returns the key of the encrypting VFS in hexadecimal.
func (s *Store) deriveDatabaseKey() string {
	key, _ := hkdf.Key(sha256.New, s.key.Seed(), nil, "mixledger office records", 32) // The length is valid.
	return fmt.Sprintf("%x", key)
}

func formatURI(path string) (string, error) {
	path, err := filepath.Abs(path)
	// The VFS takes the path as it is, so a Windows drive letter must not follow a slash.
	return "file:" + url.PathEscape(path) + "?vfs=adiantum", err
}

// Close closes the database.
func (s *Store) Close() error { return s.database.Close() }

// Tx is a transaction. All reads and writes are its methods, so that a change, its job and its log entry are atomic.
type Tx struct {
	tx *sql.Tx
	// statements holds what prepare has compiled. They are closed with tx.
	statements map[string]*sql.Stmt
}

// Update runs change in a transaction, which is durable once Update returns nil, and has no effect otherwise.
func (s *Store) Update(ctx context.Context, change func(*Tx) error) error {
	select {
	case s.writeSemaphore <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	defer func() { <-s.writeSemaphore }()
	return s.runTransaction(ctx, &sql.TxOptions{Isolation: sql.LevelSerializable}, change)
}

// View runs read on a consistent snapshot. It does not wait for an Update.
func (s *Store) View(ctx context.Context, read func(*Tx) error) error {
	return s.runTransaction(ctx, &sql.TxOptions{ReadOnly: true}, read)
}

func (s *Store) runTransaction(ctx context.Context, options *sql.TxOptions, run func(*Tx) error) error {
	tx, err := s.database.BeginTx(sqlite3.WithMaxMemory(ctx, maxConnectionMemory), options)
	if err != nil {
		return err
	}
	defer func() { _ = tx.Rollback() }() // It has no effect after Commit.
	if err := run(&Tx{tx, make(map[string]*sql.Stmt)}); err != nil {
		return err
	}
	return tx.Commit()
}

func (t *Tx) execute(statement string, arguments ...any) error {
	_, err := t.tx.Exec(statement, arguments...)
	return err
}

// prepare compiles statement once for each transaction.
func (t *Tx) prepare(statement string) (prepared *sql.Stmt, err error) {
	if prepared = t.statements[statement]; prepared == nil {
		prepared, err = t.tx.Prepare(statement)
		t.statements[statement] = prepared
	}
	return prepared, err
}

// insertRows executes "insertion VALUES ..." for items, many in each statement, and returns the number of changed rows.
// listValues returns the columns of an item.
func insertRows[T any](t *Tx, insertion string, items []T, listValues func(T) []any) (rowCount int64, _ error) {
	const batchSize = 64
	var values []any
	for batch := range slices.Chunk(items, batchSize) {
		values = values[:0]
		for _, item := range batch {
			values = append(values, listValues(item)...)
		}
		tuple := "(?" + strings.Repeat(",?", len(values)/len(batch)-1) + ")"
		prepared, err := t.prepare(insertion + " VALUES " + tuple + strings.Repeat(","+tuple, len(batch)-1))
		if err != nil {
			return 0, err
		}
		result, err := prepared.Exec(values...)
		if err != nil {
			return 0, err
		}
		count, _ := result.RowsAffected() // SQLite's results have no errors.
		rowCount += count
	}
	return rowCount, nil
}

// executeEach executes statement once for each of items, with the arguments that listArguments returns.
func executeEach[T any](t *Tx, statement string, items []T, listArguments func(T) []any) error {
	prepared, err := t.prepare(statement)
	if err != nil {
		return err
	}
	for _, item := range items {
		if _, err := prepared.Exec(listArguments(item)...); err != nil {
			return err
		}
	}
	return nil
}

// queryRows returns the result of query. listFields returns a pointer for each of its columns.
func queryRows[T any](t *Tx, listFields func(*T) []any, query string, arguments ...any) ([]T, error) {
	rows, err := t.tx.Query(query, arguments...)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	var items []T
	var item, zero T
	fields := listFields(&item)
	for rows.Next() {
		item = zero
		if err := rows.Scan(fields...); err != nil {
			return nil, err
		}
		items = append(items, item)
	}
	return items, rows.Err()
}

// queryRow is queryRows for one row. It returns ErrNotFound if there is none.
func queryRow[T any](t *Tx, listFields func(*T) []any, query string, arguments ...any) (item T, err error) {
	prepared, err := t.prepare(query)
	if err == nil {
		err = prepared.QueryRow(arguments...).Scan(listFields(&item)...)
	}
	return item, err
}

func queryValue[T any](t *Tx, query string, arguments ...any) (T, error) {
	return queryRow(t, func(value *T) []any { return []any{value} }, query, arguments...)
}

// Office is the state of the account that funds payouts.
type Office struct {
	// Account is nil until the ledger has been asked.
	Account   *uint32
	Balance   uint64
	CheckedAt int64
}

// BindNetwork ties new records to the network with chainID, and refuses those of another network.
func (t *Tx) BindNetwork(chainID chain.Hash) error {
	stored, err := queryValue[string](t, `SELECT chain_id FROM office`)
	if errors.Is(err, ErrNotFound) {
		return t.execute(`INSERT INTO office (chain_id) VALUES (?)`, chainID.String())
	} else if err == nil && stored != chainID.String() {
		return fmt.Errorf("the records are of the network %s, but the genesis file is that of %s", stored, chainID)
	}
	return err
}

// GetOffice returns what SetOffice stored.
func (t *Tx) GetOffice() (Office, error) {
	return queryRow(t, func(o *Office) []any { return []any{&o.Account, &o.Balance, &o.CheckedAt} }, `SELECT account, balance, checked_at FROM office`)
}

// SetOffice stores office.
func (t *Tx) SetOffice(office Office) error {
	return t.execute(`UPDATE office SET account = ?, balance = ?, checked_at = ?`, office.Account, office.Balance, office.CheckedAt)
}
