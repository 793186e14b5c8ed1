# A return to the source directories of a move reverts blocks

**Found by** a language-model tester, on real processes. All validators moved with `cp -a`, saved blocks, and then started from their source directories. They resumed, and an issue of 100.00 was gone.

**Cause.** The source is an original, and a copy writes nothing to it.

**No fix exists.** The source's files, and all messages, equal those of a network that stopped and was never copied. That network must resume. It is [the boundary](restored-disks-fork.md) of a volume snapshot, with the same test,
`TestKnownIssueVolumeSnapshotsOfEveryMemberRevertBlocks`. The README now names this trigger, and the guide says to delete the source's signing files.
