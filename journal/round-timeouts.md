# Timeouts: a dead proposer must be cheap, and a slow machine must not lose rounds

## Problem

One propose timeout cannot do both. With 240 validators on one busy machine, a peak block is executed 2 to 4 s after the last hand-off, and
sometimes later. A timeout that allows for that makes every dead proposer cost as much, and the answers of that slot miss their deadline.

## Choice

The timeout is split by what the validator has seen: nothing from the proposer (1.2 s), no new data (5 s), no valid block (12 s). Round 0 starts
0.4 s *before* the slot with a heartbeat, so a dead proposer is replaced while the mix is still draining and round 1 uses the ordinary hand-off times.

Simulated commit time of a 2.6 MB block with 240 validators (`go test ./internal/replica -run '^$' -bench PeakBlock -benchtime 1x`; 20 Mbit/s uplinks,
50 to 70 ms links, no loss, computation takes no time), at a version whose fault-free figure was 3.16 s:

| Fault | Median commit |
|---|---|
| proposer dead and suspected | 3.41 s |
| proposer dead, not yet suspected | 3.53 s |
| 20 other validators dead, not yet suspected | 3.38 s |
| all three collectors dead | 5.03 s |

Timers that follow a long computation start at the *next* call into the replica. The `now` of the call that executed the block is already out of date, and a vote timer based
on it would expire at once and send all-to-all votes from exactly the machines that are overloaded.

## A wrong guess: learning from the last height

The first version lengthened every timeout by how much the previous height had overrun, up to 6 s. It suits a slow machine, but a partition also makes a height
overrun, so the longest timeouts applied just when the network had healed. The simulator showed first blocks 15 to 32 s after healing, against a limit of 15 s. It also came
one block late for a load step.

The second version added how late each timer was served, and made a proposer that may not propose say so. A paused process then looked slow, and one seed took 17 s. The version that stayed counts only the time spent
inside the replica's own checks and writes in the last 10 to 20 s.

The remaining slow seeds had wrong clocks: each validator waited up to a slot from its *own* commit, while others had already voted nil. A validator now starts at once when a third of
stake has voted well before its slot.

Before the last two changes, 4 of 12,000 seeds broke the 15 s limit (15.0 to 18.5 s). After them none of 25,000 did. Over the 12,409 of those in which every fault ends, the first block came
2.8 s after healing at the median, 9.8 s at p99 and 13.9 s at most. With a lasting fault, such as a faulty proposer, the maximum was 21.6 s.

## Rounds without gossip

The paper's termination proof has all honest validators enter a round within one message delay, because gossip forwards the votes that moved the first one. Here a faulty
collector can give a certificate to one validator only. Rounds 0 and 1 accept that risk and need no all-to-all message. From round 2 on, validators announce the round with their
highest prevote certificate, and its timeouts start only when a quorum has announced it.

## The first block after a halt

With 24 of 48 validators down for 35 s at 3,000 payments a second, the first block came 12 to 13 s after their restart. It held 45,734 transactions, and the median validator sent 64 needless repair requests,
because the proposal had overtaken seconds of stripes. Repair now waits until the relays fall silent, and a height that is more than a slot late gets half the size budget.

After that change, with 240 validators on one busy machine and 100 of them cut off for 30 s at the same load, the first block came about 12 s after healing. The backlog took five more blocks.

## A proposer that dies in mid-block

The 5 s timeout for new data had to cover the proposer's wait for the hand-offs, and so ran past the answer deadline. The proposer now sends a heartbeat every 0.4 s while it sends no shards, and the timeout is 2 s.
That also lets exits hand off as late as their mix needs, without any validator knowing the load. It is not shorter because heartbeats wait behind onions, which at five times the design load
fill an entry's uplink for about 1.7 s. A test kills, pauses and cuts off the proposer at 20 instants each: the block is executed within 7 s of the boundary in all. With 240 modelled validators and a
death in mid-stream it is 5.7 s ([figures](block-pipeline.md)). The halved budget for late heights is gone.

Three more rules address rounds that could not succeed:

- A round whose proposer was suspected or declined no longer lengthens later timeouts, and suspicions count up to round 32, not 16. By the old rules, round 16 alone would wait 9 s for a proposer that everyone knew was dead.
- A validator that has seen nil prevotes from a third of the stake prevotes nil at once. A late proposer then declines, where it used to upload a block that could not commit (height 15 in [fault-tests.md](fault-tests.md)).
- Relays and awaited exits are those that answered at the start of the round, so a failure before then costs nothing. Height 16 of that run lost 13% of its relays at the slot boundary, which still needs a repair.

The timeout for a silent proposer now ends 0.8 s after the hand-off, not 0.8 s after the boundary, because under five times the load an entry's first heartbeat can wait a second behind its onions.
A proposer that dies unnoticed before its round therefore costs 1.15 s more than in the first table.
