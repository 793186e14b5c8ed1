# The wallet died when money arrived

**Found by** a language-model tester, who read the page's address with `wallet run | head -2`.

**Symptom.** The process ended at its first notification, so the phone's link fell silent just when its account had been paid.

**Cause.** A write to a closed standard output raises SIGPIPE, which only a validator ignored. A reader that had stalled would have blocked the background checks.

**Fix.** `wallet run` ignores the signal, and prints notifications through the queue that a validator's log uses. A notification that nobody reads is lost, and the exit status later says so.

**Test.** `TestEndToEndWalletOutlivesTheReaderOfItsOutput` in `test/office`.
