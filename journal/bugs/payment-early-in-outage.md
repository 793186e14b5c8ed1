# A payment that was entered early in an outage left at the reconnection

**Found by** a language-model tester, who cut real wallets' links for 300 s (privacy 9).

**Symptom.** 10 of 10 payments were confirmed 16 to 20 s after their wallet reconnected, which identifies the phone.

**Cause.** Only unsigned orders were delayed, and a wallet signs for four slots after its link is cut.

**Fix.** Once a wallet has seen its link fail, a long outage also delays the signed orders without an outcome. Signing only while connected
would have left the 15 s before the wallet notices. The transactions join any payment that is not delayed, since that shows the account anyway.

A stopped wall clock also hid an outage if no height was stored, or the chain was halted (known-money 33). The first connection now compares the
entry's clock with the stored one, or else with the stored wall clock, and so delays when it is uncertain.

**A wallet that was closed in those 15 s** looked like one that was closed after a good send. A transaction is now stored as unacknowledged, until an entry acknowledges a packet with it.
The rule is that an outage delays every order of which a row could first reach the ledger at the reconnection. That also covers the queued rows of a partly paid list, which a tester had suspected, and
which did leave at once. A short session whose packet was acknowledged is not delayed. It costs one commit per packet with a new transaction.

**Cost.** A payment that executed just before the link failed learns its outcome up to an hour later, unless the user sends it directly.

**Test.** `client.TestPaymentThatIsSignedEarlyInAnOutageIsDelayed`, `client.TestStoppedClockDoesNotHideTheOutageOfAWalletThatNeverConnected`,
`TestResendOfAWalletClosedEarlyInAnOutageIsDelayed`, `TestRestOfAPartlyPaidListIsDelayed`, `TestAcknowledgedPaymentOfAClosedWalletIsNotDelayed`.
