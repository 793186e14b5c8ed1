# A failed move applied later

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** A validator that the quorum needed ran `roster move` at a new address, which failed because no block could be saved without it. Back at the old address, the first block applied the move, and the chain halted again.

**Cause.** The peers kept a move until the roster changed. And they linked only to the roster's address, so such a move could never succeed.

**Fix.** The member signs an expiry 30 s ahead, and [voters refuse](../checks-at-application.md) the move after it. The command fails only after its last expiry, and confirms an unchanged address only with a block after that.
Peers link to the new address while the move is valid, if they need the member and it answers there.

**Tried and dropped,** on paper: a counter in place of the expiry needs no clock, but anybody could replay the move to validators that had not seen it.

**Cost.** The member's clock must be right within about 20 s. Its datagram goes to every member, and some pass it on. A move to the present address takes up to 50 s after a start.

**What remains.** A block with a prevote quorum is final even if a halt delays its commit beyond the command's end.

**Tests.** `TestFailedMoveNeverApplies`, `TestMoveBackOutlastsAnInterruptedMove`, `TestMemberThatTheQuorumNeedsChangesItsAddress`.
