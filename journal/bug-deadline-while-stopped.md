# No callback followed a deadline that passed while the app was stopped

**Found by** a language-model tester, by reading.

**How it showed.** An app that follows `OnUpdate` kept showing a payment as queued or sent after a restart, although `GetPayment` said `unconfirmed`. The same held for carried codes, and for an order that loading held.

**Cause.** `Open` discarded the callbacks of loading, because its caller had no `Client` yet.

**Fix.** They run a second after `Open`, before any later one. **Cost.** Each `Open` reports an unconfirmed payment again.

**Test.** `TestDeadlineThatPassedWhileClosedIsReportedAfterOpen`.
