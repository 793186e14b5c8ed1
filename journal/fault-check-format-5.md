# A fault check of format 5

A language model that wrote none of the code made this check, between 845277c6 and 2569706c. It listed the promises, recorded
every call and callback of real wallets while validator processes failed, and compared the record with the auditor's export.
It also read the wallet's rules, and wrote a test for each case that looked wrong.

## Method

Each validator and each of six wallet hosts had its own network namespace. Blocks came every 2 s, and snapshots every 20 blocks.
The wallets used the public `client` package with file stores. An amount divided by 8 named its order, so the checker could
follow one ID through edits, retries and copies without using any code of the product.

The load had single payments, lists of up to 250 rows with repeated recipients, repeats, edited and reordered files, continued lists,
retries, cancellations, and carried codes with receipts, also from offline buyers. Frozen recipients and low balances caused rejections.
Three accounts in four could get file copies, restores and new keys. The others kept one wallet.

The faults were kills, pauses, partitions, one-way links, loss, wiped disks, restored backups, halts, power cuts on all validators,
and killed or disconnected wallet hosts. The machine was saturated throughout, with a load average of 120 to 420 on 32 cores.
So these runs say nothing about latency. The driver and the checker are not in the repository.

## Promises

| promise | source | what the checker compared |
|---|---|---|
| One block for each height | Promise 1 | Every validator's export, and the roots in their statuses |
| An ID is paid at most once | Promise 2, client.md | The paid rows of each ID |
| A recipient gets at most one file's total | client.md | The paid sum against the largest total entered |
| Rejected and Cancelled are final | client.md | A later paid row needs a `Retry` call in between |
| Every shown outcome is true | Promise 1 | Rows, receipts, carried codes and balances against the ledger |
| A dismissed row of a replaced wallet is unpaid | client.md | The transactions that this wallet showed for the row |
| A sole wallet is never replaced, and knows its keys | client.md | Its health, errors and reasons |
| An account keeps one active wallet | client.md | Every wallet's health after a last payment |
| Nothing stalls | Promise 4 | Open payments, queries and executed codes after a drain |
| No update says `queued` or `sent` after the deadline | Promise 4 | The time of each callback |
| Four-fifths resume, and fewer do not | operator.md | The time until three further blocks |
| An upgrade loses and repeats nothing | CHANGELOG.md | All of these, across the upgrade |

Promise 3 was left to `test/faults`. Five forged records, with a duplicate, a fork, two false outcomes and a false replacement,
each broke their rule.

## Runs

| run | commit | validators | accounts | rows in the ledger | longest history |
|---|---|---|---|---|---|
| Random faults | 845277c6 | 11 | 48 | 18,198 | 203 |
| Random faults | e19fc660 | 11 | 24 | 18,204 | 318 |
| Random faults | c13fde3a | 11 | 16 | 13,335 | 411 |
| Random faults | 2569706c | 11 | 28 | 9,425 | 260 |
| A third of the disks lost, four times | 2569706c | 11 | 16 | 3,298 | 128 |
| Two blackouts | 845277c6 | 20 | 24 | 4,330 | 48 |
| Three blackouts | e19fc660 | 20 | 24 | 5,176 | 59 |
| Two blackouts | 2569706c | 20 | 24 | 4,648 | 49 |
| Upgrade from 0.4.0, then random faults | 845277c6 | 11 | 36 | 13,746 | 231 |
| The same, with copies made under 0.4.0 | c13fde3a | 11 | 32 | 11,777 | 163 |

Together they showed 114,530 final rows, 3,814 outcomes of carried codes and 11,875 balances. They started 76 file copies,
190 restores and 41 key replacements, some of which failed because the chain was halted.
**No run had a fork, a second payment, a false outcome or a sole wallet that said it was replaced.**
Only one run passed 384 transactions on an account, so forgetting was exercised mostly through new keys and the upgrade.

| back after a blackout of 20 | result |
|---|---|
| 17 originals | Resumed after 65 s |
| 17 originals, a backup and a wiped disk | Resumed after 65 s |
| 17 originals, of which 8 approve a restart | Resumed 57 s after the approvals |
| 15 originals, two backups and a copy | Halted for the 75 s watched. Resumed 5 s and 4 s after the last two |
| 14 originals and a wiped disk, with 12 approvals | Halted for the 15 s watched. Resumed 69 s and 71 s after three more |

The two upgrades resumed 3 s and 6 s after the approvals.

## Finds

The three bugs came from reading `PrepareLaterAttempt`, and not from the runs. The checker accepted any `Retry` under an ID as the user's
decision about all its rows, and the load seldom reached a forgotten list. Commit 84a75815 fixes all three, with tests in
`client/unseen_outcomes_test.go`.

| find | kind |
|---|---|
| After `ConfirmNewKeys`, a repeated `Pay` of a continued list paid a forgotten row again. No key was reused | Bug: a second payment |
| `Pay` with `ContinuesLatestList` paid a rejected row that a corrected file had dropped | Bug: wrong result |
| A restored wallet's `Retry` paid cancelled rows that it had never shown | Bug: wrong result |
| A code of a lost phone that was itself taking over can execute, and replace the new wallet | Limit, now in client.md |
| A wallet and its file copy can both stop. Eight accounts with a copy ended without an active wallet | Limit, now in client.md |
| An executed code gets no outcome once its payer has a new key and a longer history | The known issue of 0.4.0 |

**Not settled.** In six runs, sellers still had 1 to 12 executed codes open when the drain of 30 to 110 s ended. In the three runs that were
examined, the other codes were still finishing, and the open ones had a replaced key or had missed their first answer. A simulated seller needed 51 slots for a code that
300 entries followed, with or without six unanswerable codes beside it. So this looks slow and not stalled, but no run waited for the end.

The other reports of the checker came from the driver: copies of a wallet whose key was being replaced, replacements that failed in a
halt, and one crash of a wallet host on a store that it had not opened. One validator was still `degraded` 35 s after its link returned.

## The fault scenarios

| scenario | commit | slotted | poisson |
|---|---|---|---|
| `total-outage`, `halts` | 845277c6 | Passed | Passed |
| `every-action` | c13fde3a | Passed | `missed_deadline` |
| `layer-loss` | c13fde3a | `send_rate` | `send_rate` |
| `phones` | c13fde3a | `send_rate` | `missed_deadline` |

The failures came at a load average of 200 to 420, and broke only rules about time and rate. Three were then run once beside 0.4.0, on the same cores.

| run | 0.4.0 | c13fde3a |
|---|---|---|
| `layer-loss`, slotted | Passed | Passed |
| `phones`, slotted | Passed | Passed |
| `every-action`, poisson | 15 missed deadlines | 4 missed deadlines |

The late payments that were examined belong to phones whose host was crashing or starting. This shows no regression, but it is no pass either:
the five failed runs were repeated as follows.

## At c33646c7

All 18 runs of `test/faults` ran at once on 16 cores, at a load average above 100. Seven passed. None had a fork, a duplicate or a false outcome.

| runs | broken rule |
|---|---|
| `layer-loss`, both; `halts`, slotted; `total-outage`, poisson | `send_rate` |
| `every-action` and `phones`, poisson; `degrade-links`, slotted | `missed_deadline` |
| `degrade-hosts`, both | `underfull_block`, and under poisson `missed_deadline` |
| `slow-links-large-blocks`, both | Payments without an outcome |

Three scenarios then ran under both schedules beside 0.4.0, each build on eight cores of a machine that other tests still used.

| run | 0.4.0 | c33646c7 |
|---|---|---|
| `halts`, both; `total-outage`, slotted; `layer-loss`, poisson | Passed | Passed |
| `layer-loss`, slotted | `send_rate` | Passed |
| `total-outage`, poisson | `send_rate` | `send_rate` |

Phone workers were 0.4 to 5.3 s late in every failed run, so the machine may be the cause. That is established only for `slow-links-large-blocks`: on 16 cores of its own, one slotted run
gave all 1,443,454 payments an outcome, with a p99 of 16.0 s against 18.5 s for 0.4.0 beside it. Only the benchmark's own checker read those two records.
