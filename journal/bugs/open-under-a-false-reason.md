# Codes and payments stayed open under a false reason

**Found by** language models, in Chromium and with scripts on real processes.

| how it showed | cause | fix |
|---|---|---|
| A paid code stayed Unconfirmed after 400 later transactions of its buyer, or for good after a new key | Only the buyer's history settled it | An overdue code that has been sent three times is confirmed from the seller's own entry with the sale's tag |
| A restored phone scanned the receipt of the lost phone's code, and nothing changed | The receipt proves another transaction, and the seller does not carry a second code | The wallet cancels its own code, which the ledger answers with "already paid" |
| A wallet that never connects said that it "keeps resending" | The text ignored the mode | It says that it cannot send, and the mode's page names open payments |
| A revoked token showed "Connecting" for ever | Home read only the token's date | `Health.IsTokenRefused` brings the renewal notice |
| A phone whose key was replaced showed "frozen" and "Expected in about 5 s" for ever | Exits do not answer a retired key | After 18 unanswered requests it says that it gets no answer, and names that cause as possible |
| "It sent nothing" stayed above Paid | The error's draft was part of the polled address | The error lasts only while the status and the lack of signal do |
| A replaced seller kept showing a request, and a replaced buyer had no way to scan the receipt | The templates ignored the stop | The sale says that it does not know. The payment offers the scan and a balance check, and no Cancel |
| The first scan of a receipt from Home read as a repeat, and another buyer's said "no such payment" | One message served both | Each has its own |

**Dropped.** A proof that a forged code, or one of a replaced key, can never execute. An exit that answered it would show the account's activity to anybody, or to the thief who has the old key.
An expiry height would date each code, and a phone that never connects has none. Such a code stays Unconfirmed until the seller discards it, which is a known issue.

**Cost.** A code that the seller's history confirms has no receipt, so its buyer needs a balance check. An overdue sale on the screen keeps asking for incoming payments.

**Tests.** These fail without the fixes: `TestPaidCodeOfAReplacedKeyIsConfirmedByTheSellersHistory`, `TestReceiptOfTheLostPhonesCodeEndsTheRestoredPhonesCode` and
`TestReceiptScannedFromHomeShowsANewPurchaseWithoutItsOldError`. `TestWalletThatCannotSendDoesNotSayThatItResends` and `TestPhoneWithAReplacedKeySaysThatItGetsNoAnswer` need the new fields.
`TestForgedCodeDoesNotClaimAnEarlierPayment` guards the first fix.
