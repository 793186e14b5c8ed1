# A full disk committed half of an update of the console's records

A language model found this on release 0.5.0, with real processes. A closed payout showed 600,000 paid rows as "Not paid yet", and no later reading repaired it.

**Cause.** When a cache spill fails, SQLite rolls the transaction back and returns to autocommit. The code evaluated `errors.Join(err, next statement)`, so the later statements committed alone.

**Fix.** All SQL passes through `Tx.runStatement`. After any error of SQLite but a violated constraint it runs nothing more, the transaction fails even if its caller drops the error, and the connection is discarded.
A job takes a storage error as transient, and repeats only the storing of a result that it already has.
Only a background refresh fails visibly and waits for the next check, since a large one would otherwise fill the disk again in every block.

The new test of a week found a second case. If the sync of a commit fails, the write-ahead log may still hold the whole transaction, and the next recovery commits it: a form that had failed took effect.
The store now writes one page after a failed commit, which replaces those frames. If that write fails too, the transaction may still appear, but whole.

**Tests.** `TestTransactionThatSQLiteRollsBackCommitsNothing` and `TestWeekSurvivesAFailureOfEachWrite`.
