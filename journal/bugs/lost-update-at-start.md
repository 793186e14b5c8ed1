# A change that coincided with `mobile.Start` was acknowledged and lost

**Found by** a language-model tester, with a driver that imports only `mobile` (wallet 1).

**Symptom.** `CloseSale` returned `paid`, the sale was then unpaid, and the same payment settled a second sale. A created sale vanished.

**Cause.** `Start` replaced the offline session without waiting for its calls. The old session committed after the new one had loaded the store.

**Fix.** Calls hold the wallet's lock for reading, so `Start`, `Stop` and `Close` wait for them. `Session.Close` also makes every later write
fail. This needed callbacks off the caller's goroutine first (bugs/listener-deadlock.md).

**Cost.** `Start` and `Stop` can wait for one commit.

**Test.** `mobile.TestReplacedSessionAcknowledgesNoChange`.
