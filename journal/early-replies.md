# Replies ahead of a late commit

## Problem

At 12,500 phones an entry the frames take 2.9 s from the commit, and the next slot's packets take the uplink from 7.45 s on. A commit at 4.4 s in place of 3.5 s therefore raised the p99 from 18 to 21 s.
One run with a million phones had not ended, so a collapse by feedback was possible.

## Reproduction

Six validators, 25,000 phones and 16 cohorts, with `fsync_ms` of 750, 1,000 and 1,400 on all validators for four slots each. One run a column: the first on a busy machine, and the second on a quiet one.

| commit (s) | last frame before (s) | after | p99 before (s) | after |
|---|---|---|---|---|
| 1.5 | 4.5 | 4.5 | 15.5 | 15.6 |
| 4.3 | 7.4 | 5.3 to 5.8 | 18.3 | 17.5 to 17.9 |
| 5.3 | 10.6 | 6.4 to 6.7 | 20.9 | 18.8 |
| 7.0 | 12.4 | 10.4 | 23.8 | 22.8 |

The p99 is that of the slots without a stall of the phones' process. Neither build had a feedback loop: with commits as late as 10 s an entry repeated under 1,500 frames a slot, at most 25 phones changed entries, and the first
slot with a punctual commit was normal. The step is the 2.4 s for which the next slot's packets precede the remaining frames.

## Options

| option | result |
|---|---|
| Frames before the early cohorts' packets | Not built. A late block would then shift mix departures, and the next hand-off by as much. |
| Every reply early | Not built. It costs each phone about 100 B a slot, and before the commit the uplink usually has shards to send. |
| **Replies early only while a loaded entry's uplink idles** | The table above. A beacon alone takes a third of a frame's time. |

## What stands in the way

The gain needs an uplink that idles before the commit, as it does while slow validators check or store a block. A commit that is late because the shards are leaves none. The first cohort's
payments still take 13.5 s plus the commit.

## Three validators

Three validators with 12,500 phones lost 6% of their slots to `late_handoff` and 1.6% to `missing_reply`, and left 16 payments unconfirmed. I had suspected the same queue. But the payments were in their blocks on time, and
`mesh_queue_full` was 14: with one mix in each layer, a slot's 4.2 MB of replies go to one peer, whose queue held 4 MB. It now holds 10 MB of replies. One run on a busy machine then had neither cause, and passed its check.
