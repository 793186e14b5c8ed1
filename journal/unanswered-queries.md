# Queries that got no answer

## Problem

On a saturated machine 4.3% of the sellers' queries had no answer, against 0.1% of their payments ([seller-backlog.md](seller-backlog.md)). Each costs a seller 10 s, and a balance up to 20 s.

## Method

A temporary line in the exit's log counted, for each slot, the guard layers that came after the relay had closed (*late*), and those that were relayed and got nothing (*silent*).
Cover and queries share that path, so all layers count. The product keeps no such counter, since it would tell payments from cover.

The silent layers came in groups of a quarter of an exit's slot: one whole message to or from one of the four guards. That happened on idle cores too.

## Causes

| cause | rule |
|---|---|
| The guard's three rounds had fixed times. A retransmitted message just missed the second, and waited 0.18 s for the third. A stalled guard spent all three at once, and a round that met a running one was dropped. | A round waits for layers, and starts at once if its minimum distance from the previous one has passed. There are five, so the work stays bounded. |
| The third round's answers left 0.43 s after the close, and the exit stopped waiting at 0.5 s, which is less than a link later. I had derived both from the same constant and left out the link. | The exit waits until 0.65 s while the block is executed and not committed. The votes on such an early block take longer than its replies. A large block is executed later anyway. |
| The first message of a guard ended the wait for it, although more than 256 layers take two. | The exit counts the answered layers. |

## Measurements

The builds ran side by side on four cores of a machine with a load of 100 to 260, and every record passed its check. The three rules went in together, so their gains are not known singly. `TestLateLayersAreAnsweredBeforeTheCommit` and `TestExitWaitsForAGuardsLastMessage` failed before.

| scenario | silent, before | after | late, before | after |
|---|---|---|---|---|
| `sellers.toml`, seeds 1 to 3 | 3.55%, 3.24%, 2.96% | 0 of 62,056 | 0.19 to 0.21% | 0.14 to 0.19% |
| The same for 120 s, on one core beside two busy loops | 1.67% | 0 of 17,280 | 0.22% | 0.27% |
| `queries.toml`, with saturated cores | 2.19% | 0.12% | 2.68% | 0.90% |

The entries replied 1.50 to 1.53 s after the boundary in `sellers.toml`, against 1.50 to 1.52 s before. No rule concerns the late layers, so that difference in the last row is the machine's; payments were late in both runs too.
In the capture of `queries.toml`, the classifier has an AUC of 0.504 for querying or idle, and 0.501 for paying or idle, with a standard error of 0.004.

## The late layers stay

A second relay at the hand-off would save them, for about 50 kB of each exit's idle uplink. It was not built, because that relay would hold one or two layers. An entry could delay one phone's packets into it,
and the guard would read that phone's account in a set of one. Today a delayed packet only makes a query absent, as a dropped one does.
