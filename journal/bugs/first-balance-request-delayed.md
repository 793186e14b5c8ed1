# A wallet's first balance request is delayed after its query has left

**Found by** a language-model tester, on three validators.

**Symptom.** A wallet that has never connected runs `wallet balance --wait 185s`, and gets a signal after 135 s. The amount arrives at once. The command times out with "no answer yet; the wallet keeps asking", and shows "Incoming: Not checked yet".

**Cause.** `advanceOnlineTime` draws `queries.leavesAt` for an unsynchronized wallet too, over an hour since it has had no session. Its `QueryFind` leaves at the reconnection anyway, so the delay of the pages hides nothing. The command ignores `Balance.QueryDelayed`.

**Control.** Before balance requests were delayed, the command succeeded 3 s after the signal returned.

**Fix.** An unsynchronized wallet delays no request. The command says when its check is delayed, and how to send it at once.

**Rerun.** The tester's script passes.

**Test.** `TestFirstBalanceRequestIsNotDelayed`.
