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

## The slow recovery

I had blamed the imbalance of the entries' phones. It was not the only cause: a run with balanced entries was still 0.7 s high after nine slots. The phones' leads stayed long.

4. Each phone took the entry's overload for bursts of radio loss, and extended its lead for an hour or more. Loss now counts only between two consecutive blocks.
5. The entry's spread grows by 40% a slot and shrank by 2%. It now shrinks by 20% in a slot in which no frame waited. The three entries of `busy-entries.toml` did not
   oscillate with that: the p99 was 19.0 to 20.2 s in each of 13 slots.

The same set-up, with a quota period of 50 ms and the shortage from 20 to 70 s. One run a row, beside other work.

| build | 100 s | 110 s | 120 s | 130 s | 140 s | 160 s | median lead on 3G (s) |
|---|---|---|---|---|---|---|---|
| no shortage | 14.6 | 14.5 | 14.5 | 14.6 | 14.4 | 14.4 | 0.86 |
| before | 16.7 | 16.5 | 16.0 | 16.0 | 15.7 | 15.8 | 1.31 |
| before | 16.7 | 24.4 | 22.5 | 17.8 | 17.3 | 16.6 | 1.34 |
| before | 17.0 | 16.8 | 16.5 | 15.2 | 15.2 | 15.1 | 1.17 |
| before | 18.2 | 17.2 | 17.0 | 16.4 | 15.6 | 15.1 | 1.31 |
| 4 | 17.8 | 17.1 | 16.5 | 16.1 | 15.4 | 15.1 | 1.07 |
| 4, and a spread that always shrinks by 25% | 17.5 | 17.1 | 15.9 | 14.7 | 14.8 | 14.5 | 0.84 |
| **4 and 5** | 17.1 | 15.5 | 15.4 | 15.3 | 15.1 | 14.9 | 0.90 |

## What is left

Six slots after the shortage the p99 is still up to 0.8 s above normal. The drain time, which delays the hand-off, had risen by 0.3 s and falls by about 30 ms a slot.
Some phones also avoid their entry for 60 slots, so one entry can keep half as many phones again. Both protect against real faults, and neither was changed.

## The design point on a contended host

f4269c2 and b335f7d ran `payout-deadline.toml` alternately on one 32-core AMD EPYC VM with 128 GiB and AVX2, with no warm-up. The host withheld CPU time in every run, so the figures do not replace those of c7ba445. The columns are in the order of the runs.

| | f4269c2 | b335f7d | f4269c2 | b335f7d | f4269c2 | b335f7d |
|---|---|---|---|---|---|---|
| record check | passed | `no_outcome` | passed | `no_outcome` | passed | `no_outcome` |
| payments with no outcome, of 433,050 | 0 | 224,342 | 0 | 232,269 | 0 | 217,105 |
| p50 (s) | 331.5 | infinite | 12.56 | infinite | 12.84 | infinite |
| p99 (s) | 429.8 | infinite | 17.77 | infinite | 18.19 | infinite |
| p99.9 (s) | 444.7 | infinite | 24.59 | infinite | 25.45 | infinite |
| wall time (s) | 583 | 650 | 249 | 639 | 250 | 634 |
| time that the virtual CPUs waited for the host (s) | 6,157 | 4,164 | 2,185 | 2,548 | 2,189 | 2,567 |
| all validators (cores) | 16.7 | 19.3 | 15.1 | 19.9 | 15.0 | 20.4 |
| the largest validator (MB) | 154 | 178 | 138 | 183 | 136 | 189 |
| all phones (cores) | 6.7 | 8.1 | 3.8 | 9.3 | 3.7 | 9.4 |
| all phones (GB) | 71.3 | 93.9 | 6.3 | 84.0 | 6.2 | 82.6 |
| longest lag of a phone worker (s) | 77.8 | 61.5 | 0.2 | 32.5 | 0.2 | 34.7 |
| late frames | 1,740,828 | 2,282,211 | 658 | 2,552,071 | 947 | 2,436,333 |
| phone data (MB per online hour) | 2.88 | 2.84 | 0.617 | 3.65 | 0.617 | 3.80 |
| the proposer's lateness rank (blocks) | 0.41 (4) | 0.35 (8) | 0.59 (14) | 0.47 (5) | 0.60 (14) | 0.41 (4) |

No run had another violation. In the first two runs of b335f7d, 232 and 235 validators had not caught up at the end.

Both commits can enter an overload that outlasts the load, in which the phone workers' memory grows more than tenfold and phone data about fivefold. f4269c2 entered it once and confirmed every payment in the end. b335f7d entered it every time and did not. That suggests a regression, but these runs cannot tell a higher CPU cost from a stronger feedback loop. No profile was taken.

### The loop in the phone workers

`payout-deadline.toml` with the AVX2 kernels under `taskset -c 0-19` reproduced the overload, and a worker was profiled every 10 s.

- Handshakes went from almost nothing to half of the worker's CPU time, which tripled.
- 3,709 of its 4,136 goroutines were in a timer, and 2,840 waited for a mutex, nearly all for the emulated uplink's, while they held their phone's.
- The count of replies stopped, although blocks continued.

One goroutine receives for a worker's 4,000 phones, and needs a phone's mutex for each datagram. Behind that many timers it delivered almost nothing. So every
entry seemed silent, and every phone sent more handshakes. The phones of one `client.Network` now take turns: one timer or handshake response for each thread, admitted before
the phone's mutex. The wait counts as a pause of the process, and not as the entry's silence. Nothing is shared but that queue, and a process with one phone does not wait.

Alternating runs on one 32-core machine, with this change alone:

| | before | after |
|---|---|---|
| 20 cores: payments final at about 116 s, of some 240,000 | **64,978**; 190,155; **88,089** | 190,203; 198,447; 192,087 |
| 20 cores: late frames by then | 95,296; 493; 54,933 | 1,634; 386; 349 |
| 32 cores, but 10 from 44 to 74 s: payments final at about 185 s, of 433,050 | **40,526** | 429,871; 430,196 |

Other work shared the machine during the first pair. Only two runs, both with the change, were followed to the record check, and both passed. On 20 cores the p99 was 17.8 s.
After the second shortage, the p99 was 17.5 s for payments offered from 70 to 80 s, and at most 15.8 s in every later slot. After the first, the backlog took four slots to clear.
Without the change it cleared only after the load had ended.

Wrong guess: that the latest fixes of the phone's failover had caused a regression. f4269c2 shows the same symptoms, less often. Why this version entered the loop sooner was not
bisected; its phones use a third more CPU time. Real phones have a core each, so this loop is the load generator's. It may also have inflated earlier runs in which workers
lagged, such as [the overload](overload.md). They were not repeated.
