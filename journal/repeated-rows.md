# The same rows under a new key

## Problem

The ledger pays one idempotency key once. A user makes a new key without knowing it: by pressing Ctrl-C and repeating
`wallet pay`, or by fixing one row of a file and loading it again. The wallet recognised only a list that was equal in
every row, so the corrected file paid its other 29 rows again. The page checked single payments and the command did not.

The ledger cannot decide this. Next week's list has the same rows and must be paid.

## Options

| option | verdict |
|---|---|
| Skip the equal rows silently | Underpays next week's list, and exits 0. |
| Derive the key of `wallet pay` from its arguments | A second, intended payment would exit 0 and pay nothing. |
| Refuse, and offer to drop the equal rows | A row corrected from 5 to 50 is not equal, so its account gets 55. |
| Refuse, and offer each account's amount less all that it ever got | Counts last week's payment. |
| **Refuse, and offer what each row lacks since the latest round** | Chosen. |

A round is found without a clock, because a weekly list can be paid on any day. Going back from the newest payment, a list
counts if it has one of the rows, and the search ends at a list whose recipients were mostly seen already. The case that
shaped this: an account is right in week 1, mistyped in week 2 and then corrected. Any search for equal rows finds week 1,
and leaves that person unpaid. `TestMissingAmountsOfAList` has the thirteen histories that I tried.

The correction is an ordinary order whose key hashes its rows and the newest payment, so two tabs that prepare it pay it
once. A retry and a correction are checked again when they are paid, against the payments made since they were prepared.
Before, `retry` could pay rows that a reloaded list had paid meanwhile.

A single payment is suspect for an hour after its outcome. The page had ten minutes from its creation, which a payment made
without signal outlasts. An explicit `--id` is the caller's word that the payment is distinct, and is not checked.

## Limits

The rows come from the history, which keeps 50 finished payments. An older list is recognised only if all its rows are
equal. The rows of another copy's lists are not known. A corrected account number does not take money back from the account
that was paid by mistake.
