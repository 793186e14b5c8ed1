# No callback followed a deadline that passed while the app was stopped

**Found by** a language-model tester, by reading.

**How it showed.** An app that follows `OnUpdate` kept showing a payment as queued or sent after a restart, although `GetPayment` said `unconfirmed`. The same held for carried codes.

**Cause.** `Open` discarded the callbacks of loading, because its caller had no `Client` yet.

**Fix.** Those deadlines expire again a second after `Open`, and report the payment's state at that time.

**What failed first.** Delaying the discarded callbacks by a second reported a payment as unconfirmed after a receipt had confirmed it (`TestRandomOperations`, seed 102).

**Cost.** Each `Open` reports an unconfirmed payment again.

**Test.** `TestDeadlineThatPassedWhileClosedIsReportedAfterOpen`.
