# Copied and restored wallets

These mechanisms were last in commit f4269c2. [Order tags](order-tags.md) replaced them.

## Problem

After [the first fix](wallet-state.md#an-older-copy-of-the-files) the manual still listed ways to pay twice. Each got a test in
`client/copies_test.go`, which failed before the change.

| case | before | now |
|---|---|---|
| A copy repeats a key before any answer, and an uncarried code has left a sequence number free | 200 spent for 100 | Recognised |
| The same with a sale that is sent directly | 10 spent for 5 | Recognised |
| The same with a code without a sale | Signed | Refused until the check, then recognised |
| A copy pays a list under another key, or a payment that was merged | Confirmed again | Held |
| A wallet restored from its phrase repeats a payment, 20 transactions later | Confirmed again | Held |

## Knowing that the files are a copy

| option | result |
|---|---|
| Check the account at every `Open` | Covers snapshots too, but adds two slots to each payment in a session's first 20 s. |
| Record the identity of `wallet.key` | Misses a restore that replaces only the files that changed. |
| Record the inode number inside `wallet.data` | Inodes are reused, and overwriting in place keeps them. The change time is known only after the rename. |
| A separate stamp of inode number and change time, after each commit (chosen) | One `stat` and a 32-byte write without fsync. A crash in between costs one check. |

The finding is a record in the store, so saving credentials or restarting does not lose it. A wallet of 0.1.0 has no stamp, and checks
once. Snapshots, and the original after a copy was used, stay undetected. A copy sends the query only once it has something to pay.

## Recognising without the key

The nonce is hedged with the device key and the idempotency key, so neither a new device nor a new key reproduces a transaction. Hedging
with the account key alone would make two phones that both pay key "1" mistake each other's transaction, against invariant 8. So the wallet
compares contents and holds. The history discloses single payments only: for a list, merged payments and format 1 there is nothing to compare,
and disclosing rows would change the answer's format.

| against hidden rows | cost |
|---|---|
| Hold nothing | A repeated list pays everyone twice. |
| Hold everything | One list in the history makes every later payment ask, for ever. |
| Hold every list, and single payments until the user pays one (chosen) | A field worker's payout is exempt, because the ledger skips paid rows. A single payment that was merged can be repeated after that answer. |

`TestPhoneCatchesUpWithAnotherPhonesHistory` pays from a phrase after merged payments, and now has to set `IsRepeat`. Two phones that pay
at the same time still make two payments: a transaction that executes after the session's first proof holds no new order.

A signed code cannot be held, since a seller may have it. `SendDirectly` on an unchecked wallet therefore cancels it, and the
released row passes the same checks as any queued one.

## Resuming the history scan

A scan reads about eight entries in two slots, and was lost at each `Close`. With 60 outcomes that only a scan proves and sessions of 30 s,
the oldest had none after 12 sessions; it now has. Storing only the pages and joining them to a new scan would need no old proof, but a
payer who adds more than a page in each session would never reach them. So the proof is stored too. It is old, and does not count as the
account check. While that check is due it alternates with the pages, in the packet that used to repeat it.

It does not measurably help `test/faults/combined/carried-churn.toml`, where the symptom was found. These runs shared a loaded machine, and
`poisson` differs from run to run.

| at 380 s | before | after |
|---|---|---|
| `slotted`, one run: executed rows without an outcome | 1 | 1 |
| `poisson`, four runs: executed rows without an outcome | 27, 50, 78, 123 | 21, 25, 36, 61 |
| The transactions that hold them | 9 to 33 | 13 to 20 |
| Of those, executed before 280 s | 4, 4, 4, 11 | 7, 8, 8, 10 |
| Median latency of single payments | 61 to 66 s | 62 to 69 s |

In the two `poisson` runs that were read in detail, no payer had more than four such transactions. So the lost scan was a real defect, but
was not shown to be the cause there. The causes are in [short-sessions.md](short-sessions.md).

## The four cases that the manual still listed

Each row has a test in `client/fence_test.go` or `copies_test.go` that failed before the change, except that the test of a merged sale
was checked by removing the rule.

| case | before | now |
|---|---|---|
| The other copy's code is carried after this one has paid | 200 spent for 100 | Void |
| It is carried between the check and the payment | Confirmed again | Held |
| It is carried after this copy has cancelled the order | `cancelled`, and 100 spent | Void |
| The original is used after a copy has paid, and signs a code | 200 spent for 100 | Void, then recognised |
| A snapshot repeats a payment that was merged | Confirmed again | Held |
| A copy signs a sale's code before the reading | Signed | Refused |
| A sale, when part of the history is unread; a requeued sale that is merged | Signed; hidden | Held; never merged |

The first four have one cause: the history shows only what has executed. The window already voids a number once one that is 64 higher has
executed, so a cancel far ahead turns "has not executed" into "never will", with no change to the ledger.

| option | verdict |
|---|---|
| Sign the first payment itself far ahead | Saves two slots, but the other copy's code can execute between the check and that payment. |
| Fence at the restore, or at the first balance check | Would cover codes too. But every validator would see the account act just after a new device appears, and looking at an old backup would void the live phone's codes. |
| Fence before the first payment that the phone sends (chosen) | That payment is on the ledger anyway. It costs two slots once, the copy's own open codes, and a few bits per later payment. |

The fence is signed with a random nonce and is dropped when the store is found to be a copy. With a deterministic or inherited one, a backup
that is restored twice would take the first restore's fence for its own. Two phones that both fence void each other's numbers once, and both then pay.

Refusing sale codes makes a false "copy" expensive, since the wallet then cannot pay without signal until it has connected. So the stamp is now
synced, and Windows, where every opening counted as a copy, has a file identity. That code was only cross-compiled.

## What remains

**A store that was rolled back unnoticed** has the same bytes as the latest one, so until a proof arrives it must act as the latest one does.
Its transaction is harmless if the later copy used that number, which it did unless the number went to an uncarried code or a lost packet.

| way to close the gap | why not |
|---|---|
| Query at every `Open` | An exit would see the account whenever its phone reconnects, which is the strongest input of the online-time attack. |
| Query before a session's first payment | Two more slots for that payment, however long the wallet has run, and for every payment on iOS. A code still cannot wait. |
| Query only for orders given just after `Open` | The same cost for a user who opens the app to pay, and a later repeat is not covered. |
| Direct payments may not fill a gap, or have numbers of their own | The ledger or the exit could tell them from carried ones. |
| The ledger remembers a tag per order | State and bytes per payment grow, and a key is random per command. |

**A code** is signed without a network, so no proof can precede it. **Two copies in use at once** cannot both wait for each other, and an
order on each is two payments by invariant 8. **Hidden rows** leave the choice between asking for ever and asking once. Disclosing rows in the
owner's pages would remove merged payments from that case, but not format 1 or the history beyond 256, and would slow the reading of full lists
about sixfold (one per page, by their sizes). It was not built.
