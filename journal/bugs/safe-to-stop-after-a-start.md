# "Safe to stop" ignores broken links after a start

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two middles had no link to the exits, and the other said `Safe to stop: no`. After each of four restarts it said `yes` for 4 to 23 s.
When it was stopped in that time, 16 of 16 payments had no outcome in 100 s. Asked 45 s after its start, it said `no`.

**Cause.** Link reports are kept in memory, and a missing one means no fault. A peer repeats an unchanged report only every three slots, and a quick restart does not change it.

**Fix.** A member answers `no` for its first four slots.

**Failed first.** `mixledger status` derives its answer from the JSON status, which omitted the new field. It also omitted whether a validator that has not caught up is in the latest roster,
so the command called that one safe to stop. `TestSafeToStopIsTheSameAfterJSONEncoding` covers both.

**Rerun.** The answer stayed `no` after four restarts.

**Cost.** Stopping the same validator again waits for that.

**Test.** `TestRestartedValidatorIsNotSafeToStopWithoutTheLinkReports`.
