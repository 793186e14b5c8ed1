# A listener that called the wallet deadlocked it

**Found by** a language-model tester, with a driver that imports only `mobile` (wallet 4).

**Symptom.** `Collect` never returned if `OnCarried` called `CreateSale`. `Pay` hung when a listener's `Pay` coincided with it. The money moved.

**Cause.** The client ran queued callbacks on whichever goroutine released its mutex. That could be a caller inside `Session.orderMutex`.

**Fix.** Callbacks run on a goroutine of their own, which exists only while some are queued. No caller's lock, and no goroutine of the
connection, is ever beneath one. Dispatching in `Session` alone was rejected: users of `client` hold locks of their own.

**Cost.** A callback may now follow the return of the call that caused it.

**Test.** `mobile.TestListenerMayCallTheWallet`.
