# A sale named a rejected buyer for another's money, and called its only payment old

**Found by** a language model, in Chromium, with the amounts checked against the ledger.

**How it showed.** A buyer's code was rejected, and another customer paid the same amount. The sale then read "Money arrived" above the rejected buyer's account. In another sale, a friend had sent the buyer's code
before the seller scanned it. The sale read "Already paid. This is no new money", and never turned green.

**Cause.** `DescribeSale` took the status from any arrival, while the card took the amount and the sender from the code. It also took "executed before the scan" to mean "taken before".

**Fix.** An arrival gives a sale its status only if the card shows that arrival's sender and amount, or no sender. A code that pays its sale makes it green, whoever sent it. Only another copy of the wallet can have taken
that payment before, so only a sale of an earlier session asks: it says that the money arrived before the scan, and has a button for a seller who has not given the goods.

**Not changed.**

- A restored seller is offered no payment from before its first proof, since a sale needs that proof and hides every earlier block. A backup of the files cannot know what its original has accepted.
- One typed payment in 65,536 passes for that of an unknown sale. Offering such payments would let two running phones of one seller accept one payment twice.
- A clock that is set back during a sale still moves a typed payment to "Other payments". The monotonic clock stops while a phone sleeps, so it is no better there.

**Cost.** None in speed. The wallet stores the IDs of the codes that the button has accepted.

**Tests.** `TestRejectedBuyerIsNotShownWithAnotherCustomersMoney` and `TestSaleWhoseCodeExecutedBeforeItsScanCanBecomePaid` fail without the fix.
`TestCodeThatWasSentBeforeItsScanPaysItsSale` replaces a test that demanded the wrong label.
