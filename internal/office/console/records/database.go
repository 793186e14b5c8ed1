package records

import (
	"context"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"database/sql"
	sqldriver "database/sql/driver"
	_ "embed" // For schema.
	"errors"
	"fmt"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/driver"
	_ "github.com/ncruces/go-sqlite3/vfs/adiantum" // Registers the encrypting VFS.

	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// The database file never exists without its schema, and says whether it is in use, when its write-ahead log may hold
// changes. So an empty file, or one in use without that log, is an incomplete copy. It is refused before SQLite can
// create or delete a file beside it.

const (
	databaseFileName = "records.db"
	logSuffix        = "-wal"
	schemaVersion    = 2
	maxConnections   = 8
	// maxConnectionMemory holds three copies of a value of maxValueSize, and the cache. SQLite panics beyond it.
	maxConnectionMemory = 1 << 30
	maxValueSize        = maxConnectionMemory / 4
	// maxIdleLogSize is the size to which SQLite truncates a larger write-ahead log once it starts that log again.
	maxIdleLogSize = 64 << 20

	// The header's application ID is 1 from Open to Close.
	markInUse  = `PRAGMA application_id = 1;`
	markClosed = `PRAGMA application_id = 0;`
)

var (
	//go:embed schema.sql
	schema string
	//go:embed schema_2.sql
	schema2 string
)

// errReplaced is a storage error, since the fault is not the caller's.
var errReplaced = fmt.Errorf("the records were moved or replaced while in use, so stop the console and start it again: %w", sqlite3.CANTOPEN)

// connector opens each connection with the same settings, also those that database/sql opens by itself.
type connector struct {
	sqldriver.Connector
	hexKey string
}

func (c connector) Connect(ctx context.Context) (sqldriver.Conn, error) {
	connection, err := c.Connector.Connect(sqlite3.WithMaxMemory(ctx, maxConnectionMemory))
	if err != nil {
		return nil, err
	}
	raw := connection.(driver.Conn).Raw()
	// This keeps the write-ahead log after the last connection. The encrypting VFS does not pass FCNTL_PERSIST_WAL on.
	if _, err = raw.Config(sqlite3.DBCONFIG_NO_CKPT_ON_CLOSE, true); err == nil {
		err = raw.Exec(fmt.Sprintf(`PRAGMA hexkey = '%s'; PRAGMA page_size = 16384; PRAGMA synchronous = full; PRAGMA journal_size_limit = %d;
			PRAGMA foreign_keys = on; PRAGMA temp_store = memory; PRAGMA cache_size = -32000`, c.hexKey, maxIdleLogSize))
	}
	if err != nil {
		return nil, errors.Join(err, connection.Close())
	}
	return connection, nil
}

func deriveKey(key ed25519.PrivateKey, purpose string) []byte {
	derived, _ := hkdf.Key(sha256.New, key.Seed(), nil, purpose, 32) // The length is valid.
	return derived
}

// deriveDatabaseKey returns the key of the encrypting VFS in hexadecimal.
func deriveDatabaseKey(key ed25519.PrivateKey) string {
	return fmt.Sprintf("%x", deriveKey(key, "mixledger office records"))
}

func formatURI(path string) (string, error) {
	path, err := filepath.Abs(path)
	// The VFS takes the path as it is, so a Windows drive letter must not follow a slash.
	return "file:" + url.PathEscape(path) + "?vfs=adiantum", err
}

// openPool returns the connections to the database at path. parameters are appended to its URI.
func openPool(path, parameters string, key ed25519.PrivateKey) (*sql.DB, error) {
	uri, err := formatURI(path)
	if err != nil {
		return nil, err
	}
	base, err := new(driver.SQLite).OpenConnector(uri + parameters)
	if err != nil {
		return nil, err
	}
	pool := sql.OpenDB(connector{base, deriveDatabaseKey(key)})
	pool.SetMaxOpenConns(maxConnections)
	pool.SetMaxIdleConns(maxConnections)
	return pool, nil
}

// createDatabase writes a database of schema version 1 under a temporary name, and then moves it to path.
func createDatabase(path string, key ed25519.PrivateKey) error {
	temporaryPath := path + vfs.TemporarySuffix
	if info, err := os.Stat(path + logSuffix); err == nil && info.Size() > 0 {
		return fmt.Errorf("%s is missing beside its write-ahead log; copy the whole directory again, or restore a backup", path)
	} else if err := os.RemoveAll(temporaryPath); err != nil {
		return err
	}
	pool, err := openPool(temporaryPath, "", key)
	if err != nil {
		return err
	}
	_, err = pool.Exec(`PRAGMA journal_mode = memory; BEGIN; ` + schema + `COMMIT`)
	if err = errors.Join(err, pool.Close()); err != nil {
		return err
	}
	return renameDurably(temporaryPath, path)
}

// renameDurably takes two paths in one directory.
func renameDurably(oldPath, newPath string) error {
	directory, err := vfs.NewOS(filepath.Dir(newPath))
	if err == nil {
		err = os.Rename(oldPath, newPath)
	}
	if err != nil {
		return err
	}
	return directory.SyncDirectory()
}

// checkComplete refuses the database at path if it is empty, or lacks a write-ahead log that it needs.
func checkComplete(path string, key ed25519.PrivateKey) (fs.FileInfo, error) {
	const remedy = "copy the whole directory again, or restore a backup"
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	} else if info.Size() == 0 {
		return nil, fmt.Errorf("%s is empty; %s", databaseFileName, remedy)
	} else if _, err := os.Stat(path + logSuffix); !errors.Is(err, fs.ErrNotExist) {
		return info, err
	}
	pool, err := openPool(path, "&immutable=1", key)
	if err != nil {
		return nil, err
	}
	var isInUse bool
	if err = errors.Join(pool.QueryRow(`PRAGMA application_id`).Scan(&isInUse), pool.Close()); err == nil && isInUse {
		err = fmt.Errorf("%s is missing, and may hold the latest changes; %s. Only if version 0.5.0 has opened this very directory last, "+
			"it has removed that file without loss, and an empty one can take its place", databaseFileName+logSuffix, remedy)
	}
	return info, err
}

// openDatabase opens an existing database, and leaves its schema as it is.
func openDatabase(directory string, key ed25519.PrivateKey) (_ *Store, err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("open the records in %s: %w", directory, err)
		}
	}()
	store := &Store{directory: directory, key: key, writeSemaphore: make(chan struct{}, 1), signInSemaphore: make(chan struct{}, 1)}
	path := filepath.Join(directory, databaseFileName)
	if store.fileInfo, err = checkComplete(path, key); err != nil {
		return nil, err
	}
	if store.database, err = openPool(path, "&mode=rw", key); err != nil {
		return nil, err
	}
	err = store.View(context.Background(), func(tx *Tx) error {
		_, err := tx.getSchemaVersion()
		return err
	})
	if err != nil {
		return nil, errors.Join(err, store.database.Close())
	}
	return store, nil
}

func (t *Tx) getSchemaVersion() (int, error) {
	switch version, err := queryValue[int](t, `PRAGMA user_version`); {
	case err != nil:
		return 0, err
	case version == 0:
		return 0, fmt.Errorf("%s has no tables; copy the whole directory again, or restore a backup", databaseFileName)
	case version > schemaVersion:
		return 0, fmt.Errorf("the schema version is %d, expected at most %d; use a later release", version, schemaVersion)
	default:
		return version, nil
	}
}

// migrateSchema brings the database to the current schema version and marks it as in use, in one transaction.
func (s *Store) migrateSchema(ctx context.Context) error {
	if _, err := s.database.ExecContext(ctx, `PRAGMA journal_mode = wal`); err != nil {
		return err
	}
	err := s.Update(ctx, func(tx *Tx) error {
		version, err := tx.getSchemaVersion()
		if err = errors.Join(err, tx.execute(markInUse)); err != nil || version == schemaVersion {
			return err
		}
		return errors.Join(tx.execute(schema2), tx.rebuildSearchTexts())
	})
	if err == nil { // checkComplete reads the mark without the write-ahead log. On a full disk, a later checkpoint stores it.
		_, _ = s.database.ExecContext(ctx, `PRAGMA wal_checkpoint`)
	}
	return err
}

// checkFile fails once the directory no longer holds the file that was opened. The pool's connections would
// otherwise write to the earlier file or to the new one, depending on their age.
func (s *Store) checkFile() error {
	info, err := os.Stat(filepath.Join(s.directory, databaseFileName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(info, s.fileInfo) {
		return errReplaced
	} else if err != nil {
		return errors.Join(sqlite3.IOERR, err)
	}
	return nil
}
