# After a long halt, each stopped proposer cost up to a minute

**Found** by a language-model tester, on real processes.

**How it showed.** Throttled links made over 40 rounds fail. When the throttle ended in the round of a stopped validator, the first block took 25 and 28 s, where 15 s are promised.

**Cause.** From round 32 on, a suspected proposer gets its full timeout, in case the suspicion is false. That timeout grows with each failed round.

**Fix.** A suspected proposer that has sent nothing for a minute is skipped in every round. A running one sends a `Status` every few seconds, so a false suspicion still cannot stop a height.

**What remains.** A proposer that stopped within the last minute of such a halt gets its timeout.

**Test.** `TestStoppedProposerCostsNoTimeoutAfterALongHalt`.
