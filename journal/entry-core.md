# An entry's CPU time and its worst slots

## Problem

At 12,500 phones an entry spent 75 µs on a phone and slot, of which the kernel needs 12. A profile had 22% in the garbage collector, 17% in the scheduler, 15% in the phone link and 15% in the mix.

## Method

    go test ./internal/transport/phonelink -run '^$' -bench EntrySlot -cpu 2 -benchtime 3x

It runs the phone link and the egress scheduler on a real socket, with 12,500 frames in each direction, each burst over 2 s. The figure is the process's CPU time less that of the phones' thread.
It has no mix and no validator link. The rows are three runs on a quiet machine with AVX2, and all have the [unacknowledged slot frame](link-trims.md), which removed a quarter of the datagrams before.

| after | µs a phone and slot | B a session |
|---|---|---|
| a8093342 | 47, 50, 40 | 1,056 |
| Deadlines that move later stay in the heap; the egress queue reuses its storage; shard buffers only for phones that send shards (da34ccd6) | 42, 45, 36 | 722 |
| A busy socket is read once per tick (97227480), and the acknowledgement keys | 25, 30, 24 | 786 |

Expired handshakes were freed only by a later handshake, so an entry kept about 500 B more for each phone. The timer now frees them.

## Waking

The largest cost was in no function. Frames arrive 160 µs apart, so the reader woke for each, which costs more than the work. Sleeping in the reader is not enough:
the runtime's poller wakes a thread for every arrival at a socket that it watches. The socket is now outside that poller, behind a one-shot epoll instance, and from four datagrams in a tick on it is read at the next tick.
That adds up to 4 ms to a busy hop. Acknowledgements and mix packets leave on ticks anyway. The link emulator has always polled, so no scenario with emulated links shows this gain or that cost.

A whole entry under the emulator, in a network of three validators with 12,500 phones, had profiles of 820, 630 and 710 ms in three slots without these changes, and 590, 720 and 620 ms with them. That is
no measurable gain. These are sampled times, about 17 µs a phone, and sampling misses work that is aligned with a tick. Those runs lost 8 to 9% of their slots to late hand-offs and missing replies in both builds, and
left 6 to 14 payments unconfirmed after a drain of 40 s, which failed their check. So they count for nothing else.

The remaining 25 µs hold the kernel's work on three datagrams, and the collector's on about 900 B a phone. On separate machines an entry at this load uses 22% of its core, blocks included, and 77% of its uplink.
So sealing into the egress buffer and pooling frames, which would save a few µs more, were not built.

## Handshakes

I expected the RSA check to dominate. It is 50 of 360 µs on a loaded machine; the four X25519 operations are 240, since the kernels take as long for one as for eight.

| option | result |
|---|---|
| Two operations of one handshake in one pass | Not built. It halves them at best, and triples the cost of a forged initiation without kernels. |
| Our own Noise code, in stages | Not built: a second implementation of the handshake. |
| **Eight handshakes as coroutines, which pause at each key agreement** | With AVX2 261, 234 and 241 µs become 186, 167 and 161. With IFMA, on a loaded machine, 319 became 109 in the best runs. |

The fixed limit of 2,000 a second then bound, and is now 4,000. The roofline for 12,500 phones is 2.2 s of the uplink. With AVX2 and half of the core they take about 2 s after the burst, and a phone without a session
tries a backup after 3 s. So a cold start of a million phones still moved 14% of them to a backup and back. That is left: a longer wait would slow every start whose entry is dead.

## Retransmissions in a late slot

With a million phones, one slot after a step of the load, frames took 2.5 s longer than their bytes need. A late frame is acknowledged, the phones' hosts lagged by up to 0.9 s, and the entry's timeout is the RTT and 0.1 s.
`TestLateAcknowledgementsDoNotMultiplyASlotsFrames` plays that: 25,250 retransmissions for 12,500 frames. The rule for a backlog did not apply, because the mix paces its frames and so keeps the send queue short.

| option | result |
|---|---|
| No retransmission until all first frames have left | Not built. The 2% that are really lost would wait 1.3 s on average. |
| **500 a second after a burst of 128, until 1 s after the last slot frame** | Under 2,500 in that test, and every lost frame is repeated. Not yet run on separate machines. |

## The benchmark's phones

| change | result |
|---|---|
| Connections share verified headers, which were a fifth of a phone's 26 kB of live heap | 110 to 96 kB resident |
| The timer's goroutine grows its stack once, while it is empty; copying it took 7% of the time | 0.62 to 0.60 ms a slot, with the row above |

Both are medians of three runs with 12,500 phones. The two passes of X25519 are 30% of a phone's time. Batching them across phones would save most of that, and was not built: only a benchmark has many phones in a process.
