# The retry of a sale's payment is not linked to the sale

**Found by** a language-model tester, as a lead. It repeats on an in-process network.

**How it shows.** A sale's payment is rejected for lack of funds, and `retry` pays it. The request then still reads "Rejected. This payment moved no money", so the buyer may pay again by other means.
The seller's incoming payment does not name the sale.

**Cause.** A retry is a list of one row under a key of its own. The ledger has recorded the sale's order ID as rejected, and a summary describes one payment.

**Still open.** No fix was tried. Refusing to retry or correct a sale's payment would end it, since the seller can make a new request.

**Test.** `TestKnownIssueRetryOfASaleIsNotLinkedToIt`.
