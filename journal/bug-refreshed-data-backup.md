# A refreshed backup of `data/` alone counts as the original

**Found by** a language-model tester, on four real processes. **Open.**

**How it shows.** Under 0.3.0, `cp -r` writes the same backup of `data/` twice. All validators later move those backups into place and start this release. They are `trusted`, and plain approvals revert an issue of 100.00.
It also happens after a completed upgrade, if `keys/` is restored from a single earlier copy. With one copy of `data/` the approvals are refused.

**Cause.** The [fix for a refreshed backup](bug-refreshed-backup.md) reads only the times of `keys/identity.json`.

**Possible fix, not tried.** Unlike `cp -ru`, this refresh also rewrites unchanged files in `data/`, such as an empty `transitions.log`. That helps only if no release rewrites them at a start.

**Test.** `TestKnownIssueRefreshedBackupOfTheDataDirectoryAloneIsNotDetected`.
