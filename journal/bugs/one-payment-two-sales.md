# One payment settled two sales

**Found by** a language-model tester, on real processes.

**How it showed.** A buyer passed one sale's ID to `SignCode` as the key, and another as the sale. One of the shop's phones collected the code. On the other, the payment named the first sale, and the seller accepted it.
With its nonce in place of the opening, the same transaction was also a valid code for the first sale.

**Cause.** A transaction can name a sale twice: by its order ID, and by the commitment in its signature. The seller checked only the one that the code claimed.

**Fix.** `CarryForSale` refuses a code whose order ID has the MAC of another sale, and a transaction that it carries for another sale. A request of 0.3.0 or earlier has no MAC, so its code always needs the commitment.

**Cost.** A library buyer whose key is not the sale's ID is refused once in 65,536 times, and must sign under another key.

**Limit.** A second phone cannot recognise the order ID of a request of 0.3.0 or earlier, as with a typed payment.

**Tests.** `client.TestCodeWithTheOrderIDOfAnotherSaleIsRefused`, `TestRelabelledCodePaysNoSecondSale`.
