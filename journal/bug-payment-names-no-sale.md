# A direct payment named no sale

**Found by** language-model testers, with the commands (money 10a, and a shop with two phones; known-money 6 to 8 by reading).

**Symptom.** A restored backup accepted, for its second sale, the payment that its original had accepted for the first.

**Cause.** The recipient's entry held only a height, sender, sequence number and amount. A backup is byte for byte a wallet that was switched off,
so no rule in the wallet could tell.

**Fix.** Format 4 puts the order's tag in that entry, and an order whose key is a sale's ID takes its tag from that ID. Such a payment is an arrival of that
sale alone, whatever the clocks, and a buyer's second one is listed. The ID has a checksum, so other keys keep their secret tags, and a sale from before
the upgrade keeps the tag that older copies gave it. The seller still accepts the payment, since 24 bits are no proof.

**Open.** A payment that names no sale of this copy may be typed, from an older wallet, or for a sale of another phone. The seller can accept it, and is told
so. Marking an account's sale tags with `m` keyed bits was worked out and not built: a typed payment is then refused with probability 2^-m, and two sales
collide with 2^(m-24). At `m` = 10 a shop's tags repeat after about 130 sales, so the ledger would show which of its payments are typed, and thus
sent by the payer's own phone. It needs longer tags. Refusing all such payments would leave typed payments without a sale.

**Cost.** Whoever has the request and the ledger finds the payment exactly.

**Tests.** internal/wallet/sale_tag_test.go; `TestKnownIssueSecondPhoneAcceptsThePaymentOfTheFirstOnesSale`.
