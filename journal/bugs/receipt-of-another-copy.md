# A receipt of another copy's code settled nothing

**Found by** a language-model tester, on real processes; 0.3.0 has it too.

**How it showed.** Two copies of a wallet signed one request under different sequence numbers. The seller showed the receipt of the first. The second copy
said "The old code is void", and showed the same code, again and again. No money moved twice.

**Cause.** The receipt is matched by the order's fingerprint, and transactions are settled by sequence number.

**Fix.** If the receipt proves that a code with the order's fingerprint and order ID has paid, the order ends as already paid, and its own transaction is dropped.
That is the outcome that the ledger would give it. A first change had only corrected the message.

The order stays open, so that it can be cancelled, if its own code could still pay: one of 0.2.0 or earlier, or one that is over 128 sequence numbers later. It also stays open after a receipt
of anything but a payment. The seller then carries the new code.

**Cost.** None. On real processes, the first scan now gives "Already paid".

**Tests.** `client/copy_receipt_test.go`.
