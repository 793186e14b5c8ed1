# An entry whose datagrams cost CPU time

At 6,000 phones per entry, on machines where a datagram costs about 0.1 ms of the one core, the network collapsed before any payment
([block-builders.md](block-builders.md)). An entry handled 77,000 datagrams a slot. The floor is about 30,000: a frame and an acknowledgement each way for each
phone, and 6,000 on the mesh. So the first guess, that the protocol needs fewer acknowledgements, was wrong: over half of the datagrams were feedback.

## One entry

`busy-entries.toml` cut to 3 validators, 6,000 phones and 100 payments a second for 60 s, with the entry pinned to one core of a shared machine.
One run a row. "No load" means that the validators were not ready when the run was stopped, after 135 or 180 s. Up to 13 payments a run had no outcome
when the 25 s drain ended.

| build | datagrams a slot | shards among them | p99 (s) | validators' cores | phone MB an hour |
|---|---|---|---|---|---|
| before | 87,000 | 33,700 | no load | | |
| only 1 and 2 | 89,000 | 4,400 | no load | | |
| only 3 and 5 | 84,000 | 37,600 | no load | | |
| 1 to 5 | 37,000 | 3,600 | 19.2 | 0.65 | 0.627 |
| without 1: a wait in the socket counts as a backlog | 49,000 | 11,200 | no load | | |
| without 2: delayed acknowledgements are marked, and sent once | 51,000 | 12,200 | 30.1 | 0.79 | 0.773 |
| without 3: a busy entry's phones retransmit and ping later | 65,000 | 3,800 | 42.6 | 0.94 | 1.245 |
| without 4: the spread follows the share of delayed frames | 42,000 | 3,900 | no load | | |
| without 5: the handshake response carries the spread | 37,000; 94,000 in one early slot | 3,700 | 19.5 | 0.66 | 0.636 |
| **with 6**: no shards to a busy entry if a retransmission fits | 35,000 | 2,100 | 19.3 | 0.65 | 0.625 |

The main loop: the backlog raised the phones' RTT above 0.7 s, so they took their links for 2G and sent six shards in place of one frame.
The first runs without 1 and without 2 shared their cores with other runs by mistake, and were repeated.

With 750 phones for each of three entries and the same cost, p50 / p99 were 8.10 / 13.09 s before and 8.09 / 13.07 s after, at 0.603 MB an hour in both.

## Three entries: a further loop

All 18,000 phones connect within two slots, and the entries then handle up to 90,000 datagrams a slot.

| build | event | result |
|---|---|---|
| 1 to 5 | none | Recovers by the fifth slot, to 40,000 datagrams. The run was cut short by its time limit. |
| 1 to 6 | One entry pauses for 5 s **during** the initial overload | **No recovery in 12 slots; no payment had an outcome by then** |
| 1 to 6, and no report of isolation for a slot after a wait of 0.5 s in the socket | The same pause, **after** the initial overload | Recovers from both; all confirmed, p99 29.6 s |

The last two rows differ in two ways, so they do not show that the rule helps. It did not shorten the initial overload, changed nothing with one entry, and would let a
flood hide a real isolation. It was left out.

In the collapsed run an entry sent 14,000 to 22,000 frames a slot in place of 7,000, and received up to 28,000 status requests. The likely cause, not confirmed, is that
overloaded entries report isolation on and off: each change pings every phone, and the phones then query the other entries. The first 1,500 phones also do not know
that their entry is busy until its first slot frame. Next to try: no notices from a busy entry, only the flag on its regular datagrams.

## Three entries: the loop removed

A count of each entry's datagrams by type confirmed the cause. The answers to its pings waited in its own socket, so it reported isolation and withdrew the report
twice or three times a slot. That cost it 30,000 to 40,000 notices and acknowledgements a slot, and its phones sent the other entries 20,000 to 38,000 status
requests. Both kept the sockets full. The payload needs about 30,000.

The rule that was left out above is now in, with the existing threshold of 100 ms: a measurement during which the socket had a backlog cannot start an isolation.
I had judged it by a run in which the loop did not start. A flood can hide a real isolation, but the phones then leave by their own rules, about two slots later.

| build | slots from the first packets until nearly all are answered | status requests a slot, at most |
|---|---|---|
| before | 12; not within 15 | 38,500 |
| **no isolation during a backlog** | 5; 5; 4 | 9,200 |
| also a spread that grows by the measured wait, up to threefold a slot (not kept) | 4 | 8,000 |

The machine was shared with other work, and the entries had raised priority. After the start, a pause of one entry for 5 s cost two slots a p99 of 27 to 29 s, and the
third was normal at 19.7 s. The first slots remain overloaded: 23,000 initiations, and then doubled frames until the spread has grown. The link test still blames that on the
entry, which is excluded for about four slots. With 80 entries, that would move its phones to a neighbour; this was not run.

## Memory

By a heap profile with 24,000 phones, a phone takes roughly 2.5 kB at its entry, or about 10 MB of the 468 MB at 3,750 phones.
A garbage allowance of a third of a large live heap, in place of half, showed no gain in one overloaded pair of runs (303 and 308 MB resident, with
live peaks of 173 and 199 MiB), and was left out. It was not tried with 300,000 accounts.

## Phone data

Unchanged at the design point. The 0.645 to 0.656 MB an hour of 240 validators was not reproduced with nine.
`TestLinkBudget -v` now lists the datagrams per slot by size: 4.3 on 4G, 4.4 on 3G and 10.5 on 2G.
