# What a seller's screen may say

## Problem

Language-model testers of 0.4.0 found five false screens on real processes.

| | schedule | screen |
|---|---|---|
| 1 | Two buyers scan one request, and the second has no money. The seller scans that code in the next sale. | The code's amount above a green "Paid", which was the first buyer's |
| 2 | The second buyer pays with their own signal. | The next sale stays "Not paid yet", and nothing mentions the money |
| 3 | Home > Pay scans a buyer's code. | It is carried at once, also for a sale that its seller has closed |
| 4 | A receipt file for another account is checked. | A green "Paid" |
| 5 | A request is scanned again while its code is unscanned. | "You have already made this payment" |

Each screen combined facts about two different things: a code and its sale, a sale and the payments of its request, a receipt and its reader.

## Rules

1. **A status belongs to the payment beside it.** The page of a code shows no status of a sale. A receipt is green only for its sender,
   because to a recipient it may be old.
2. **A payment that names a sale is shown on every sale and on the home page until the seller accepts it.** Its sale is not pruned meanwhile.
   A paid sale keeps watching for its ten minutes, since any number of buyers may have scanned it.
3. **A scan moves no money unless it answers the sale on the screen.** `Session.Scan` only describes a new payment code, and `Carry` is the
   user's answer. The page, the command and `mobile` share that.
4. **The page's secret lasts one run.** A stopped wallet's port can be taken by another program, which a bookmark then gives the secret.
   This deleted the stored address, `--new-address` and the second secret for polls.

## Options

| question | option | why not |
|---|---|---|
| Screen 1 | Show the sale's status only if its payer is the code's | One buyer can have two codes, of which one has paid. Any status of a sale beside a code can be about another payment |
| Screen 2 | Credit the payment to the open sale | It names another request, and the amounts can differ. One payment could then pay two sales on a restored phone |
| | Accept it for the earlier sale without asking | The seller would again learn nothing while the buyer stands there |
| | Watch on the home page too | Its button would alternate with "Checking…" for ten minutes |
| Screen 3 | Refuse payment codes under Pay only | Whoever carries a balance check can be handed a payment code under any button |

## The watched sale

A sale on the screen asked for the incoming payments once a second, and each request during a reading started another. In a busy shop
`QueryPending` never ended, so `balance` failed at its timeout. A watch now asks only when no query is pending. That alone leaves a race: the
page can ask again between two polls of the command. So the command also accepts a reading of a block that is two above the phone's last
at its request. `TestBalanceOfABusyShopIsAnsweredWhileASaleIsWatched` always loses that race, and checks both.

## Incoming payments through another phone

Only a wallet with `--offline` read them, because the request was one flag for packets and codes, and a pending query would leave at the
reconnection and identify the phone. Now the answer to a carried check starts the reading, and only codes continue it.
