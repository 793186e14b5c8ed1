# The receipt of an expired code was called false

**Found by** a language-model tester, on real processes.

**How it showed.** A seller sent a code after 64 later ones, whose receipts the buyer had skipped. The buyer's wallet said that the receipt proved nothing, and kept the void code.

**Cause.** That receipt has no entries, so the wallet infers them from its own transactions. The search began with the expired one, and used up its hashes on orders that had it.

**Fix.** It then tries the likely order without one transaction that may have expired. If that fails too, as with two unsent codes, the error asks for a balance check and no longer blames the receipt.

**Cost.** At most 65,536 more hashes for a wallet with over 64 open transactions. **Test.** `TestReceiptOfAnExpiredCodeGivesANewCodeOrARemedy`.
