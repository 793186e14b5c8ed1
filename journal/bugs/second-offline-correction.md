# A second offline correction named a funding account that paid nothing

**Found by** a language-model tester.

**Symptom.** The first offline correction of a payout of 0.2.0 said that its payers may pay from their own balances. The second said only "Funded by" the office, and the worker paid.

**Cause.** `--replaces` took any funding proposal as proof that the payout holds its own money, although a correction of an unfunded payout is one too.

**Fix.** A correction inherits the doubt of the proposal that it replaces, as a signed note, and its description states the exception. An online approver takes the answer from the ledger.
The earlier source stays in the signed base: without it, the ledger rejects a new `--from` in a funded payout.

**Cost.** Offline corrections that follow a correction of 0.3.0 state the exception also for a funded payout.

**Test.** `TestEveryOfflineCorrectionOfAnUnfundedPayoutStatesThatItsPayersPay`.
