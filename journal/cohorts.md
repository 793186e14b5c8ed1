# Cohorts

## Problem

With 12,500 phones on an entry, `entry-load.toml` had a p99 of 34.9 s. All packets left at one instant, and each of the three reply hops
waited for the whole of the one before, while the other uplinks idled. Smaller packets alone did not end that: with them, the hand-off was at
2.3 s, the middles released at 4.7 s, the entries at 6.8 s, and the last frame left at 10 s or later.

## Roofline

One mix with 13,100 packets a slot, probes included, a 241 B body, a 320 B reply and 2.375 MB/s. The times are derived.

| stage | bytes a packet | uplink time | measured on `entry-load.toml` |
|---|---|---|---|
| The entry forwards, and acknowledges the phone | 330 to 385, and 55 | 2.1 to 2.4 s | within the 2.55 s before the boundary; the drain time is 0.89 s, as with 750 phones |
| An exit, then a middle, returns the replies | 324, and 16 to 50 | 1.9 to 2.1 s each | 2.0 s for both together |
| The entry sends the frames | 483 | 2.65 s | 2.8 s |

Without cohorts these add up. With them, only the longest counts, so the p99 is about the commit, plus 2.8 s of frames, plus 11 s of waiting, lead and radio.

## Results

Two mixes a layer and 12,500 phones an entry, which is half of `entry-load.toml`, on eight cores of a busy machine. One run a row, and every record passed.

| body; reply (B) | cohorts | p50; p99 (s) |
|---|---|---|
| 241; 320 | 1 | 15.6; 27.2 |
| 401; 496, with the hand-off at 1.15 s | 16 | 11.7; 16.8. In another run 5% of the frames were late, while the phones' process lagged by 0.45 s: 12.5; 23.7. |
| 241; 368, with the hand-off at 1.15 s | 16 | 11.1; 16.0 |

The whole of `entry-load.toml` at commit 4b4a346e, three times side by side on ten cores each of a quiet machine, had a **p99 of 15.93, 15.83 and 15.75 s**, a p50 of 10.7 s
and a p99.9 of 23.1 to 23.5 s. Every record passed. The entries dropped 0.4 to 0.6% of the frames as late, ten times the limit for privacy, while a process of the phones lagged by 0.8 to 1 s.
That lag is the likely cause, but I did not isolate it. Five runs of earlier commits on eight cores of the busy machine had lags of 0.7 to 1.6 s, 3% or more late frames, and a p99 of 23 to 83 s.

On separate machines, 20 mixes a layer with the same load on each and 10,000 payments a second had a p99 of 17.9 s. A first run of `million.toml`, before the last two changes below, had 20.5 s:
17.6 to 18.3 s in 11 of its 14 full slots, and 21.7 s in three whose frames ran into the next slot.

| later change, alone | gain |
|---|---|
| Frames at 93% of the uplink, not 88% | 0.16 s of the 3.0 s of frames (derived) |
| Parity only for the first four cohorts | A reply costs a middle 368 B in place of 461 B, and an exit 374 B in place of 466 B. |
| The entry's delays on a grid of 33 ms | A phone's slot costs the entry 1,119 B in place of 1,157 B. |

The last two were measured in one pair of runs with a million phones' rate on each link: 8 mixes a layer, 1,250 phones an entry and 16 cohorts. They affect different traffic classes.

## Decisions

**The label names a node of a binary tree.** The prototype hid the cohort in the low bits of the delays, and took the count from the environment. An index alone would mean
another time and batch at a mix that is one block ahead. A node fixes its own boundary, so the replay window and the rule after a restart need no parameter. A bundle names
the leaves that it completes, so hops that began a slot with different counts still return every reply.

**Both layers authenticate it.** If the entry assigned cohorts, packets would be a byte shorter, but an entry could move one phone between cohorts and so signal to every exit.

**No grace after a change.** My first version accepted the former count for one more slot, so that nobody would lose one. But the few phones that had missed the block, or the one
from which its entry withheld it, would then have been a cohort of their own. Frames reach a cohort about 3 s before it sends, so the strict rule normally costs nothing: a test changes the
count from 1 to 16, 2 and 1 without a lost packet. An activation slot in the roster would also have worked, for a new field in every roster.

**Each cohort has the whole batch logic.** The prototype released an early cohort only when all bundles were there, and left the rest to the last cohort's timeout. One exit that withholds
its bundles would then have serialized the hops again, for about 2 s a slot. One debt for all cohorts would charge a mix that is 0.4 s late sixteen times. Independent batches wait
in parallel, so the bound of half a second still holds, and a test shows it.

**The step is a constant 0.17 s.** A cohort has at least 750 phones of an entry, whose frames take 0.17 s, so that step adds nothing to the slowest phone. A step of 0.15 s would gain about 0.12 s
of the p99 (derived), but leave an entry that also serves as a backup no room before the hand-off.

**Requests wait for the slot's start.** Otherwise a late block of the slot before would hold the payments of the early cohorts only.

**The advice uses the entry's own phones,** in the quietest hour of a day. A sum of the entries' claims, or a count of packets, would let faulty validators argue for a split.

**Parity.** I first kept it for all cohorts, since the frames are slower than the replies even so. With 80 mixes a layer a bundle is three datagrams, and on separate machines the replies took 2.45 s,
during which the last validators got no shards. A simulation of 80 × 80 links with 0.5% loss and a commit at 3.7 s gave:

| cohorts with parity | 16 | 8 | **4** | 2 | 0 |
|---|---|---|---|---|---|
| The middles' uplinks are free at (s) | 6.01 | 5.76 | **5.60** | 5.53 | 5.45 |
| The last frame leaves at (s) | 6.55 | 6.60 | **6.58** | 6.62 | 6.65 |

**Quotas.** With 80 mixes a layer, an entry sends two packets a slot to each pair of a middle and an exit. Twice an equal share is then so small a number that chance exceeds it, and would mark honest entries. The
threshold is now at least the mean plus three standard deviations. A test sends a middle 40 slots of a million phones' packets without a drop or a mark.

## CPU time

`BenchmarkSlot` measures the mix code alone, on one core of the busy machine: 9 to 11 µs for a phone and slot at the entry, 34 to 38 µs at the middle and 19 to 20 µs at the exit. The key agreements
and derivations are 60% of the sum. On separate machines a whole validator used 14 to 22% of its core, so I did not pursue the rest. The entry no longer builds three maps of all its phones for each release.

A profile of the validator was misleading here: it held a quarter of the CPU time that the kernel counted, and no unwrapping at all. The likely cause is that work on the timer grid ends between the kernel's ticks.

The 145 methods of `Mixer` became 27 that dispatch, and types for the entry (20), the middle (9), the exit (9), their shared core (29), the batches (20), probes, loops and suspicion.

## What stands in the way

- The frames start at the commit and take 2.8 s, at the uplink's limit. A quarter of each is the beacon.
- Frames that have not left by 7.4 s share the uplink with the next slot's packets, which take most of it, and then finish at 10 to 13 s. With a commit at 3.7 s, the margin is 0.9 s. An entry that needs a shard repaired exceeds it.
- A suspicion certificate comes too late for the early cohorts. With 16 cohorts and a quarter of the middles cut off, the simulated p99 was 25.4 s. [Sweeps](several-layers.md) have since ended that.
- A middle starts its timeouts only once it has executed the block. With full blocks most middles get it after the replies, so a missing exit delays that slot by about 2 s (derived).
