# The benchmark copied a disk before its validator had stopped

**Found by** a language model's run of `test/faults/combined/disks.toml`, which failed with `open mix-slots.json.tmp: no such file or directory`.

**Cause.** `SetPaused` returned once SIGSTOP was sent. The validator renamed a file during the copy, so an "old disk" was also not always of one instant.

**Fix.** On Linux it waits until the process has stopped. Only the test tools are affected.

**Test.** `process.TestSetPausedReturnsOnceTheProcessHasStopped` fails without the fix.
