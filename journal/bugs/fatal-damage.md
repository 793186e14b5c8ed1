# Damage to redundant data, or a log reader, stopped a validator (B5)

**Found** by language-model testers of recovery and aging, on real processes (recovery 9 and 10, aging 4).

**How it showed.** `EIO` in `transitions.log` or a signing file, or one corrupt block in a read-only archive, stopped the validator at
every start. A closed log pipe killed it, and a full one blocked its consensus.

**Cause.** Every I/O error was taken for a failed disk. An earlier review had kept that on purpose, since a passing read error must
not destroy data or expose an older signing state.

**Fix.** An unreadable sector is damage, and both concerns are met separately.

- A signing file without a readable copy makes the state corrupt, and both files are emptied, the readable one first. Otherwise the
  lost value, if it became readable again, would outrank later saves.
- Block records that a read error hides count as missing, and are not overwritten.
- A keyed log drops the entries on unreadable pages.
- A segment that cannot be opened for writing is skipped by the backfill (`ErrUnwritable`).
- Logs pass through a queue of 1,024 lines, and SIGPIPE is ignored.

**Cost.** A stalled reader loses log lines, and is told how many. A crash can lose the lines in the queue.

**Replaced tests.** `TestReadErrorIsNotTruncatedAsATornTail` and `TestUnreadableIndexDoesNotDropTheRecordsAfterADamagedOne` asserted
that the open fails. It must now succeed and take an append, and the hidden records must still survive.

**Tests.** Those, `TestUnreadableStateFileIsCorruptAndNeverReturnsAnOlderValue`, `TestKeyedLogKeepsTheEntriesBesideAnUnreadableSector`,
`TestReadOnlyArchiveDoesNotStopAValidator` and `TestStalledReaderBlocksNoWriteAndLearnsOfTheDroppedLines`.
