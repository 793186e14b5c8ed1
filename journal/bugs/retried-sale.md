# The retry of a sale's payment is not linked to the sale

**Found by** a language-model tester, as a lead. It repeats on an in-process network.

**How it shows.** A sale's payment is rejected for lack of funds, and `retry` pays it. The request then still reads "Rejected. This payment moved no money", so the buyer may pay again by other means.
The seller's incoming payment does not name the sale.

**Cause.** A retry is a list of one row under a key of its own. The ledger has recorded the sale's order ID as rejected, and a summary describes one payment.

**Fix.** A sale's payment has no amendments. The one check that every retry and correction passes refuses it, and says to ask for a new request. The page had hidden only its retry button.
A request whose payment 0.3.0 has retried shows that retry.

**Cost.** The seller makes a new request.

**Tests.** `TestRejectedSaleIsPaidOnlyByANewRequest` replaces the expected-failure test, which needed the retry. It makes the same two assertions on the new request. `TestRequestThatVersion3RetriedReadsAlreadyPaid`.
