# Ask by recipient, and plan once

## The problem

Language-model testers made release 0.5.0 sign a second transaction for one debt in about twenty ways: a renamed file, a restored phone, a retry from before an upgrade.
Each check rested on the name that the user typed, or on a guess at which list was the latest. The page's review was computed by `PlanRetry`, and the payment by `prepareNewKey` and `refuseConflicts`, and they disagreed.

## The design

`planAttempt` (client/plan.go) builds the attempt that the book would get, and changes nothing. `PlanOrder` describes it, and `Pay`, `Retry` and `SignCode` commit it. A digest of the rows to send and of the
questions binds a consent to one plan.

`classifyRow` (client/earlier.go) compares each row to send with every payment to its recipient. Those come from the history, and from `paidLog`, which holds pruned orders and the entries that it reads from the ledger for 35 days.
[The guide](../docs/client.md#before-a-row-is-paid-twice) has the cases. There are two questions, because scripts pass `--repeat` every week without reading anything. That flag covers only payments that are known to have another name and to
precede the order. Whatever may have been paid for this very order needs `--pay-again`.

The wallet knows whether an entry's order ID is comparable with its own by signing the entry again, since its signatures are deterministic.

## What was considered and dropped

| option | why not |
|---|---|
| Ask about two single payments with chosen IDs and equal amounts | 0.5.0 documents a new ID as the way to pay again, so every script that pays a fixed amount would stop. A mistyped ID of a single payment therefore still pays twice. |
| Ask about a list's row after any single payment to its account | The guide's own example does that. Only an equal amount is asked about, or a payment since the list's first attempt. |
| Let a restored wallet's single payment read only the last hour | It keeps the first payment within three slots. The random model of debts then paid a list's row again under a new ID, so only sales and the library's `Pay` keep that speed. |
| Ask nothing about an earlier list that shares a paid account with the order's previous attempt | It saves a question after a restore. The same model then paid a file twice under another list's name. |
| Log every pruned purchase | A seized buyer's phone would show 35 days of shops. Only a wallet that has a list logs. |
| Read a fixed number of entries, and trust no height | A page holds one packet of a list, so 192 entries of weekly lists take an hour (derived). The reading stops at the guard's unproven heights instead. |
| Delete the link between a payment of 0.4.0 and its retries | It is a stored fact and no guess. Without it, a repeated corrected file would be asked about rows that it can show as paid. The guesses about the latest list are gone. |

## Cost

Derived, not measured: a restored wallet's first list waits two slots for each packet of the last 35 days, where it used to stop at the latest list, and not to wait at all with `--repeat`. Its first payment to a typed account waits for the takeover and the same reading, which takes at most 19 minutes after single payments alone. A sale and an active wallet's list send the same packets as before.
