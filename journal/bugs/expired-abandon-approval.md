# An expired approval erased the record of an earlier recovery from a fork

**Found by** a language-model tester, by reading. Reproduced in the replica's test network, and not on real processes.

**How it showed.** After a recovery, one operator passed `--abandon-other-chain` again, and that approval expired. A member of the abandoned chain then stopped this validator with `the chain has forked`.

**Cause.** The approval replaced the only stored height, and the peers' claims counted only above it.

**Fix.** `abandon-height.bin` also holds the height of the previous such restart, which applies until the approved one is saved. An expired approval no longer hides the claim of a third.

**A tip below the earlier restart** (checked by reading). An approval then drops that height, and rightly: it is for the next block at most, so it abandons every restart above the tip. If it expires and the validator
saves that restart after all, the claim of a third stores the height again. A third's claim cannot drop it, since a claim counts only at or below the tip, and there only above the stored height or after its expiry.

**Cost.** A second varint in that file.

**Tests.** `TestExpiredApprovalKeepsTheResumedChain`, `TestExpiredApprovalDoesNotHideTheClaimOfAThird`.
