# Payout approval and office transactions

## Problem

Two approvers must sign a payout's exact contents. The office and field workers then pay overlapping subsets, in any order,
possibly from a fresh directory, and nobody may be paid twice. A field worker's row has at most 9 B in a packet.

## Options

Only the last option was built.

| option | why not |
|---|---|
| Approvers sign each paying transaction | A row rejected for lack of funds needs both approvers again, and field workers' lists are not known in advance |
| Approve a hash of the file and name the payers | The ledger cannot check a row against it. A named payer could pay 1 and thereby block a recipient |
| Approve a Merkle root; each row carries its path | 512 B per row for 60,000 rows |
| Put the approved rows on the ledger | Chosen. Each row is in a block twice, and in memory until the payout is closed |

Rows are stored in copy-on-write pages of 64 consecutive accounts, so an execution copies and hashes only the pages that it
changes, and a discarded execution changes nothing.

## Measurements

`go test -bench Payout ./internal/ledger`: check and execute the approval and the payment of all rows, in random order, in one
block. The 32-core AMD EPYC VM was shared (load average 14 to 62).

| rows | body | page found by binary search | direct index tried first |
|---|---|---|---|
| 60,000, 1 core, three alternating runs | 571,446 B | 205, 215, 206 ms | 203, 153, 181 ms |
| 1,000,000, 8 cores, one run each, not alternating | 10,040,103 B | 3.2 s | 2.7 s |

The guess that the page search dominated was wrong. A profile showed as much time in growing the overlay by `append`. Reserving
its capacity from the row count cut allocation for 60,000 rows from 71 MB to 32 MB; the times above precede that change.

## Replay protection for office transactions

A shared sequence number would make approvers who sign offline, days apart, invalidate each other's proposals. An expiry height
would let the set of executed IDs be pruned, but an offline approver does not know the height. So each ID executes once and is
kept. The set grows by one entry per office transaction, and a signed proposal stays valid until it is submitted. A key
replacement names the current key, so an old one cannot undo a later replacement.

Format 2 replaces approvals and lets proposals expire: see [payout-corrections.md](payout-corrections.md) and [role-keys.md](role-keys.md).
