# A receipt of another copy's code settles nothing (open)

**Found by** a language-model tester, on real processes; 0.3.0 has it too.

**How it showed.** Two copies of a wallet signed one request under different sequence numbers. The seller showed the receipt of the first. The second copy
said "The old code is void", and showed the same code, again and again. No money moved twice.

**Cause.** The receipt is matched by the order's fingerprint, and transactions are settled by sequence number.

**Done so far.** The message no longer calls the code void, and says to have it carried. Any other wallet can do so, which gives the outcome. Settling the order from the
receipt was not attempted.

**Test.** `TestKnownIssueReceiptOfAnotherCopysCodeDoesNotSettleThePayment`.
