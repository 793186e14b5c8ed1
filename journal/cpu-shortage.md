# Recovering from a shortage of CPU

## Reproduction

Real processes on a shared, loaded machine: 12 validators, 8,000 phones, 300 payments a second. Each validator has its own CPU quota of
0.175 cores, which is 0.03 for 50 s. The phones have no limit. With 4,000 phones and one quota for everything, the p99 was normal one slot
after the shortage, so the loop needs entries that are nearly saturated without it.

## Loops

1. Handshakes took the entry's core, and their responses and the retransmitted frames shared a queue with the acknowledgements. Late
   acknowledgements made more phones start four handshakes each. An entry now serves no request and repeats no frame while that queue is
   100 ms old. Requests get half a core by measured time; the old limit of 2,000 a second was half of a fast core and all of a slow one.
2. A validator with a certificate downloaded the block after 3.6 s, even while its shards kept arriving. It now waits up to ten upload times more.
   By itself: one request became none in `TestValidatorDoesNotDownloadABlockWhoseShardsKeepArriving`.
3. Validators repeated messages to slow peers ([many-validators.md](many-validators.md)). Every run below has most of those bounds.

## Measured

The shortage ends between 65 and 80 s. The p99, in seconds, is by the time at which payments were offered; without a shortage it is 14.4 to 15.0.

| build | 90 s | 100 s | 110 s | 120 s | 130 s | 140 s | `egress_expired` | `handshake_stale` | entry changes |
|---|---|---|---|---|---|---|---|---|---|
| before | 25.9 | 19.7 | 18.7 | 18.3 | 16.5 | 15.8 | 234,841 | 106,908 | 14,321 |
| before | 34.8 | 25.4 | 17.9 | 25.2 | 23.1 | 15.7 | 203,292 | 120,545 | 6,507 |
| 1 | 40.5 | 24.8 | 17.2 | 16.9 | 16.6 | 15.9 | 56,678 | 210,728 | 15,106 |
| 1, 2 and bounded failover pings | 24.8 | 20.5 | 17.1 | 16.6 | 16.6 | 16.2 | 42,046 | 145,147 | 12,065 |

One run a row, so only the expired datagrams differ by more than the noise. More requests go stale, since they now wait in place of the acknowledgements.

## What is left

Six slots after the shortage the p99 is still 1 to 2 s above normal. One entry then had 4,000 to 5,300 phones in place of 2,000. Two rules are the
likely cause, which was not confirmed: an entry that stalled twice excludes itself for 30 s or more, and a phone avoids an entry whose headers
lagged for 60 slots. Both protect against real faults, and neither was changed.
