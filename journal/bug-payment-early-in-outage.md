# A payment that was entered early in an outage left at the reconnection

**Found by** a language-model tester, who cut real wallets' links for 300 s (privacy 9).

**Symptom.** 10 of 10 payments were confirmed 16 to 20 s after their wallet reconnected, which identifies the phone.

**Cause.** Only unsigned orders were delayed, and a wallet signs for four slots after its link is cut.

**Fix.** Once a wallet has seen its link fail, a long outage also delays the signed orders without an outcome. Signing only while connected
would have left the 15 s before the wallet notices. The transactions join any payment that is not delayed, since that shows the account anyway.

A stopped wall clock also hid an outage if no height was stored, or the chain was halted (known-money 33). The first connection now compares the
entry's clock with the stored one, or else with the stored wall clock, and so delays when it is uncertain.

**Open.** A wallet that is closed in those 15 s looks like one that is closed after a good send, and its resend is not delayed. Delaying all of
those would withhold the outcome of most payments of short sessions for up to an hour of online time, which they may never have.

**Cost.** A payment that executed just before the link failed learns its outcome up to an hour later, unless the user sends it directly.

**Test.** `client.TestPaymentThatIsSignedEarlyInAnOutageIsDelayed`, `client.TestStoppedClockDoesNotHideTheOutageOfAWalletThatNeverConnected`.
