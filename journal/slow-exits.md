# How long the proposer waits for a minority of exits

## Problem

The proposer waited up to 1.5 s and a grace period for an exit that announced a slow mix or was still sending. One faulty exit could claim that in every slot.
The test written for this also found a loss: an honest exit that was always more than 1.85 s behind the others missed every block, because it offered its transactions just as late at the next height.

A faulty exit has real traffic and can withhold it, so it cannot be distinguished from a slow one. Whatever the proposer grants the one, it grants the other.

## Options

| Option | Result |
|---|---|
| Wait 0.35 s beyond the median exit, and tell slower exits when to hand off what they hold | Chosen |
| Only shorten the wait | Not built. More honest exits would miss every block |
| A credit for each exit | Not built. A validator proposes once in 240 slots, so the credit would have to be on the chain, and a slow honest exit would use it up too |
| Wait longer the more exits are late | Not built. It is the best rule for honest exits, but 26 faulty ones would get nearly the whole wait |
| Ask the stragglers once the others have started | Not built. A round trip within the grace period fails on just the slow links |

The drain time is a moving average and known before the round, so it moved into `Capacity`, and the `HandoffDelay` message is gone. Heartbeats return the limit before the earliest hand-off.
An exit that has not announced counts as the slowest, because under overload an early heartbeat would otherwise make every exit hand off too soon.

A sender that trickles fragments held back the whole stream until half had finished, and then 1.85 s more. The lag is now measured at each account: from when half of the exits passed it.

## Results

`go test ./internal/consensus/replica -run '^$' -bench PeakBlock -benchtime 1x`: 240 simulated validators, 80 exits, 30,000 payments, one run per cell on a loaded machine. Times are the median exit's execution, from the hand-off offset.

| Case | Before | After |
|---|---|---|
| no fault | 0.88 s | 0.89 s |
| 150,000 payments | 3.34 s | 3.21 s |
| 15% slow links | 0.96 s | 0.98 s |
| 20 exits die in the round | 1.04 s | 1.04 s |
| 1 exit announces a delay and sends nothing | 2.66 s | 1.53 s |
| 26 exits do | 2.51 s | 1.40 s |
| 1 exit trickles | 3.05 s | 1.54 s |
| 26 exits do | 2.83 s | 1.34 s |
| 12 honest exits drain 1 s late | 1.88 s | 1.21 s |

Each case has the same number of payments in its block before and after. In the last one they had all reached the exits before the slot.

## What it costs

A payment that reaches an exit more than 0.35 s after the median exit's drain time now waits one block, where up to 1.5 s it used to delay everyone. If that is more than 1% of payments, the p99 gets worse.
The spread of drain times on separate machines was not measured. On one machine, `uneven-links.toml` with a 60 s peak had a p99 of 19.69, 18.37 and 18.29 s before and 18.44, 18.36 and 18.41 s after, in alternating runs that also include the replica's split. `maxStragglerDelay` sets the balance.

An exit with a much larger hand-off than the median one, such as an office's, is cut off 0.7 s behind it, and sends the rest at the next heights.
