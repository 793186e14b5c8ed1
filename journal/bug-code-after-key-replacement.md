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

**Still open.** A code that no key of the account has signed gets no outcome (`TestKnownIssueCodeOfAnotherKeyGetsNoOutcome`). Anybody can make one, for any account and sequence number, so a
proof that its number is closed would let anybody count any account's payments. An answer without a proof would let an exit make a seller refuse a valid code.

**Tests.** `state.TestOnlyAnExecutedTransactionOfAReplacedKeyIsAnswered`, `client.TestInvalidCodeDoesNotBlockTheOldOutcomeOfALaterOne`.

**Open.** `TestKnownIssueOldCodeOfAReplacedKeyGetsNoAnswer`. The state could keep each account's sent checkpoint at its key replacement, and the exit could search from there. That was designed and not built:
every answer has the account's present count, so a carrier could then follow the account for ever, and a new key is the only way to end that.
