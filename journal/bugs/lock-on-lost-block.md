# A lock outlasted the only copy of its block

**Found by** a language-model tester. All of three validators were killed after one had locked a block, and one byte of its copy was
corrupt. Neither time nor a restart resumed the chain.

**Cause.** A prevote was sent before its block was stored, and from round 2 on the block was not stored at all.

**Fix.** The block is durable before the prevote. The candidate log stays in memory, so late rounds use a file for each block, which is read
when a certificate names it. With late quorums, 30 rounds left 23 blocks in memory before, and at most 6 now.

**Cost.** The write no longer overlaps the collection of prevotes; I did not measure that. A halt can add one block of disk per round.

**Tests.** `TestLockedBlockIsOnTheDisksOfItsPrevoters`, `TestLateQuorumsOfAHaltKeepFewBlocksInMemory`, and the mutation "prevoted block is not stored".

**Memory of the downloads.** The candidates of a long halt were all downloaded at once, each into memory. None may wait for another, since
any may be lost, so those beyond 32 MiB now go to scratch files (`TestCandidateDownloadsShareAMemoryLimit`).
