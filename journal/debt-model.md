# A random model of debts

## Problem

Lists and IDs had paid twice in three releases, although random models covered them. Those models knew IDs, so a second payment under a second name was correct to them.

## The model

`TestRandomDebts` in `internal/wallet/walletweb` has a user who owes six people money, in lists and singly, and forgets what is paid. A case has 16 operations on a simulated network.
The user renames, reuses and omits names, edits files, pays a row by itself, cancels, restarts, loses the phone with a payment in flight, gets a new key and opens old backups.
Half of the entries use the page's forms. The others use the control socket's handler, with the orders that `wallet pay` and `pay-list` build, and follow the advice of each refusal.

Each debt has amounts of its own, so the oracle needs only the ledger:

- No debt is paid twice, unless the user has said yes to a question that showed its recipient or a gap. A command's shortened list counts as a gap.
- Yes on a review moves no more than the review's total.
- A confirmed row is in the ledger, and an unpaid one was not paid by its transaction.
- At the end, a restored wallet can pay every debt that is left.

`go test ./internal/wallet/walletweb -run TestRandomDebts -debt-first-seed N -debt-seed-count M` runs other seeds than the 12 of CI. A case takes about 0.7 s of CPU time.

## What it found

Against the first version of [asking by recipient](ask-by-recipient.md), 39 of 300 cases paid a debt twice. The failures that were read had two causes, and both are fixed:

- A restored wallet made a typed payment after it had read an hour of its history, or none.
- Two lists that shared a paid account counted as distinct, so a file under another list's name paid its other rows again.

After those fixes and the tester's, 2 of 10,000 cases on new seeds failed. In the two that were read (206415 and 207013), a paid row with an edited amount was entered under the name of a later list that has its recipient.
An edited row is now compared like a new one (`TestEditedRowUnderALaterListsNameIsQuestioned`).

## What it leaves out

A tester, also a language model, then found further double payments that these cases had missed or met only rarely. They needed a corrected amount, a retry after a later payment, a payout or records of an earlier release.

The model has no payouts, sales, lost packets or records of 0.4.0, and never runs two phones at once. It does not parse the commands' flags. Two debts never have equal amounts, so it does not count needless questions.
It makes no repeat that the documentation calls two debts: a single payment under a second ID, without an ID after an hour, or with another amount than its row.
