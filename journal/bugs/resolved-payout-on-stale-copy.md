# A resolved payout repeats own money that was paid since its hold

**Found by** a language-model tester, on real processes.

**How it showed.** One phone paid two of a payout's four accounts from own money, so the payout was held on a second phone. The first then paid the other two. `resolve pay` on the second paid those two again.
After a balance check it holds all four.

**Cause.** `needsCheck` excludes a resolved payout, so it is compared only with the entries that were proven at the hold. A collision of sequence numbers then reveals the newer entry,
but `ResolveHeld` has set `HasSeenForeign`, so `addUnread` requires no comparison. Outside a payout the ledger refuses the list start instead.

**Fix.** After `resolve pay`, a payout waits for a new proof, and is compared again with every entry of another copy that a proof reveals.

**Cost.** Two slots per `resolve pay`. A busy second phone pauses it; `pay-all` waits for neither.

**Test.** `TestResolvedPayoutHoldsOwnMoneySinceItsHold`.
