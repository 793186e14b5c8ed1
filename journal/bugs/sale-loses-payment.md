# A sale lost its direct payment

**Found by** language-model testers (page 3, money 10b and 12; known-money 7 and 11 and known-core 18 and 19 by reading).

**Symptom.** The seller had the money and no sale could accept it: after another buyer's code, after 50 later payments, or with wrong clocks. A
restored backup called a spent code new.

**Cause.** Arrivals were hidden by guesses: the sale's state, the displayed history, a height for all discarded codes, and clocks.

**Fix.** Only a fact hides a payment: its block preceded the sale, or it has paid a sale.

- Clocks only move a payment to `OtherArrivals`, where its ID still selects it. Further buyers' payments are there too, and every code is listed.
- An unpaid sale makes the client read back to its height, and keep its first 200 candidates.
- A discarded code leaves its sender, sequence number and amount, until its payment cannot be listed again.
- A code for a sale of an earlier session is dated by the incoming payments before the page turns green.

Which sale a direct payment is for is the subject of bugs/payment-names-no-sale.md.

**Cost.** The wallet keeps more than 50 incoming payments while a sale is unpaid. A sale that spans a restart turns green one query later.

**Tests.** internal/wallet/sales_history_test.go, and `TestRandomArrivals` without its two exemptions.
