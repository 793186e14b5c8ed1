# A refreshed backup of `data/` alone counts as the original

**Found by** a language-model tester, on four real processes.

**How it showed.** Under 0.3.0, `cp -r` writes the same backup of `data/` twice. All validators later move those backups into place and start this release. They are `trusted`, and plain approvals revert an issue of 100.00.
It also happens after a completed upgrade, if `keys/` is restored from a single earlier copy. With one copy of `data/` the approvals are refused.

**Cause.** The [fix for a refreshed backup](refreshed-backup.md) reads only the times of `keys/identity.json`.

**Fix.** Every release replaces `evidence.log` and `transitions.log` by new files at each start, and then only appends. An empty one that was modified over a second after its birth therefore marks a copy.
This release's start would erase that trace, so it first gives the signing files a new change time, which marks a copy until the next vote.

**Cost.** An original counts as a copy if its last start paused for a second while it created such a log, or reused the temporary file of a start that was killed at that point.

**Boundary.** The trace is missing if both logs have entries, which takes a roster change and an equivocation, or if the earlier release is started on the restored files first.
What remains is [the case of `cp -ru`](refreshed-backup.md).

**Tests.** `TestRefreshedBackupOfTheDataDirectoryAloneIsACopy`, `TestNewOrAppendedLogMarksNoCopy`. The tester's script passes in both modes, and with a second start before the approvals.
