# Block dissemination: stream while the mix drains, and spend the uplink carefully

This entry describes format 1. [block-pipeline.md](block-pipeline.md) replaced streaming.

## Problem and roofline

A peak block is 2.6 MB. The proposer uploads it once in coded form, and each relay uploads as much again. At 20 Mbit/s, 1.5 copies take 1.6 s. If that starts at the last
hand-off (2.45 s after the slot boundary), the commit cannot come before about 4.5 s. With no upload at all, the floor is seven one-way trips of 60 ms: hand-off, shard to the relay,
shard to all, and two for each vote. That is 2.87 s.

## Method

**Simulated**: `go test ./internal/replica -run '^$' -bench PeakBlock -benchtime 1x`. 240 validators, 20 Mbit/s for shards, 50 to 70 ms links. There is no loss or mix traffic, and computation takes no time.
Figures are the median validator's commit.

**Processes**: `mixledger bench` with 240 validators on emulated home links, 8,000 phones and 3,000 payments a second for 60 s, on one shared 32-core machine. Load averages
were 24 to 154, partly from other work. Each variant ran once, so only large differences mean anything. Figures are the range over five full blocks.

## The designs

| Design | Simulated | Shard messages | Processes | Validator CPU |
|---|---|---|---|---|
| **Proposer codes; three hand-offs** | 3.00 s | 233,000 | 4.41 to 4.62 s | 8.0 cores |
| Proposer codes; one hand-off | 4.38 s | 221,000 | 6.59 to 6.74 s | 7.1 cores |
| Exits code, proposer sends roots; three hand-offs | 3.55 s | 1,393,000 | 6.62 to 7.64 s | 11.9 cores |
| Exits code; one hand-off | 4.53 s | 851,000 | | |

Streaming gains 1.4 s in simulation, and 2.2 s on one machine, where it also spreads the signature checks.

Exit-coded batches (`exit_batches`) looked attractive because they take the block off the proposer's uplink. But with equal links that uplink was never the only limit: every relay uploads as much
in either design. And 240 small batches code badly. Each shard pays for a header and a Merkle path, a batch on 24 relays needs all its spare shards, and signatures are checked in small batches
(2.3 to 2.6 s of waiting per block against 1.0 to 1.3 s). The proposer still needs every transaction, since the header holds the state root. The design also shows every validator which transactions shared
an exit. It was removed; commit 8338c1c has it, and so does the commit before "Hand off once and remove exit batches".

Other hand-off times did not help. Against 3.00 s for 0.8, 1.4 and 2.45 s, the times 0.65, 1.3, 2.45 gave 3.02 s, and four hand-offs gave 2.99 s. More hand-offs also tell the proposer more about arrival times.

## Each change alone

| Change | Before | After | Measured by |
|---|---|---|---|
| Send 1.2 times the required shards, not 1.5, dealing them to relays in turn | 3.37 s | 3.14 s | simulation |
| Hand-offs at the priority of votes, together with parts of one stripe | 3.16 s | 3.00 s | simulation; it does not charge votes to the uplink, so this flatters the change |
| Send the last hand-off twice | proposer stops waiting at 2.68 to 2.69 s in six of eight blocks, 2.54 s in two | 2.56 to 2.58 s in all eight | 240 processes, 300 payments a second |

The second change came from a run on 240 machines, where 10 of the 80 last hand-offs of a block were late: they had queued behind the shards that their own exit was relaying.
The third follows from loss. 80 hand-offs of three datagrams at 0.5% lose one in most slots, and the proposal then waits for a retransmission.

Fewer spare shards have a cost. If more than a sixth of the relays withhold, the block needs a repair. A validator that has needed one sends all shards for the next 60 blocks, so that is paid once.

## Repair

Less than a third of stake can be 94 of 240 relays. Then nobody but the proposer can restore a stripe. A validator that has restored one holds enough shards for any other, so repairs can spread
between validators with no re-encoding. Simulated commit with 94 withholding relays, when proposers still sent every shard:

| Peers asked per attempt | Validators that ask the proposer per attempt | Commit |
|---|---|---|
| 1, with a timer that any progress resets | 8 | 9.3 s |
| 1 | 2 | 10.3 s |
| 3 | 8 | 6.9 s |
| **3** | **2** | **6.6 s** |
| 5 | 1 | 6.1 s, with 4% more shards sent |

The first guess was that the proposer's uplink limited this, but asking it less often gained little. The number of peers asked matters more. With fewer spare shards, the first such block takes 7.7 s.

## A leak found on the way

The pool returned transactions in order of arrival, so a hand-off told the proposer when each one had reached its exit, to much better than the three hand-off times. The streamed block likewise showed
every validator which transactions had shared a hand-off. Both are now sorted by their bytes.

## What is left

On one machine the limit is CPU: the median validator waits about 1 s for signature checks and 0.35 s for execution, because 240 of them do the same work at once on 32 cores.
