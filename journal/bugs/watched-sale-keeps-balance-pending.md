# A watched sale of a busy shop keeps the balance pending

**Found by** a language-model tester, on three validators. Fixed: see [the sale screens](../sale-screens.md#the-watched-sale).

**Symptom.** The page of an open sale is shown, and a payment arrives in most blocks. `wallet balance` waits for its whole timeout and fails with "no answer yet", although the balance that it prints is seconds old.

**Cause.** The command waits for `QueryPending` to end. `WatchSale` requests the incoming payments once a second, and each request during a reading starts another through `nextIncomingFrom`. The command also failed before that field existed.

**Control.** With only the page, or only the payments, the command succeeds within five blocks.

**Test.** `TestBalanceOfABusyShopIsAnsweredWhileASaleIsWatched`.
