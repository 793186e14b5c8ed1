# An expired approval erased the record of an earlier recovery from a fork

**Found by** a language-model tester, by reading. Reproduced in the replica's test network, and not on real processes.

**How it showed.** After a recovery, one operator passed `--abandon-other-chain` again, and that approval expired. A member of the abandoned chain then stopped this validator with `the chain has forked`.

**Cause.** The approval replaced the only stored height, and the peers' claims counted only above it.

**Fix.** `abandon-height.bin` also holds the height of the previous such restart, which applies until the approved one is saved. An expired approval no longer hides the claim of a third.

**Cost.** A second varint in that file.

**Tests.** `TestExpiredApprovalKeepsTheResumedChain`, `TestExpiredApprovalDoesNotHideTheClaimOfAThird`.
