# Pacing the uplink

All figures are from `internal/mesh/meshload` with 240 processes on `home` links (see transport-wakeups.md), one slot per run.

## Scheduler on and off

A relay sends 239 copies of each shard at once. Two shards are 0.8 s of a 20 Mbit/s uplink, whose queue holds 0.25 s.

| | shards delivered | onion p50 / p99 |
|---|---|---|
| on | 98.5% (the rest is link loss) | 75 / 121 ms |
| off | 44.9% | 75 / 174 ms |

Few onions overlap with shards in this load, so it understates the effect on mixing. In a simulated test with 200 onions
during 2 s of bulk traffic, each arrives within 85 ms of its departure time, of which the links take up to 70 ms.

## A token bucket fails when the process is short of CPU

The first pacer was a token bucket with a burst of 8 ms, chosen so that an onion never waits longer in the link. On an idle
machine it was exact. In the first full run on one machine, the last stripe was decoded at 4.15 s (median), 1.7 s after the
last hand-off, and 94% of retransmissions were duplicates.

The first guess was the retransmission timeout. Changing it cut retransmissions by 70% and left shard p99 at 4.3 s (from 4.5). The
second guess was thread priority. Lowering the priority of the CPU-bound threads did not help either (4.5 s). Seconds of
delay were far more than 7.5 processes per core explain. The cause was the bucket: a process that ticks every 100 ms and may
send 8 ms per tick uses 8% of its uplink.

The pacer now models the link's queue, and keeps it filled to 8 ms plus the recent lateness of its own ticks (a maximum with a
half-life of 150 ms), up to 200 ms in all. A punctual process behaves as before. A late one makes its onions wait in the link about as long again as
its ticks are late, and the lateness histogram includes that wait.

`-busy 50` adds about 0.3 core-seconds of hashing per process and slot, in place of block checks. `GOMAXPROCS=2`. The first
figure is with the garbage collector off, the one in brackets from a second run with it on.

| | onion p99, ms | shard p99, ms | hand-off p99, ms |
|---|---|---|---|
| no hashing | (121) | (916) | (310) |
| token bucket, 2 hashing workers | 882 (1,055) | 3,757 (3,968) | 3,502 (3,670) |
| **queue model**, 2 workers | 445 (463) | 1,227 (1,477) | 975 (1,156) |
| queue model, 1 worker, so that a P is free | 356 | 1,008 | 535 |
| the same, worker on a locked thread at nice 10 | 270 | 935 | 405 |

The last two rows are choices for the code that checks blocks: leave one P free, and run at a lower priority. They help only
once the pacer no longer limits throughput.

## The office API

API responses used to bypass the scheduler, so a chain export filled the link's queue ahead of mix packets. A TCP connection now
takes grants of 3 ms of the uplink, after all datagrams. One grant per 4 ms tick caps a connection at 71% of the link; a whole tick
would double what a mix packet can wait. A connection that gets no grant for 250 ms proceeds with one, so that a submission is still
answered under load. This is checked on a simulated clock only.
