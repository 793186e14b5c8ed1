# The round's final fault check

A language model that wrote none of the code made this check of e01b21e8, at which the round's product code was frozen. The driver and the checker are model-written too, and are not in the
repository. It recorded what wallets sent and got back while validator processes failed, and compared that with the validators' disks.

**No run had a fork, a second payment, a false outcome, a wrong balance, a stall, or traffic that depended on payments.** Every run is listed here, and none was repeated.

## Promises

| promise | source | what the checker compared |
|---|---|---|
| A saved block has over two-thirds of the stake | Promise 1 | Each stored certificate's signature, and the sum of its signers' unequal stakes |
| One block for each height, never reverted | Promise 1, invariant 17 | Every disk, also before a wipe or a rollback; parent hashes; each root that a status showed |
| A transaction, a sequence number and an order are paid once | Promise 2, invariant 8 | The paid rows, across resends, repeats, retries, crashes, copies and restores |
| Nothing is paid that nobody ordered | client.md | Each row of the ledger against the calls and the approved files |
| A shown outcome is true, and stays | Promise 1, invariant 9 | Rows, carried codes and receipts against the ledger; a change needs a `Retry` |
| A shown balance or arrival is true | Invariant 9, client.md | The checker's own execution of the rows, at the shown height and at the end |
| An accepted order survives a crash | Invariant 7 | The payments at each reopening |
| A sole wallet is never replaced | client.md | Its health, errors and dismissed rows |
| A payout pays each row once, and `payout run` exits 0 only then | office.md | Killed and repeated runs, beside two field workers with overlapping lists |
| The auditor's export is the ledger | office.md | `export balances` and the supply against that execution |
| Paying and idle phones send alike, in every slot, at one size | Promise 3, invariant 1 | A capture: onions, bytes sent, bytes received, and the gaps between onions |
| All phones sleep outside the service hours | guarantees.md | The capture, and the wallets' transactions during the closure |
| Blocks stop without a quorum, and resume within 15 s of a partition | Promise 4 | Slots and first sightings of blocks against the faults |
| A blackout or a lost third ends as documented | operator-recovery.md | The time until the next block, and until all vote |
| A payment is `unconfirmed` at the deadline, and has an outcome after the healing | Promise 4, invariant 7 | The callbacks' times; open payments, codes and queries after the drain |
| An order's key stays on the phone, encrypted | client.md | A search of the validators' logs and disks, and of the wallets' files |

## Method

Each validator and each wallet was a process. The wallets used the public `client` package with file stores and its default sockets. A third of the processes ran each of the three
[curve kernels](../docs/curve-kernels.md), except in the first three trials. An amount named its order, so the checker needed no order ID. It relies on the product only to decode blocks and to verify BLS signatures.

A run had 12 or 16 paying phones and as many idle ones, five wallets that were killed at random, also during `Pay`, four offline buyers, and 3 to 10 accounts with restores, running copies and old backups.
They made single payments, lists of up to 150 rows, repeats, retries, cancellations, sales and queries. Some codes had two carriers, a cancellation or no carrier. Freezes and low balances caused rejections.

The faults followed each other, in random order unless a run had the default slot or was the trial of service hours:

- **Under a third of the stake** was killed, killed repeatedly, paused, paused repeatedly, partitioned, cut off one way, wiped, or rolled back to an earlier copy. Links of validators or phones lost 10 to 46% of their datagrams.
- **A third or more** was killed, paused or partitioned for longer than the deadline, or wiped, which needs an approved restart.
- **Everything** was killed, or every datagram was dropped.

Slots were 2 s and the deadline 20 s, except where the table says 10 s. Snapshots came every 12 blocks, and mix keys rotated every 60.

Ten forged records each broke their rule: a fork, a certificate without a quorum, a second payment, a false outcome, a balance that is 1 too high, a missed deadline, an open payment, a block during a halt,
an onion of another size, and a further onion for each `Pay`. The first version missed the last one, because busy payers inflate the variance of a comparison of means. A rank test beside it detects that.

## Runs with wallets

| commit | seed | network | faults | of those, halts | rows in the ledger | result |
|---|---|---|---|---|---|---|
| 7a0d2e7e | 1 | 10 validators | 4 | 3 | 13,848 | Passed; the driver gave its field workers a wrong payout ID |
| bd95d9a1 | 2 | 10 | 19 | 8 | 35,324 | Passed |
| bd95d9a1 | 3 | 10; service hours | 21 | 5 | 25,507 | Passed |
| bd95d9a1 | 4 | 10; `poisson` | 14 | 6 | 21,567 | Passed |
| 5a826b2a | 5 | 21; slots of 10 s | 8 | 4 | 9,320 | Passed |
| e01b21e8 | 11 | 10 | 18 | 6 | 39,599 | Passed |
| e01b21e8 | 12 | 10; `poisson` | 18 | 7 | 37,208 | Ten payments of a replaced wallet were open: find 1 |
| e01b21e8 | 13 | 21; slots of 10 s | 13 | 7 | 10,104 | Passed |
| e01b21e8 | 14 | 10; service hours | 16 | 5 | 21,326 | Passed; see find 2 |
| e01b21e8 | 15 | 13; 4 cohorts | 18 | 6 | 42,194 | Passed |
| e01b21e8 | 16 | 10 | 18 | 6 | 41,022 | Passed |
| e01b21e8 | 17 | 7; `poisson` | 17 | 6 | 30,267 | Passed |

The seven runs of e01b21e8 had 81 payouts, 351 restores and 206 copies. Their wallets showed about 245,000 final rows, 14,413 balances, 2,766 outcomes of carried codes and 972 receipts.

- **Deadline.** Of 28,833 timed payments, 11,857 became `unconfirmed`, at most 0.14 s after the deadline.
- **Rate.** Paying and idle phones differed by at most 2.1 standard errors, in 21 comparisons. None of 15,921 gaps between onions skipped a slot. That count omits `poisson`, and a fault of the phone's entry or link with the 15 s after it.

| halt | count | the next block came after |
|---|---|---|
| A partition, a pause, or the loss of all datagrams | 21 | 0.2 to 3.5 s |
| A third of the stake killed | 6 | 1.7 to 4.2 s |
| All killed, and all back | 6 | 7.4 to 9.2 s |
| All 21 killed, and four-fifths back | 2 | 65 s |
| A third wiped, with approvals from 12 s after their start | 8 | 15.1 to 18.2 s |

## The fault scenarios

All 18 scenarios of `test/faults` ran once under each schedule at e01b21e8, unchanged and with both of the benchmark's checkers. At most twelve ran at once, on 13 cores that were 73% idle on average, and 39% in the worst 10 s.
The two runs of `slow-links-large-blocks` had 16 cores each to themselves.

| scenarios | slotted | poisson |
|---|---|---|
| `every-action`, `halts`, `layer-loss`, `phones`, `total-outage` | Passed | Passed |
| `degrade-hosts`, `degrade-links`, `degrade-mixed` | Passed | Passed |
| `slow-links-large-blocks` | Passed | Passed |
| `combined/`: `carried`, `carried-churn`, `degraded-quorum`, `disks`, `mixes` | Passed | Passed |
| `backlog/`: `burst`, `halt-1-min`, `halt-5-min`, `halt-15-min` | Passed | Passed |

All 3,709,958 payments of the 36 runs have an outcome. In `slow-links-large-blocks`, 60,416 of 1,443,454 became `unconfirmed` first under `poisson`, against 57 under `slotted`.

`degrade-hosts` also passed under both schedules at 5a826b2a. The scenarios of degradations, slow links and backlogs have no capture, so they do not check promise 3. `every-action` has no slot in which its rates can be checked.

## Finds

None is a bug.

| | find | kind |
|---|---|---|
| 1 | An old backup of a wallet had ten `unconfirmed` payments 89 s after it saw that it was replaced | Limit, [documented](../docs/guarantees.md#how-long-a-payment-can-stay-unconfirmed) |
| 2 | In both runs with service hours, the paying phones fell asleep 12 to 13 slots later than the idle ones, on average | Chance |

**1.** The backup lacked 42 transactions, and reads those a page at a time. It had settled five other payments 2 s before the run ended, since the driver did not wait for replaced wallets.
The validators and that wallet were then started from their disks, and the ten became `dismissed` at once. That is right, because their transaction is in no block. Seeds 16 and 17 waited for replaced wallets too.

**2** looked like a leak. But a phone's turn is a hash of its device key, and the payers had drawn later turns. With that hash computed for all 48 phones, each sent its last onion 6 or 7 slots after its turn.
The exceptions were phones of both kinds whose turn met a halt, and which stayed awake through it.

A first check of seed 11 reported false receipts and arrivals. It had read the record before the last disks were in it.

## Not tested

- Byzantine validators, droppers, overload, roster changes, upgrades and key replacements. The [previous check](fault-check-failures.md) and the simulator have some of those.
- More than 30 validators, separate machines, and so substitute relays. The wallet runs had no link delay.
- A power loss that drops unsynced writes. Only processes were killed.
- The `wallet` command, its page and the mobile wrapper, and the WebSocket fallback.
- The timing of packets within a slot. With 12 or 16 phones of each kind, the wallet runs detect only differences of several percent in the rate.
- Edited lists, and keys that the ledger has forgotten.

## After the last fixes

Five changes followed e01b21e8. A language model that wrote none of them reviewed them, and repeated the check at 182383db with the same driver and checker. **The review accepts all five, and all 28 runs passed.** None was repeated.

| commit | verdict |
|---|---|
| 86501292, the phone's [byte budget](bugs/spent-budget-delays-failover.md) | Bounded. A search restarts after an authenticated datagram or a verified roster transition, which already emptied the budget, and after at most three deferrals by each entry. A status request accepts one cookie. No condition reads a payload, so traffic does not depend on payments. |
| 182383db, [repairs for a new process](bugs/repairs-after-a-process-restart.md) | Bounded in rate, but not in count. A faulty member that varies its nonce gets shards again, within its share of the fair queue, as it already did for plain shards. A stripe keeps one record for each peer, and urgent repairs stay within 64 KiB a round. |
| d4df1e91, the simulator's [check of moves](bugs/single-signer-quorum.md) | As strict for a signer with two-thirds or less, and stricter for several signers. It newly accepts only a change of one address by a signer that is a quorum, which the protocol permits. |
| 572be62d, the [operators' roster](bugs/operators-use-an-unknown-roster.md) | No check or timeout changed. Operators approve in one more state, the documented halt in which only adversaries hold their own removal. |
| f62b4564, the [operators' approvals](bugs/simulator-approves-unplanned-proposal.md) | No check or timeout changed. The simulator still never executes an unplanned proposal. |

The bounds come from reading the code; no run had a faulty entry or member. One existing test changed, only by a new argument. The new tests pass, and those of the first, second and fourth change fail with the fix reverted. The other two were not reverted.

| seed | network | faults | of those, halts | rows in the ledger | result |
|---|---|---|---|---|---|
| 21 | 10 validators | 19 | 7 | 37,720 | Passed |
| 22 | 10; `poisson` | 20 | 7 | 36,261 | Passed |

Paying and idle phones differed by at most 0.9 standard errors. Payments became `unconfirmed` at most 0.05 s after the deadline.

| scenarios | slotted | poisson |
|---|---|---|
| `every-action`, `halts`, `layer-loss`, `phones`, `total-outage` | Passed | Passed |
| `degrade-hosts`, `degrade-links`, `degrade-mixed` | Passed | Passed |
| `combined/`: `carried`, `carried-churn`, `degraded-quorum`, `disks`, `mixes` | Passed | Passed |

All 376,326 payments of these 26 runs have an outcome. Twelve runs ran at once, at a raised priority beside other jobs. The gaps in the check of promise 3 are those above, and seven runs had too few blocks without a fault for the check of the backlog.
`slow-links-large-blocks` and `backlog/` were left out for lack of cores and time, so their last runs are those of e01b21e8.

## The simulator's search

The first 100,000 seeds had last run at 5d00a69. At e01b21e8 eight of them failed, and none of those by a fork or a wrong outcome. All pass at 182383db.

| seeds | cause |
|---|---|
| 64886 | The product: [a new process was refused repairs](bugs/repairs-after-a-process-restart.md) |
| 17247, 17317, 27293, 71387, 97243 | The checker: [a single signer can be a quorum](bugs/single-signer-quorum.md) |
| 84453 | The simulated operators [approved an unplanned proposal](bugs/simulator-approves-unplanned-proposal.md) |
| 86192 | They [judged by a roster that no honest node held](bugs/operators-use-an-unknown-roster.md) |

The 150 seeds of the test suite could not have shown failures this rare. The full search belongs after each change to consensus, and not only at the end.
