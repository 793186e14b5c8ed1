# Restored disks certified a second chain

**Found by** language-model testers, on real processes. Three of four validators were restored from backups, and reverted a confirmed
payment: with the fourth down, restored too, or running as a later member. So did restored keys after `init` and `genesis install`, and
one old copy among a restart's approvers.

**Cause.** Any quorum of probe replies completed the start-up check, so old disks confirmed each other. A later member had no link to
them. `keys/unused` was an empty file.

**Fix.**
- A disk is confirmed by a trusted third, or by every member after 6 s, in which a later member presents its roster (bug-later-rosters.md).
- `keys/origin` records inodes, birth times and change times. A file-level copy needs the trusted third, and is no witness until then.
- An unchecked disk may vote in a restart that its operator approves in that process. Stale validators follow it, and a known copy may
  approve, only with `--disk-is-current`. Without that flag, a power loss with one member gone and one disk lost could never be
  recovered: by its messages it equals the tester's case of one old copy among the approvers.
- The marker names its key. An unchecked validator answers no phone.

**Failed first.** Known copies replied as unchecked, and completed the quorum of one snapshot and one lagging validator; a language-model
tester forked that. It also forked a restore with `cp -a` over the old files, before change times counted, and a check that
ignored a peer whose signing state was above its lost blocks; that state's certificate is now a witness. The simulator showed that a late first start also has to wait for a later roster.

The same tester found that directories which are copied to their hosts, and first started after the genesis time, do not launch without
`--disk-is-current`. I let them launch once every member had replied. 88 of 29,887 seeds then accepted restored copies below saved blocks, so
I undid that. Copies that run by the end of the first slot do launch.

**The boundary.** Take two runs. In one, all validators lose power at time t. In the other they continue, and every signer of the next
block then returns to a volume snapshot of t. If no later member runs, all disks and messages are equal in both. A protocol that resumes in
the first run reverts the block in the second. The testers' case with all four restored passes only because it copies files. The same
argument covers a quorum's snapshots from before the first vote, within the day in which a quorum may launch; a false
`--disk-is-current`; and a plain approval by a quorum of snapshots. Witnesses of an open height are still only in memory: storing them
would put an fsync on each received vote, and I did not try it.

**Cost.** After over two-thirds of the stake stops at once, the chain needs every member, and 6 s from their starts, or a restart. One
silent faulty member can force that restart. Moving a third of the directories during a power loss needs one too.

**Tests.** `replica/restored_test.go`, `replica/knownissue_test.go`, `node/origin_linux_test.go`, and the simulator's `rollback` check. Seven
tests required blocks after a power loss with one member down. That member now answers the probe first, with no height and no witness.

## Change times decide wrongly in both directions (open)

A later language-model tester showed that `chmod -R 700` after a restore with `cp -a` hides it, and that a `chown -R` or `cp -al` which
changes nothing marks a stopped directory as a copy (`TestKnownIssueNewModeHidesARestoreInPlace`, `TestKnownIssueUnchangedModeMarksACopy`).
Two fixes were considered and not built. Counting every new change time closes the first case and widens the second. A marker file that
is renamed at each start and block needs no change time, since a restore in place brings an older name back beside the new one; but a
backup of a running validator can miss it, unless it is taken from a list of several.
