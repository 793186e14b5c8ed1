# A delayed balance request blocks the refresh after a sale

**Found by** a language-model tester, on three validators.

**Symptom.** A seller checks the balance during an outage of over two minutes. After the reconnection a code pays a sale. The page keeps the old balance, with its age and the sold total, until the delay ends.

**Cause.** `RefreshAfterSales` makes no request while `QueryPending` is set, which now includes a delayed one.

**Control.** Without the check during the outage, or before balance requests were delayed, the balance follows within two blocks.

**Fix.** It also makes its request while the pending one is delayed.

**Rerun.** The tester's script passes.

**Test.** `TestDelayedRequestDoesNotBlockTheRefreshAfterASale`.
