# A payout holds its own money

## Problem

At f4269c2 a payer held the money, and the ledger guessed which of its plain payments were a payout's rows. The guess failed both
ways, with the real commands. A list that was sent before the approval, or with an amount that a correction had changed, paid twice.
A worker's own purchase at a row's amount was rejected. Four more guesses stood around it: a ban on lists once rows were deleted, a
search of 262,144 spellings of a name, the export's `paid outside`, and the wallet's comparison of lists.

The office's own mistakes were not covered. A paid file paid again as `2027-w01 final`, or offline as `2027-w1`. Next week's file
under last week's name reported `already paid` and exited 0, as did a truncated file. Two clerks' equal redemptions both executed.
All seven cases of `TestEndToEndNothingIsPaidTwice` fail on that commit.

## Where the money lies

The options were compared on paper; only the last was built.

| option | why not |
|---|---|
| A row debits the office's account directly | Two payouts can count on the same money, and the second fails in the field, row by row |
| The approval issues the money, and the closure redeems it | `issue` would no longer be the one record of money that enters |
| An account in the tree for each payout | It needs a number and a key, and anybody could pay into it |
| **A balance in the payout, equal to its unpaid rows** | Chosen. One invariant, which `TestPayoutsConserveMoney` checks after every block |

What it costs:

- An approval can now fail for lack of funds, and an ID executes once, so both approvers would have to sign again. The office
  therefore reads the source's balance first, if its key may. An approver's or registrar's key may not.
- A refund's amount is in no transaction. It is in the office record, where the exports find it.
- A worker who has money of their own can still send it to anybody, with or without a list. That is no longer the payout's money.

A payout or record without fields of format 3 keeps its digest, so the upgrade converts nothing. `TestFormat2PayoutsKeepTheirRoots`
pins 600 random blocks to the roots that f4269c2 computes.

## Payouts that are open at the upgrade

| option | why not |
|---|---|
| Move the payers' money into the payout | Nothing says whose share is what, or which part is a worker's own |
| Leave the money, and drop the old rule | The workers still hold it, so a forgotten name pays twice |
| Keep the old rule for every old payout | Rows stay for 69 weeks, and so would the rejected purchases |
| **Keep it for those that were open** | Chosen |

These payouts keep the old rule's holes: a plain payment of a superseded amount passes. Proposals of the old kinds still
execute and make such a payout, because their signers did not agree to a debit.

## Repetitions

Equal rows in two weeks are normal, so no rule can tell a mistake from next week. The approvers can, if they are shown the earlier payout.

| option | why not |
|---|---|
| Compare names only | Misses `w01 final`. Extending it to "next in a series" lets `w01-v2` pass |
| Compare the rows' digest | Misses the same file with one row fixed |
| A note, online | `--yes` skips it, offline approvers never see it, and two clerks race |
| Every approval names the latest payout | Every offline approval needs a flag, and unrelated payouts reject each other |
| A flag without a value | Becomes a habit |
| **An approval names the latest payout that it repeats; the ledger rejects it if there is a later one** | Chosen. `--repeats w01` out of habit still fails once `w02` exists |

The price is one flag each week for a fixed list. "Repeats" is still a threshold, half of the shorter list, but a false
match costs a flag and never a payment. A file that shares half or less, under a new name, passes without a note. Corrections
were not compared until the [review](format-3-review-money.md). The spelling search is deleted (last in f4269c2), since the state now holds names; for older payouts only rows are compared.

Issues and redemptions sign a slot instead, which needs no look-up and so works offline. The first plan ordered payouts by slot
too, and stopped the search of the log at the first older record. Slots need not increase, so both were wrong; payouts are
ordered by their index in the log. An offline clock that is fast would put the slot in the future and disable the rule, so the
submission compares it with the certified time. Only redemptions look six days back. An equal issue is routine and can be redeemed.

## A freeze's authority

A registrar could sign an approver's unsigned bytes, and so take the ID. A separate kind for an approver's freeze would work too,
but each new role would need another. The ID now covers the signer's key, and the old encoding has only a registrar's authority.

## Size and speed

The aim was less code, and it was missed: the product grew by about 950 lines. Format 2's rules must stay for replay, so only the
spelling search could go, while funding, repetitions, their review and their place in the exports are new.

At 600,000 rows every command that reads the file spent 40% of that time growing one slice. Reserving it, and dropping a map from
the export, gave these CPU seconds in three alternating runs on a shared 32-core VM:

| command | before | after |
|---|---|---|
| `payout check` | 4.3, 4.2, 3.9 | 2.5, 2.3, 2.3 |
| `export payout` | 9.2, 8.9, 9.2 | 6.6, 8.0, 7.3 |

The slowest command is now the XLSX export, at 21 s against 6.6 s for CSV. See [Writing XLSX](payout-files.md#writing-xlsx).
