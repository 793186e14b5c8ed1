# Tests that failed now and then

**Found by** CI, and by language models that repeated the tests.

| test | cause | fix |
|---|---|---|
| `TestEndToEndUpgradeUnderLoad` | After the validators had stopped, it counted the signed payments once. The last block had confirmed all of the load's, and a wallet signs only with its next packet | The load runs until a signed payment without an outcome is seen. The queued list is awaited too |
| The same, for 0.2.0 | Its list was queued after the stop, but from 0.2.0 on a wallet signs only while it has a session. With 40 s between the two steps it never signed | The list is signed first, and its wallet paused, as for the later releases |
| The same, for 0.1.0, with 15 processes for each core | The load ran for minutes, so each wallet had over 50 payments and pruned its oldest | That many may lack a status. The balances still count each payment once |
| `TestRestartAdmitsNoReplayOfAnEarlyCohort` | A later cohort's packet was in flight at the restart, and was dropped within the test's 10 ms at six of ten phases of the timers' grid | Only the first cohort's packets reach the middle. It still requires exactly one drop |
| `TestSlotFramesArePacedAndPauseWhileTheUplinkIsBusy` | The pacer counts from its last check of the uplink, up to a tick before the pause ends. It failed by 0.3 ms at one phase | The window has the same width, and starts a tick earlier |
| `TestDelayedRequestDoesNotBlockTheRefreshAfterASale` | In 3 of 128 runs the random delay ended just before the sale, so the test's only call found an older query in progress. The page repeats that call | The test repeats it too, within the same six slots. It still fails if a delayed query blocks the refresh |
| `TestEndToEndRecipientUsesOnlyThePage` | Its camera took a screenshot for the part that the page showed before and after it. On a loaded machine the parts can make a whole cycle meanwhile, so the recording lacked one. This is by reading; it failed in one run | It decodes each screenshot |
| `home-routers` | Its last validators must start before the genesis time, which was 20 s away. That was too little in two runs with 15 processes for each core | It has 60 s, and awaits the first block |
| `TestOneActiveWallet`, seed 77977 | The model counted a row against the wrong one of two payments for one debt | It counts only the transactions of the payment that it checks |
| `TestOneActiveWallet`, seed 364232 | A copy that continues dismissed the edit of a row that it had abandoned. The model allowed `dismissed`, which says that another wallet may have paid, only for the abandoned row itself | It also allows it for a row that replaces that one |

The grid's phase was the product's part. `gridtimer.RoundUp` compared a simulated time with the process's origin by the wall clock, so simulated time depended on the instant at which the machine had booted.
A time without a monotonic reading is now on a fixed grid (`TestGridOfSimulatedTimeDoesNotDependOnTheMachine`). The product passes only monotonic times. To try another phase, add an offset to `simulatedGridOrigin`.

## Repetitions

The default suite ran 13 times on a loaded machine, at eight phases of the grid (four runs omitted the replica, the simulator, the ledger and the exhaustive models), and the tests of real processes twice, with up to 15 processes for each core. The table has every failure but one.
In that one, `TestEndToEndUpgradeUnderLoad` of 0.1.0 still had 13 unconfirmed payments three minutes after the upgrade. Its validators had been down for about two minutes, after which a wallet delays its payments on purpose, but that is not traced.
