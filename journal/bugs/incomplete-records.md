# Empty, incomplete or replaced records passed for good ones

A language model found this on release 0.5.0, with real processes. An empty `records.db`, or a copy without its write-ahead log, opened as new records, and `office backup` succeeded on them.
A restore in the place of a running console's directory split the writes between two databases. A power loss undid a finished restore, and a killed backup left its snapshot.

**Cause.** The schema was created whenever `user_version` was 0. The pool opened new connections by path. The restore did not sync the parent directory, and only a `defer` removed the snapshot.

**Fix.** A new database gets its name only once it has its schema, and its header says whether it is in use. An empty file, or one in use without its write-ahead log, is refused before SQLite can change it.
Each transaction checks that the path still leads to the file that was opened. Backups take a lock, under which they remove earlier snapshots, and do not migrate the records.

`SQLITE_FCNTL_PERSIST_WAL` was tried first, but the library's encrypting VFS does not pass it on. `SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE` with an explicit checkpoint has the same effect.

The first version required the log of every migrated database. A language model then found that 0.5.0 deletes that log even when it refuses the records, which locked both releases out of intact records.
Hence the mark in the header. The console now also takes its lock before it migrates.

**Cost.** If 0.5.0 opens the records of a killed console, the error asks for an empty log. A missing log of 0.5.0 is noticed only if the database has no tables without it.

**Tests.** `TestIncompleteCopyIsRefusedAndLeftAsItIs`, `TestReplacedRecordsAreNotUsed` and `TestBackupRemovesTheSnapshotOfAKilledOne`. The sync was checked only with a loop device, outside the repository's tests.
