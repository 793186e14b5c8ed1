# Keys from the `init` of 0.3.0, copied over a new `init`, start the chain again

**Found by** a language-model tester, on real processes, with three and with four restored validators of four.

**How it showed.** The operators lose their disks, run `init`, and copy their backups from after the `init` of 0.3.0 over the new directories with `cp -aT`. `genesis install` accepts them, plain approvals certify
a second chain from height 1, and a confirmed payment is gone. Without the new `init` the approvals are refused.

**Cause.** `InstallGenesis` [recognises an earlier `init`](restored-initial-keys.md) by the missing `keys/origin`. The new `init` has written one. It records the inode and birth time of `keys/unused`, which an overwrite keeps.
That marker is then empty, and the restored descriptor matches the restored key.

**Fix.** Only an earlier release writes an empty marker. After the genesis time, a directory with one is installed as a copy, whether or not `keys/origin` exists.

**Cost.** None beyond that of the earlier fix.

**Test.** `TestKeysOfAnEarlierInitOverANewInitAreACopy`. The tester's script passes.
