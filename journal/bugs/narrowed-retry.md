# "Pay only what is missing" on a retry removed other rows of its list

**Found by** a language-model tester, by reading.

**Cause.** The retry's rows were taken for a whole corrected file, so every other unpaid row of the list counted as deleted, and could no longer be paid.

**Fix.** A prepared amendment is only narrowed, and keeps its rows' IDs. **Test.** `TestNarrowedRetryRemovesNoOtherRowOfItsList`.
