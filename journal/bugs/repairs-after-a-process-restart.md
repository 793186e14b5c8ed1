# A validator's new process was refused the repairs that its predecessor had received

**Found** by simulator seed 64886: the first block came 17.7 s after healing, where the bound is 15 s.

**Cause.** A source sent each shard with a proof to a peer only once in a round. One of four validators abstained after a wipe, so the quorum needed
another whose disk was full. That one fetched the block, failed to store it and exited, several times in one round. When its disk had space again, every
source had already sent it every shard of one stripe, and ignored its requests until the round timed out. These faults are within the model, so the checker was right.

**Fix.** The record of sent shards belongs to one process of the peer. Every process begins with a reliable `Probe`, whose nonce identifies it, and a
new nonce voids the record. No message or timeout changes. A faulty peer that varies its nonce gets shards again, within the same share of the uplink
that bounds its requests for plain shards and chunks.

**Not changed.** The round ended after 13.5 s, at the propose timeout, and not after the 6.5 s without a new shard. The proposer answers each `Status`
with its heartbeat, which counts as activity. Ignoring those heartbeats would shorten other slow rounds too, and the validator would still lack the block.

**Test.** `TestNewProcessGetsTheRepairsOfItsPredecessorAgain`.
