# A validator that was behind could not catch up while the uplinks were busy

**Found by** a language model, in benchmark runs in which a quarter of every layer was down for a minute at the peak.

**How it showed.** With 24 validators on 5 Mbit/s uplinks, none of the six had caught up after 240 s. With 60 validators at the load of a million phones, the 15 first voted after 119 s.

**Cause.** Chunks leave at the lowest priority, and the uplinks are all busy in the same seconds of a slot. A request timed out after 2 to 6 s, but its source still sent the chunk, and the requester then dropped it as
unrequested. Little's law makes that certain: six requesters keep 12 MB in flight, and sources that can spare 3.6 MB/s need over 3 s for it. Three further rules threw work away:

- When every holder had timed out once, the chunks so far were dropped.
- After 20 s the next block was started again from a single source, with 10 s for all of it.
- After two failures, each of up to 16 blocks got a second, persistent download.

**Fix.** A timeout only directs further requests elsewhere. A late chunk counts, and a download from several sources keeps its chunks through every timeout. The 20 s, which guard against sources that agree on a false size, now replace the sources:
any honest one contradicts that size with its first chunk. A source that owes chunks is avoided until it has sent them, for at most 10 s, and then gets one request at a time. Only an object that is needed now repeats an overdue request early, or gets a persistent download.

**Measured.** `TestCatchUpUsesTheTimeThatBusyUplinksSpare` has three validators fetch 8.8 MB in all from nine sources, in simulated time.

| uplinks busy | before | after | limit (derived) |
|---|---|---|---|
| 0% | 3.9 s, 9.5 MB | 3.9 s, 9.3 MB | 1.7 s |
| 70% | 28.7 s, 29.6 MB | 17.6 s, 11.4 MB | 8.7 s |
| 90% | Not within 300 s | 30.4 s, 13.6 MB | 19.7 s |

The limit is the instant by which the idle time of all sources has carried 8.8 MB. The first idle period is mostly lost, since only chunk 0 of a block can be requested before its size is known.

With real processes (24 validators, 5 Mbit/s, six down for 50 s, a shared machine, one run each), all stake voted again 44 s after the return at 8633ec41, and 25 s after it with the first version of this fix. That run still
broke `underfull_block`, because the entries' replies are late after the failure, which is a separate bug. The load of a million phones was not run again.

**Tried.**

| step | at 90% |
|---|---|
| Repeating a later block's overdue request after 10 s | 39.2 s, 14.4 MB: a queue longer than one idle period was all sent twice |
| The same after the transport's lifetime of 20 s | 30.4 s, 13.6 MB; kept |
| One repeated request for each source at a time | No gain in this test, whose blocks have nine chunks. Kept, since it bounds the repetitions of a large block at 6 in place of 32 for each timeout |
| A timeout that follows the measured delay | Not built: slow faulty sources could raise it, and it would delay the recovery from a partition |

**Cost.** A silent source holds a later block's chunk until that block is the next one, which adds a round trip to it. No format or message changed.
