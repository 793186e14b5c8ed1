# Paying commands and pages stated what is not so

**Found by** language-model testers (money 8 and 16, aging 6, record 5, page 6 to 8, and leads from reading).

**How it showed.**

| statement | truth |
|---|---|
| "The wallet is not running" | It had stored the payment and was killed |
| "Verified 6 s ago", `queued` or `sent` | Minutes had passed in a suspension or before a restart |
| "Expected in about 10 s" for a cancellation | It waited up to an hour after an outage |
| "Nothing was paid" above a paid payment | The error was of an earlier confirmation |
| "You have already made this payment" | It moved no money |
| The first payment, after a form's second review | The second was never made |
| "No such payment" | It had left the history |
| A paid payment from `SignCode` | It was another sale's |

**Cause.** Each text was chosen by the path that led to it, not by what was stored.

**Fix.** Only a failed connection to the socket says "not running"; any later failure names the payment and says that it may go through. Deadlines expire by either clock, whenever a status is read. A wallet without a connection gives a proof's time, not its age. A delayed cancellation shows its delay and offers to send it; it keeps the delay, which hides the phone. The other texts follow the stored payment. A row that its payout paid at another amount is neither paid nor unpaid.

**Cost.** None.

**Tests.** `TestCommandWithoutAReplyIsNotReportedAsFailed`, `TestPaymentIsUnconfirmedDirectlyAfterASuspensionOrAReopening`, `walletweb/payment_test.go`, and `TestEndToEndBackShowsNoErrorAboveAPaidPayment` in Chromium.

**A second phone's code** for a request that the buyer had paid directly was said both to have moved its money and to have moved none. One text served a code that had paid and a repeat
of its order. The repeat now has its own (`TestRepeatedCodeIsNotSaidToHaveMovedMoney`), and so has a code for another amount of a paid request.
