# Copied and restored wallets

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
was not shown to be the cause there. What delays the rest was not found; a carrier's scan is still not stored.
