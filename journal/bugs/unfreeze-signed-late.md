# An unfreeze was signed long after its click, and lifted a later freeze

A language model found this on release 0.5.0, with real processes, in three ways: the job waited behind another during an outage, a full disk made it run again every two blocks, and `office unfreeze` took 30 s to connect.
It also found that a freeze took three blocks if the first listed validator had lost its links.

**Cause.** The unfreeze signed the latest height that it saw when it ran. A freeze went to one validator, and to the next only after two blocks.

**Fix.** The job stores a salt and the height that the page showed, so every attempt sends the same bytes, and the ledger's existing rule rejects it after a later freeze. The special cases that stopped an interrupted unfreeze are gone.
The command subtracts the blocks that may have been saved while it connected, by the monotonic clock. A freeze goes to all listed validators at once, waits for no other job, and stores the height of its first attempt, so that a resumed one does not undo a later unfreeze.

**Cost.** On a link that needs over 2 s to connect, `office unfreeze` is refused until the freeze is a block older. A freeze that executes within those 2 s still counts as earlier.

**Tests.** `TestUnfreezeLiftsOnlyTheFreezeThatItsPageShowed`, `TestResumedFreezeDoesNotUndoALaterUnfreeze`, `TestFreezeDoesNotWaitForACheck`, `TestUnfreezeDoesNotLiftAFreezeThatExecutedWhileItConnected` and `TestFreezeTakesOneBlockIfTheFirstValidatorDropsIt`.
