# A bound on the sum of a packet's delays

## Problem

The hand-off was 1.15 s after the boundary, although the three delays have a mean of 0.225 s and the two links take 0.12 s. Every payment waited for the longest 0.01% of the sums, since
a packet that misses the hand-off loses a slot.

## Options

| option | result |
|---|---|
| Hand off at 0.85 s, with the same delays | About 0.5% of the packets lose a slot (derived). The p99 gains 0.2 s, and the p99.9 goes above 20 s. |
| A shorter mean delay | It changes the mixing of every packet. |
| A bound on each delay | The sum can still be three bounds, and a departure then excludes the earlier arrivals. |
| **A bound on the sum: draw all three again above eight means** | It affects 1.4% of the draws. Hand-off at 0.9 s, which leaves 0.3 s for the links and a retransmission. |
| The same at 6.3 means | It affects 5%, and would gain only 0.08 s more, since retransmissions then set the tail (derived). |

## Privacy

All packets of a batch start together. Under the bound, the density of a packet's first two delays is the former one times the chance that the third fits, which depends only on their sum. That sum is the time of
departure from the middle, which an observer sees anyway. So every matching of a middle's inputs to its outputs keeps its relative likelihood. This fails where packets start at different times, so loops and the Poisson schedule keep independent delays.

`mixledger audit --only slotted/healthy`, phones left after 1,000 payments:

| adversary | before | after |
|---|---|---|
| With the ledger | 58,615 | 58,601 |
| Every proposer | 47,470 | 48,513 |
| 10% of the mixes | 733 | 732 |
| 30% of the mixes | 732 | 731 |

The entry's attacks take the same number of payments. The differences are those of other random draws.

## Gain

`small.toml` with 80 s of load. Commits 9a2eecca and 8d8f6901 ran side by side on a busy machine, three times, and every record passed.

| | before | after |
|---|---|---|
| The commit, from the boundary (s) | 1.98, 1.98, 2.07 | 1.69, 1.75, 1.80 |
| p50 (s) | 8.28, 8.47, 8.60 | 8.04, 8.14, 8.23 |
| p99 (s) | 13.33, 15.28, 18.40 | 13.03, 13.25, 13.84 |
| Packets that ended their delays after the hand-off | 10, 12, 10 | 2, 2, 3 |

In the second and third pair, stalls of the machine made 0.4 to 2% of the frames late, which sets those p99s. The gain is the 0.25 s of the first row.

## Tests

Five tests named an instant relative to the former hand-off, and now name the same distance from the parameter: a faulty builder's lane, an exit that is always slow, the exits' drain time, an exit's lossy downlink, and the wait for old
blocks. The test of a proposer's saved lock sets 1.15 s, on which its order of messages depends. The two tests of the drain time expect its new margin of three mean delays.
