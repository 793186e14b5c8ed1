# A seller's later query showed that a reply had been late

**Found by** the test with twin wallets, in its 129th case; the default run has 12.

**How it showed.** Two copies of a seller's wallet got the same replies, one of them each only after its next packet. In the tenth packet one asked for a page and the other for arrivals, so a guard could tell a slow or delayed phone.

**Cause.** An open sale repeats `RequestIncoming`. After a late reply the request is renewed one packet later, and the wallet ignored a statement that answered an earlier packet than its request.

**Fix.** Any statement starts the reading, and an older one leaves the request open. That was already the rule for the statement of an earlier session. Four searches of 1,500 cases each then passed.

**What remains.** A caller that waits for `QueryPending` to end makes its next call later after a late reply. The test's callers do not wait.

**Test.** `TestStatementStartsASellersReadingWheneverItsRequestWasRenewed`.
