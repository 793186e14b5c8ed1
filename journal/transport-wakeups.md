# Wake-ups in the transport and the link emulator

## Problem

240 validator processes must fit 16 cores, of which the transport and emulator were allowed 4. `meshload`, a tool that has since been removed, runs
only those layers in 240 processes, with a peak slot's traffic on `home` links: per slot 240,000 onions with their
acknowledgements, 229,440 shards of three datagrams, 240 hand-offs and 57,360 heartbeats, about 1.2 million datagrams. With
warm caches and no sockets, both ends of an onion cost 4.4 µs and of a shard 9.7 µs (`BenchmarkMessage`), which is 0.33 cores.

The first version already had a 2 ms timer grid, `sendmmsg`/`recvmmsg` and polled sockets. It took **11.45 cores**, with
172,000 context switches a second.

All figures are from one 32-core VM that other jobs shared, with `GOMAXPROCS=2`. Unless stated, each is one run of one slot.
Runs of the final design gave 3.96, 4.07, 4.31 and 4.48 cores, so a difference under 0.5 cores means little.

## What one wake-up costs

240 processes that wake every 4 ms and do nothing:

| way of sleeping | µs per wake-up, 1 P | 2 P | context switches, 2 P |
|---|---|---|---|
| `time.Timer` | 114 | 169 | 3.7 |
| `time.Timer`, all processes on one grid | 113 | 148 | 3.7 |
| `nanosleep` as a regular system call | 180 | 204 | 4.4 |
| `nanosleep` as a raw system call | 65 | 78 | 1.7 |
| `timerfd` in the runtime's poller | 49 | 53 | 1.0 |
| **`timerfd`, all processes on one grid** | **36** | **36** | **1.0** |

The wrong guess was that a Go timer costs 20 to 40 µs. The extra switches fit how the runtime works: its poller sleeps in
whole milliseconds and then again for the rest, the monitor thread wakes for the same deadline, and readying the goroutine
wakes a second worker. A descriptor event does none of these.

## Each change alone

Each row changes one thing from the chosen design.

| variant | cores | context switches/s | onion p50, ms |
|---|---|---|---|
| **chosen:** `timerfd`, one goroutine, 4 ms tick, raw system calls | 4.31 | 33,000 | 75 |
| `time.Timer` | 6.73 | 111,000 | 78 |
| regular system calls | 5.30 | 83,000 | 82 |
| a goroutine each for scheduler, uplink and downlink | 4.97 | 53,000 | 75 |
| 2 ms tick | 4.63 (5.25 in an earlier run) | 53,000 | 72 |
| 8 ms tick | 3.60 (3.52) | 21,000 | 84 |
| no segmentation offload | 3.90 | 33,000 | 75 |

- **Tick.** 8 ms saves about 0.7 cores but adds 9 ms to each hop, and a payment crosses about a dozen in sequence. 4 ms was chosen.
- **Segmentation offload** was expected to more than halve the cost of shards, and showed no gain. A 20 Mbit/s link releases
  only six datagrams per tick. It is kept for gigabit links, where it has not been measured.
- **One goroutine** has a price: a slow receive callback delays departures. That applies only under the emulator, since a plain
  socket has its own goroutine.

## Polling in place of waking

A socket in the runtime's poller wakes a thread for each datagram, even if no goroutine waits for it. The emulator does not
need that: it holds every arrival for the link's delay anyway. So its sockets are outside the poller, are read once per
tick or per link delay, and the link model starts from the kernel's arrival timestamp. There is no emulator that wakes on
arrival, so this change was not measured alone.

With 15,000 phone sockets in one process: 373 B of heap and 48 µs to open each, 0.002 cores when idle, and 50 µs per round trip,
the echo server included. On `4g` with 1,100 B the mean round trip was 109.0 ms against 103.9 ms by the profile, and 2.03% were lost
against 1.99%. Timers round up, so the emulator errs on the slow side, by about half a tick per link.

## What is left

The goal of 4 cores is met in one run of four. The profile is flat: `sendmmsg` 22%, the Go scheduler and `epoll` 21%, the
mesh's receive path 18%, reading sockets 11%, the egress scheduler with encryption 11%. The mesh's own code costs about
three times its warm benchmark, probably because each tick starts with cold caches.
