# A direct payment named no sale

**Found by** language-model testers, with the commands (money 10a, and a shop with two phones; known-money 6 to 8 by reading).

**Symptom.** A restored backup accepted, for its second sale, the payment that its original had accepted for the first.

**Cause.** The recipient's entry held only a height, sender, sequence number and amount. A backup is byte for byte a wallet that was switched off,
so no rule in the wallet could tell.

**Fix.** Format 4 puts the order's tag in that entry, and an order whose key is a sale's ID takes its tag from that ID. Such a payment is an arrival of that
sale alone, whatever the clocks, and a buyer's second one is listed. The ID has a checksum, so other keys keep their secret tags, and a sale from before
the upgrade keeps the tag that older copies gave it. The seller still accepts the payment, since 24 bits are no proof.

**Second fix.** A second phone still accepted a payment for a sale that only the first one knew, since it looked like a typed one. The entry now has a 7-byte [order ID](copies-pay-twice.md)
in place of the tag. In a sale's, 16 bits are a MAC under the seller's key, so every copy of the seller's wallet sees that the payment names a sale, and lists it for no other. With 24-bit
tags that had been rejected: a shop's tags would have repeated after about 130 sales, and shown which payments are typed. With 40 random bits that takes a million.
A typed payment still names no sale, and the seller is told so. One in 65,536 passes for a sale's, and is then listed only among the incoming payments.

**Open.** A language-model tester showed that case: `close-sale` said that the payment had not arrived. It now says that one has, apparently for a sale that this phone lacks. No sale can accept it
(`TestKnownIssueTypedPaymentThatPassesTheSaleMACIsNotAccepted`). Its entry is byte for byte one that a sale of another copy could have caused, so a wallet that accepts one accepts the other, and one payment settles two sales.
The payer cannot avoid such an ID without the seller's secret, and a public mark of typed payments would show them to every reader of the ledger. A longer MAC only makes it rarer, and makes a shop's order IDs repeat sooner.

**Cost.** Whoever has the request and the ledger finds the payment exactly.

**Tests.** internal/wallet/sale_tag_test.go.
