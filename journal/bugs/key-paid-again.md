# One key was paid twice by a restored wallet

**Found by** language-model testers (money 1 to 3; two later finds on sales and on the list of the lost phone's payments), and by a model's reading (known-money 1 to 4, 22).

**How it showed.** The same `--id` paid again after a key replacement, after 400 later transactions, or with another amount or row order. A paid sale could be shown as Cancelled. A timeout ended the reading of the lost phone's payments for good.

**Cause.** Only the ledger compared orders. It needs equal tags and rows, within 128 sequence numbers. The wallet took history that it had not read for "not paid".

**Fix.** The book tracks exactly which entries are foreign and unread, reads all of them, and compares an order with them before it signs (`orderbook/foreign.go`, `comparison.go`). Exits now disclose transactions of several rows to their owner. An equal tag with other rows holds the order, and never marks it paid. Entries that may be of an earlier key are compared by recipient. A page omits half of each signature, so the wallet recognises its key by signing the contents again, which is deterministic.

**Cost.** A restored wallet reads about 8 payments or one list part in two slots, and stores their rows. With 61 entries a caller's key is paid within 24 slots, and a random key still within 4. Beyond 256 unread entries an order is held at once. After a key replacement, every caller's key for an old recipient is held. An account with transactions of format 1 holds every caller's key. So does one with lists while its exits run 518807f; the wallet asks for those again after each restart.

**Tests.** `client/foreign_history_test.go`, and `TestRandomOperationsOnAnAgedAccount`, which passed 150 seeds with key replacements, dropped records and wrong clocks. `TestRandomOperations` has lost its exemptions for re-entered and resolved orders. Only for an order of a replaced key does its user check before paying a held one.

**Tried, and what remains.**

These were judged by reasoning, and not built.

| option | why not |
|---|---|
| Tags without the account's secret | Validators could test guesses of keys, which may hold names |
| Sale tags from the sale's ID | A copy of 518807f derives other tags, so two copies could both pay one sale |
| Hold every sale with the row of an unverifiable entry | No sale's payment is verifiable, so each daily purchase would be held after a plain restore. It is done only where the wallet knows that the key was replaced, and once per row |
| A proof before the first order of every session | Two slots after each restart, and no code without signal. So a copied store that does not collide can still pay a key at another amount |
| Hold every key after a key replacement | No key could ever be paid without the user. So a key that is reused for another recipient is paid |

[Order IDs](copies-pay-twice.md) have since ended all but the last, and the collision of 24-bit tags. A sale is now held for the row of any entry that names no sale and is not proven to be
of the wallet's key: unless the request is proven to be newer than that entry.

A restored wallet could not sign a sale's payment again, since its nonce committed to the sale's ID. It thus took its account's first sales for a replaced key's payments, and held each new ID for those shops.
A transaction whose order ID names the sale needs no such commitment, and now has none (`TestRestoredBuyerPaysANewKeyToItsShop`).

**Still open.** That remains for [requests of 0.3.0](one-payment-two-sales.md), and for sales that it paid (`TestKnownIssueRestoredBuyerOfVersion3HoldsANewKeyToItsShop`). A page omits half of each signature, and the nonce and the tag depend on 128 random bits that the wallet has lost, so such an
entry is the same to it whichever key signed it. No certified state of format 3 says when a key was replaced, so a later format could not supply that either. Paying would repeat a replaced key's IDs.

**A request that 0.3.0 paid under a replaced key** was paid again, once the user had confirmed an equal purchase: that decision had marked the entry as another sale's, so that a daily purchase was not held for ever.
The mark is gone. A sale's ID now holds the highest height that its seller knows, and the buyer stores a proven upper bound of each foreign entry's height. An entry up to the sale's height cannot have paid it, and any other holds it.
So a new purchase is not even held once, unless its seller has not connected since the old key's last transaction. A seller gains nothing by a false height, since it can as well show a new request.
Tests: `TestRequestThatVersion3PaidIsHeldAfterAnEqualPurchase`, `TestOnlyARequestFromBeforeTheReplacedKeysPaymentIsHeld`. The last sale of `TestSaleThatAReplacedKeyMayHavePaidIsHeld` now comes from a connected seller.

**Still open.** `TestKnownIssueKeyPaysAnotherRecipientAfterAKeyReplacement` has no fix. A wallet with a new key has no secret of the old one, so a validator can compute whatever it can: a test
for "this ID was used" would let validators test guesses of IDs. Without one, a used ID and a new one give the wallet the same input.

A payment without an ID first waited for only 32 entries, and its code for none. A language-model tester paid both twice. They now wait for the last hour's blocks.
