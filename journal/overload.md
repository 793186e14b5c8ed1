# Twice the capacity, and the backlog after a halt

## Problem

The target is that goodput stays above 90% of its peak at twice the capacity for a minute, and that the backlog drains.
`overload.toml` needs separate machines and had not been run. **At a reduced size the backlog drains, and the goodput target is missed.**

## Set-up

`overload-small.toml` at fa83b87: 24 validator processes on `slow` links (5 Mbit/s) and 9,000 phones. Packets take the same share of an uplink as with
360,000 phones at full size. A full block has 1.9 MB, or about 238,000 payments. Validators and phones each used about 1.5 cores on average.

Everything was pinned to 8 cores of a 32-core virtual machine that other work shared, also on those cores. Each run overlapped the end of the one before.
**Phone workers lagged by 2 to 4 s in each of the six full runs below**, so some packets missed their slots for lack of CPU time. The runs do not separate that loss from the product's.

It differs from the full size in two more ways. Phones merge their payments into lists, so a payment takes 8 B and not 40 B. A block has 3 builders and not 16, and half as many shards again as spare.

## Capacity

`sweeps/load-small.toml`, one run, record checked, load average 15 to 27, worker lag up to 1 s.

| payments per second | seconds | p50 (s) | p99 (s) | block (MB) |
|---|---|---|---|---|
| 1,000 | 20 | 14.0 | 23.0 | 0.4 |
| 10,000 | 30 | 16.8 | 35.8, with one slot of late packets | 1.1 |
| 15,000 | 40 | 17.6 | 24.7 | 1.4 |
| 20,000 | 60 | 19.5 | 26.2 | 1.76 |

The last step fills 93% of the budget without a growing backlog, and counts as the capacity. 40,000 is twice that, and 1.7 times the rate of full blocks.

## Overload

40,000 payments per second from 30 to 90 s. Rates are in thousands per second. The peak is the run's largest block. *Executed* counts the blocks from 42 to 102 s, and then
to 142 s, while the backlog could still fill them. *Confirmed* counts the outcomes at the phones, in windows 3 s later. Drain times are from 90 s, for that minute's payments.
Every run confirmed all 2,819,230 payments and passed the record check.

| build | order | load average | peak | executed | confirmed | 99%; all drained (s) | p99 (s) | late frames | late replies |
|---|---|---|---|---|---|---|---|---|---|
| fa83b87 | 1 | 12 to 18 | 23.9 | 23.7; 16.1 | 23.0; 13.8 | 99; 168 | 116 | 11,455 | 18,674 |
| | 2 | 16 to 25 | 24.2 | 23.0; 17.2 | 19.0; 23.0 | 79; 145 | 95 | 16,678 | 23,833 |
| | 4 | 24 to 32 | 23.6 | 22.9; 15.8 | 20.7; 18.6 | 108; 157 | 120 | 11,939 | 40,094 |
| more ranges | 3 | 16 to 28 | 23.8 | 23.7; 21.1 | 23.7; 18.0 | 78; 136 | 89 | 10,770 | 3,470 |
| | 5 | 20 to 30 | 23.8 | 21.1; 21.5 | 19.1; 22.0 | 102; 166 | 117 | 23,738 | 11,392 |
| | 6 | 22 to 33 | 24.2 | 15.5; 16.8 | 10.0; 24.3 | 108; 166 | 123 | 24,543 | 43,598 |

In run 1 the commit moved from 9.5 s after the boundary to 11.5, 13.4 and 16.9 s. Two rounds failed, and the phones got almost no outcome for two slots.

**The probable cause**, by calculation: the budget gives relaying 5.2 s, whatever else an uplink carries. A mix here also spends about 3 s on packets and replies, an exit up to 0.9 s on its
hand-off, and a builder 1.7 s on sending its range to the relays. That is more than a slot, so lateness accumulates over consecutive full blocks. The budget does not adapt, because no block reaches 2 MiB.
At full size a builder needs about 0.3 s and the budget does adapt, so this result does not predict that one.

## Options

All three were reverted. In the table's order, they are commits bb5aa9e, bbd9ffd and 8d89887.

| change | result |
|---|---|
| More ranges: one per 256 KiB of the budget in place of 480 KiB, so 7 builders | The last three rows above. Two runs executed 89 and 90% of the peak after the minute, against 67 to 71%. The third was the worst of all, with twice the late frames of run 1. No gain is shown; it needs a machine without other load. |
| The budget also adapts after blocks with 2 s of upload | Worse: 128,000 to 181,000 payments a block, and two rounds still failed. One run, stopped at about 175 s, load average up to 34. |
| That, and the quorum's deadline earlier by twice the hand-off delay, for the replies | Worse: 122,000 to 147,000 a block, and three rounds failed. One run, stopped at about 145 s, load average up to 25. |

**Wrong guesses.** I expected smaller blocks to be on time. But a smaller budget also has fewer ranges, so each builder sends as much as before, and the second variant shrank the budget to its minimum.

The first scenario had `sender_zipf = 0.25`. Its busiest phones drained only 46 payments a slot each, so two runs ended with 39 and 726 payments open after 200 s of draining, and failed the check with `no_outcome`.
That measured one phone's packet and not the network, so the runs above have 0.1. The scenario [has 0.25 again](weakened-tests.md). Those runs also met a load average of 60 and a worker lag of up to 13 s.

## Backlog after a halt

`halt-backlog.toml` unchanged at fa83b87: 9 validators, 3,000 phones, no quorum for 120 s. Three runs at once, beside the first runs above, with a load average of 10 to 63.
Each confirmed all 104,318 payments, and passed the record check and `bench invariants`.

| overdue payments | first block after healing (s) | backlog cleared after healing (s) |
|---|---|---|
| 19,795; 19,792; 19,789 | 4.2; 4.4; 4.5 | 33; 33; 33 |

Too many phones are the subject of [admission.md](admission.md).
