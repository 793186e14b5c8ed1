# Lists by name

## Problem

In 0.4.0 a retry or a correction was a new payment under a derived key, linked to its list. The wallet decided from its own history which rows
were due: `retry`, `resolve`, `--corrects`, and a comparison with exemptions for "earlier rounds" and pruned lists. A corrected row still read
"Not paid" in its first payment, and the guide needed a section of its own for held lists.

With [format 5](one-active-wallet.md) the ledger pays each row of an ID once. A retry and a correction are therefore the same act: the list is
entered again under its name. What remains above the library is to decide when a repeat is meant.

## Decisions

**A repeated command is a retry, and a repeated call is not.** A person who repeats `pay-list` wants the rest paid. An app that replays
`pay` after a crash, and a browser that posts a form twice, do not: the user may have seen Rejected and paid cash. So `mobile` needs
`allowRetry`, and a review on the page holds a digest of the payment's rows and starts an attempt only from that state. The digest also
stops a stale tab from restoring a row that a correction has replaced.

**Cancelled and held rows need their own consent**, since a script's rerun must not undo a person's decision.

**A later attempt keeps the payout.** Otherwise a forgotten `--payout` pays from own money what another worker can still pay from the payout.

**The default name.** A weekly file often keeps its name, and may keep its rows.

| option | this week's file after last week's | why not |
|---|---|---|
| A random name, as before | Asked about | A rerun after a crash is then a new list, and the question has two plausible answers |
| The file's name, always | Reported as paid; an added household is paid under the old name, and again under the new one | A wrong result |
| The file's name and a digest of its rows | Reported as paid if unchanged | A correction becomes a new list |
| The file's name for an hour | Right, unless two lists fall in one hour | It depends on two clocks |
| No default | Right | The first use of the command fails |
| **The file's name, until that list has paid a row** | Refused, with both choices named | Chosen. A retry then needs `--id` |

Under a payout the name is `PAYOUT/FILE` and can be repeated, since the payout's name tells the weeks apart. A restored wallet learns only from
the outcome that a file's name was in use, so the command then exits 1 and says which rows got nothing. The page needs no such rule, because
its review shows the earlier list and both choices.

**`pay` without `--id`** keeps its check of the last hour. It no longer covers an earlier phone, whose history the wallet does not read.

## A list keeps its name

At first `--continue` renamed the wallet's own latest list. A test on real processes paid a list as A, continued it as B, paid another list, restored the wallet and repeated B. Every row was
paid again, without a question: the ledger knew only A, and the wallet had shown only B.

| option | why not |
|---|---|
| Record B on the ledger as a cancelled payment | A restored wallet would show Cancelled for rows that are paid |
| Pay under A, and say so | The command with B has succeeded, so a script repeats it, by when another list may be the latest |
| **Refuse, and name A** | Chosen. The page goes on to the review of A |

An earlier phone's list had the same gap, since the wallet reads its ID and not its name. It now gets the name `earlier-list-` and that ID, which every wallet maps back. The confirmation
of new IDs never covers such a name. `--continue` remains only for a list of an earlier format, which has no ID, and so takes that of its new name.

## What is no longer refused

A list was refused if any kept payment had paid one of its accounts. Now only the latest list counts. A rejected row that the user pays
separately, under another ID, is paid again by a repeat of its list. The old guess also refused every list that had an account of a recent
purchase.

## Replaced tests

| schedules of | now in |
|---|---|
| `corrections_test.go` and `repeats_test.go`: corrected accounts and amounts | `TestRepeatedListPaysOnlyWhatIsUnpaid`, `TestCorrectionOfAPaidAmountPaysNothing` |
| The same, `copies_test.go` and `held_corrections_test.go`: pruning, backups, restores, 65 later purchases | `TestListIsPaidOnceWhateverItsWalletForgets`, `TestRandomLists` |
| `copies_test.go`, `repeated_accounts_test.go`, `payout_own_money_test.go`: another key, or own money and then a payout | `TestListUnderANewNameIsRefusedUntilItsCaseIsStated`, `TestListIsPaidOnceWhateverItsWalletForgets` |
| `lists_test.go`: stale retries, removed rows, open and cancelling lists, the payout's name | `TestRetrySkipsReplacedAndRemovedRows`, `TestCorrectionWaitsForTheOpenAttempt`, `TestRetryKeepsThePayoutOfItsList` |
| `partly_held_test.go`, and the page's held lists | `TestStoredHeldRowsAreSentOnlyWhenAsked`, `walletweb.TestStoredHeldPaymentIsNeverCalledUnpaidOrSentUnasked` |
| Reruns of `pay-list` without `--id` | `TestFileNameIsAListsNameOnlyOnce`, `TestRandomCommands` |

Three schedules have no successor, because the behaviour is gone: a row paid separately (above), the code of a correction, and the hour after a
dismissal.

## Result

`TestRandomLists` also checks that no cancelled row is paid unasked, and that the count of rows "paid now" equals the ledger's credits. It and
`TestRandomCommands` passed seeds 0 to 50.

Above the library, this change and the [sale screens](sale-screens.md) removed 1,309 lines of Go and added 996, against an aim of 800 fewer.
The comparison of lists was smaller than its documentation suggested, and consent, the takeover and the stored corrections of 0.4.0 need code
of their own. The sales were left as they are: a buyer can still have several codes for one sale, and a seller's backup is never replaced,
because it signs nothing.
