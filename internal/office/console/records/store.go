// Package records stores what the office knows and the ledger does not: users, households, payout files, signatures,
// pending jobs and the log. It is one SQLite database, of which every page is encrypted, also in the write-ahead log.
//
// The ledger decides what is paid. The statuses stored here are a copy, with the time of the block that proved them.
package records

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/storage/keyfile"
)

const keyFileName = "records.key"

// ErrNotFound reports that no record has the given ID.
var ErrNotFound = sql.ErrNoRows

// IsStorageError reports whether err comes from the database, and not from its input.
func IsStorageError(err error) bool { return errors.As(err, new(sqlite3.ErrorCode)) }

// Store is an open records directory. It is safe for concurrent use, also by several processes.
type Store struct {
	database  *sql.DB
	directory string
	key       ed25519.PrivateKey
	// fileInfo identifies the database file that was opened.
	fileInfo fs.FileInfo
	// writeSemaphore admits one Update at a time, so that waiting ones hold none of the connections that a View needs.
	writeSemaphore chan struct{}
	// signInSemaphore admits one SignIn at a time, which bounds the memory and the cores that their hashes take.
	signInSemaphore chan struct{}
}

// Exists reports whether directory holds records.
func Exists(directory string) bool {
	_, err := os.Lstat(filepath.Join(directory, databaseFileName))
	return !errors.Is(err, fs.ErrNotExist)
}

// Open opens the records in directory, and creates them if there are none. It migrates those of an earlier release.
func Open(directory, passphrase string) (*Store, error) {
	keyPath := filepath.Join(directory, keyFileName)
	if _, err := os.Lstat(keyPath); errors.Is(err, fs.ErrNotExist) && !Exists(directory) {
		_, key, _ := ed25519.GenerateKey(nil) // crypto/rand never fails.
		if err := errors.Join(os.MkdirAll(directory, 0o700), keyfile.WriteSecret(keyPath, keyfile.EncodeEncrypted(key, passphrase))); err != nil {
			return nil, err
		}
	}
	key, err := readKey(keyPath, passphrase)
	if err == nil && !Exists(directory) {
		err = createDatabase(filepath.Join(directory, databaseFileName), key)
	}
	if err != nil {
		return nil, err
	}
	return openAndMigrate(context.Background(), directory, key)
}

func openAndMigrate(ctx context.Context, directory string, key ed25519.PrivateKey) (*Store, error) {
	store, err := openDatabase(directory, key)
	if err != nil {
		return nil, err
	}
	if err := store.migrateSchema(ctx); err != nil {
		return nil, errors.Join(fmt.Errorf("migrate the records in %s: %w", directory, err), store.database.Close())
	}
	return store, nil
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

// Close closes the database. It first empties the write-ahead log, unless another process uses that or the disk is full.
func (s *Store) Close() error {
	if s.checkFile() == nil {
		_, _ = s.database.Exec(`PRAGMA busy_timeout = 0;` + markClosed + `PRAGMA wal_checkpoint(TRUNCATE)`)
	}
	return s.database.Close()
}

// Tx is a transaction. All reads and writes are its methods, so that a change, its job and its log entry are atomic.
//
// After an I/O error, a full disk or an interrupt, SQLite may have rolled the transaction back, and would commit each
// further statement alone (sqlite.org/lang_transaction.html). So after such an error a Tx runs no statement, and does not commit.
type Tx struct {
	tx *sql.Tx
	// failure is the first error after which the transaction may have ended.
	failure error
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
	if err := s.checkFile(); err != nil {
		return err
	}
	connection, err := s.database.Conn(ctx)
	if err != nil {
		return err
	}
	isReusable := false
	defer func() {
		if !isReusable { // It may still be in a transaction, or read-only.
			_ = connection.Raw(func(any) error { return driver.ErrBadConn })
		}
		_ = connection.Close() // It fails only if the connection has been discarded.
	}()
	tx := &Tx{statements: make(map[string]*sql.Stmt)}
	if tx.tx, err = connection.BeginTx(ctx, options); err != nil {
		return err
	}
	defer func() { isReusable = tx.tx.Rollback() == nil && tx.failure == nil || isReusable }()
	if err := run(tx); err != nil || tx.failure != nil {
		return cmp.Or(tx.failure, err)
	}
	if err := tx.tx.Commit(); err != nil {
		if !options.ReadOnly && IsStorageError(err) {
			// The write-ahead log may hold the whole transaction, which the next recovery would commit. Any write replaces it.
			_, _ = connection.ExecContext(context.WithoutCancel(ctx), markInUse)
		}
		return err
	}
	isReusable = true
	return s.checkFile()
}

// runStatement calls run, which executes SQL, unless the transaction has failed. All SQL of a Tx passes through it.
func (t *Tx) runStatement(run func() error) error {
	if t.failure != nil {
		return t.failure
	}
	err := run()
	if IsStorageError(err) && !errors.Is(err, sqlite3.CONSTRAINT) { // A violated constraint undoes only its statement.
		t.failure = err
	}
	return err
}

func (t *Tx) execute(statement string, arguments ...any) error {
	for _, argument := range arguments {
		if value, _ := argument.([]byte); len(value) > maxValueSize {
			return fmt.Errorf("the data takes %d bytes in the records, expected at most %d; split the file, or shorten its references", len(value), maxValueSize)
		}
	}
	return t.runStatement(func() error {
		_, err := t.tx.Exec(statement, arguments...)
		return err
	})
}

// runPrepared is runStatement for statement, which it compiles once for each transaction.
func (t *Tx) runPrepared(statement string, run func(*sql.Stmt) error) error {
	return t.runStatement(func() (err error) {
		if t.statements[statement] == nil {
			if t.statements[statement], err = t.tx.Prepare(statement); err != nil {
				return err
			}
		}
		return run(t.statements[statement])
	})
}

// changeRows executes statement, and returns the number of changed rows.
func (t *Tx) changeRows(statement string, arguments ...any) (rowCount int64, err error) {
	err = t.runPrepared(statement, func(prepared *sql.Stmt) error {
		result, err := prepared.Exec(arguments...)
		if err == nil {
			rowCount, err = result.RowsAffected()
		}
		return err
	})
	return rowCount, err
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
		count, err := t.changeRows(insertion+" VALUES "+tuple+strings.Repeat(","+tuple, len(batch)-1), values...)
		if err != nil {
			return 0, err
		}
		rowCount += count
	}
	return rowCount, nil
}

// executeEach executes statement once for each of items, with the arguments that listArguments returns.
func executeEach[T any](t *Tx, statement string, items []T, listArguments func(T) []any) error {
	for _, item := range items {
		if _, err := t.changeRows(statement, listArguments(item)...); err != nil {
			return err
		}
	}
	return nil
}

// queryRows returns the result of query. listFields returns a pointer for each of its columns.
func queryRows[T any](t *Tx, listFields func(*T) []any, query string, arguments ...any) (items []T, err error) {
	err = t.runStatement(func() error {
		rows, err := t.tx.Query(query, arguments...)
		if err != nil {
			return err
		}
		defer rows.Close()
		var item, zero T
		fields := listFields(&item)
		for rows.Next() {
			item = zero
			if err := rows.Scan(fields...); err != nil {
				return err
			}
			items = append(items, item)
		}
		return rows.Err()
	})
	return items, err
}

// queryRow is queryRows for one row. It returns ErrNotFound if there is none.
func queryRow[T any](t *Tx, listFields func(*T) []any, query string, arguments ...any) (item T, err error) {
	err = t.runPrepared(query, func(prepared *sql.Stmt) error { return prepared.QueryRow(arguments...).Scan(listFields(&item)...) })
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
