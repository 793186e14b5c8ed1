# A balance check omitted the newest incoming payment

**Found by** a language-model tester, by reading; the test reproduced it.

**How it showed.** `RequestIncoming` ended with a new balance, but without a payment that had arrived before the call.

**Cause.** The call joined a reading in progress, whose end an earlier statement had fixed.

**Fix.** Such a call starts another reading after that one.

**Cost.** The pages of the payments that arrived meanwhile.

**Test.** `client.TestRequestDuringAReadingListsTheNewestPayment`.
