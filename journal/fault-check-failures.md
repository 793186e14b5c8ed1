# A fault check of cut links, overload and proposals

A language model that wrote none of the code made this check, in 45 minutes, between 3a379363 and 02ca878f. It recorded what phones sent and showed while
validators failed, and compared that with the ledger. It had 8 to 12 cores of a virtual machine whose host took 29% of the CPU time on average, and up to 62%.
So the runs say nothing about latency.

## Promises

| promise | source | what was compared |
|---|---|---|
| One block for each height, with a quorum | Promise 1 | Every disk, also wiped and replaced ones |
| A payment executes once, and its shown outcome is true | Promise 2 | Each phone's outcomes against the ledger, and a replay of the balances |
| One rate for all phones | Promise 3 | Captures: payers against others, and each link's rate |
| Blocks stop without a quorum and resume in 15 s; `unconfirmed` after 60 s | Promise 4 | Commit times and the phones' statuses |
| Droppers, distant members and overload lose no payment | mixing.md, overload.md | Open payments after the drain |
| A wiped or old disk catches up, with cut links and proposals in the directory | operator.md | Account roots by height, and each member's roster and outcomes at the end |
| An approved proposal applies by itself, and its command reports the truth | operator.md | Each proposal's outcome and the commands' errors |
| A crash at any step of a staged upgrade costs only time | operator.md | Every member's format and readiness at the end |
| A shown balance is verified | wallet.md | Each wallet's final balance against its payments |

## Benchmark runs

All used both checkers. The new scenarios had 6 to 21 validators, 400 to 4,000 phones, lists, balance checks and uneven senders.

| scenario | faults |
|---|---|
| A | A dropping exit and middle, a fifth of slow uplinks, kills in each layer, two distant members; sellers and carried payments |
| B | The same droppers, wiped and old disks, all killed, phone crashes; 4 cohorts |
| C | Two mixes in a layer, of which one drops everything while the other is killed |
| D | All exits drop everything, later all middles, and then every mix half |
| E | Dropping exits and a dropping entry, a halt, a partition, pauses, phone crashes; payouts, carried payments, wrong clocks |
| F | Three exits and an entry 450 to 600 ms further away, kills, a wiped disk; 16 cohorts |
| G | Entries with 1 or 2 ms of CPU time for each datagram, a killed entry, a dropping exit, phone crashes |

| commit | runs | result |
|---|---|---|
| 3a379363 | A to G, and seven of `test/faults/`, all at once | The cores were saturated. 12 of 14 broke rules about time or rate. G was interrupted with open payments. |
| d00336e4 | A, D, F, `every-action`, `mixes` | All pass. |
| f4987e04, beside those | `every-action`, `mixes` | Both pass, with a p99 within 5% of the newer commit's. |
| 6bfd8f01 | B, E, `halts`, `phones`, `total-outage`, `layer-loss`, `disks`, `carried-churn`, `degraded-quorum` | All pass. |
| 6bfd8f01 | `carried` | Four payments missed the deadline, by up to 2.9 s. The phones' process lagged by 2.9 s. |
| 6bfd8f01 | G | `send_rate` fails, as turns must make it. Three of 3,416 payments were open at the end. |
| 02ca878f | A to D, F, `degrade-mixed`, `carried`, `halt-1-min`; A and `every-action` under `poisson` | All pass. |

No run had a fork, a duplicate, a false outcome, a wrong balance or traffic that depended on payments. Eleven further runs were stopped early to free the cores, and are not counted.

The three open payments of G were made in the first 10 s, while 15 phones had not yet connected, and before their own phones' first packets. Later payments of those phones were confirmed.
That fits the [deliberate delay](../docs/guarantees.md#4-without-a-quorum-blocks-stop) of a payment that is queued offline, which can exceed the drain of 150 s. The record does not say so directly.

The first batch was a mistake. In some slots every phone sent 2 to 3 s late while blocks came on time, which looked like a bug. With fewer runs at once, the same scenarios passed.

`scenarios/promise-check.toml` ran separately at 3a379363, with each of its 240 validators on its own machine and `drain_s = 150`. [guarantees.md](../docs/guarantees.md#result) has the result. Its latency figures were not retrieved.

## Runs with proposals

A driver used the operators' commands on real processes, with slots of 2 s and a snapshot every 8 blocks. One middle and one exit dropped 90% of their onions throughout.
Two to four validators at a time were killed, wiped, restored from an old disk, paused, cut off, delayed or lossy. Proposals added and removed members, and changed stakes and the numbers of cohorts and collectors.

| commit | members | faults | applied proposals | payments | staged upgrade |
|---|---|---|---|---|---|
| 04cad52b | 10 | 31 | 14 | 634 | No |
| 04cad52b | 12 | 14 | 14 | 917 | Yes |
| d00336e4 | 13 | 56 | 3 | 448 | Not reached: find 1 |
| d00336e4 | 13 | 82 | 15 | 530 | Yes |
| 6bfd8f01 | 9 | 25, and three kills of all | 11 | 494 | Yes, with a kill of all |

Every payment was confirmed, every balance was right, and no two validators had different roots at one height. Four runs ended with equal rosters and a valid export.
The third skipped those two checks, because the driver expected the upgrade that it had not proposed. The driver and the scenarios are not in the repository.

## Finds

| | find | kind | state |
|---|---|---|---|
| 1 | A validator that was removed while offline let a request wait for two minutes, and then called it pending | Bug: false message | Fixed in 6bfd8f01 |
| 2 | An author that caught up past the application of its proposal called it superseded | Bug: false outcome | Fixed in 6bfd8f01 |
| 3 | Shards from substitutes that arrive before the proposer's heartbeat are dropped as invalid | Bug: slow | Fixed |

**1** stopped the third run's proposals. Such a validator gets no further block, so its directory still lists it. It now also consults the latest certified roster.
A request that is already waiting when the validator learns of its removal still times out with the old message; its repetition is refused.

**2** came from reading the code for 1. Any proposal that was no longer open was reported as superseded. An outcome names no author, so the command now says that the proposal has closed, and refers to the list of outcomes.
The tests of 1 and 2 fail without the fixes, and passed 60 times with them.

**3** was [suspected](several-layers.md) after a saturated run. A test of one stream confirms that such shards are lost, and the lane is then incomplete until a repair. It does not show that this caused that run's count.
It needs over 36 relays, which none of these runs had. Such a shard now waits in the round's buffer for early messages, and is handled again when the relays are named, which also restores a substitute's duty to relay it. Tests of one stream and of one replica cover that; its gain under load was not measured.

## Not covered

- `degrade-hosts`, `degrade-links`, `slow-links-large-blocks`, `burst` and the two long halts of `test/faults/`, and nearly all scenarios under `poisson`.
- Service hours, moves, absent members, and balances in large blocks, under faults.
- More than 30 validators on this machine, and so substitute relays.
- The rate of phones that take turns, for which the checker has no rule, and the rate while entries are down.
- Whether links were in fact cut at each snapshot. The droppers ran long enough, but the record holds no cut links.
- Byzantine validators other than droppers, and a power loss that drops unsynced writes.
