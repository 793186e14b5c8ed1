# A paid code got no outcome after its buyer's key was replaced

**Found by** language-model testers, on real validator processes (wallet 2, record 1 and 2).

**Symptom.** A seller who missed the reply and returned after 30 blocks had the money, and "Unconfirmed. Keep the goods" for ever. A stale code
of the old key did the same to a later, valid code.

**Cause.** The exit checked only the lowest sequence number's signature, against the current key.

**Fix.** Any valid signature authorises a submission. Failing that, the exit looks for the transaction in the account's latest 16 blocks.
An unconfirmed code also no longer hides its payment from its own sale, so beyond that reach the seller can accept it.

**Rejected.** Settling the code from the seller's incoming entry. That entry has a sender, a sequence number and an amount, which two codes for two
sales can share, so a buyer could have made one payment confirm both. The tag of format 4 does not settle it either: the buyer chooses the tag apart from the sale that the signature names.

**Cost.** Up to five signature checks for a submission that has not executed. Whoever holds an executed code can count the account's
transactions for 16 of its blocks, even after a key replacement.

**Still open.** A code that no key of the account has signed gets no outcome (`TestKnownIssueCodeOfAnotherKeyGetsNoOutcome`). No fix keeps the other promises:

1. Anybody can make such a code, for any account and sequence number. A code of a replaced key that never executed is the same to an exit, since the ledger keeps no old key.
2. An outcome needs a proof, or a faulty exit could make a seller refuse a code that then pays.
3. The proof must show that the sequence number is closed, or that the signature is not the account's. The first lets anybody count any account's payments, by asking for each number. The second
   opens the account's leaf, whose public half holds that count, and proves nothing about a code that executed under an earlier key.

**Tests.** `state.TestOnlyAnExecutedTransactionOfAReplacedKeyIsAnswered`, `client.TestInvalidCodeDoesNotBlockTheOldOutcomeOfALaterOne`.

**Open.** `TestKnownIssueOldCodeOfAReplacedKeyGetsNoAnswer`. A header commits to an old entry only through its account's leaf, so every verifiable answer has the account's present count. An exit cannot tell the seller from
anybody else who has the code. If it answered without a bound, that holder could follow the account for ever, and a new key is the only way to end that. So some bound must exist, and this case is the one beyond it.
The payment still arrives under its sale's order ID, and only that sale can accept it.
