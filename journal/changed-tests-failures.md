# Tests that changed with proposals, cut links and overload

No fault test may be loosened in place of a fix. A language model that had written none of the changes read every test, emulator and CI step that was modified or deleted since f4987e04.
It ran the doubtful ones with other schedules, and did not run the replacements against the old code. No existing scenario, seed or fixture changed, and no rule of `lab/invariants` or `lab/bench/check`.

## Made stricter again

| lost check | now |
|---|---|
| `TestRemovalIsRefusedWithoutAReachableQuorumUnlessTheCheckIsSkipped` required the refusal to remove a dead member while half of the stake is unreachable. Its replacements have no such case, since no proposal passes in a halt. | `history.TestRemovalOfADeadMemberIsRefusedWithoutAReachableQuorum` |
| `TestOperatorCommandsSetUpANetworkAndRefuseMistakes` gave a descriptor to `roster submit`, which is gone, and expected a refusal. | It gives one to `genesis assemble --parameters`. |

## Weaker

| test | change | why it stays |
|---|---|---|
| `TestExitThatAloneApprovesARestartLeavesTheRoutes` | The known issue's test required a payment that the exit already held to reach a block. This one approves 4 s into a slot, and requires that later payments avoid the exit. | The exit still hands off nothing. See below. |
| `TestNewMemberDoesNotHelpToExcludeADelayedEntry` | It ignores a certificate of a slot before its fault. | The restart in its set-up can cause one, rightly. The fault and the other assertion are the same. |
| `TestRemovalThatWasApprovedBeforeAHaltWaitsUntilTheHistoryIsRepaired` | The removal is approved just before the halt, and replaces no earlier change. | No approval is saved in a halt, and proposals do not replace each other. The damage and the limits are the same. |
| `TestDistantSuspectIsAwaitedUpToTwiceTheRoundTripLimit` | A suspect at 1.08 s is now awaited, and one at 1.68 s is not. | That is the [fix](distant-members.md#pairs-and-the-distant-validators-own-transactions). The tests that bound one faulty mix's delay are unchanged. |
| `TestKnownIssueMostOfALayerMovesAPhoneOffItsEntry` | It has 13 dropping middles of 14 in place of 5 of 6, and the mixes send probes. Emulated ARM omits it. | The [bound on cuts](cut-links.md#a-bound-that-holds-for-any-reports) leaves the bug open. With 5 of 6 only some phones move, so that schedule can assert neither result, and no test runs it. The other tests that emulation now omits are new. |
| `TestHalfOfALayerCannotMoveAPhoneOffItsEntry`, and the tests of cut links in `chain` and `route` | They were added after f4987e04, and first required more: five dropping middles of six, and the avoidance of every cut link. | The same bound, which trades those for privacy. The README has the row. |
| Two steps of `.ci/run` | `go test -timeout` is 55 minutes in place of 30, as in the other long steps. | It only ends a hang. These tests run in simulated time, and keep their own limits. |

The lone approver's test has one instant, at which the certificate precedes the next packets. With an approval at 2 or 6 s no phone lost a slot either (one run each). At 7.5, 9.5 and 0.5 s, 4 to 16 of 30 phones lost one slot, and
none lost two (five runs each, with three exits). So a late approval costs what the exit's death would. The changelog had said that it costs nothing.

## Emulators

| emulator | change | verdict |
|---|---|---|
| `netem`, `inprocess` | A socket has a second receive queue, which in `inprocess` doubles its room. A datagram that overflows in `netem` costs no `datagram_cpu_ms`. | This follows the product on Linux. It is kinder than before to a validator behind a tunnel, which pays for such a datagram too. |
| `phonenet`, the harness of `mix` | Every live mix's hop report is in the next block, even if the test has cut that mix off. | These have no consensus. The tests in `inprocess` send the reports over the faulty links. |
| `sim` | With an odd seed, roster changes are proposals. | The checker gained a property and two mutations, and lost none. Even seeds still sign their changes. |

## As strict or stricter

| tests | why |
|---|---|
| Known issues that became ordinary tests: the dropping mix, the mix without a link, two distant mixes, the death of a busy entry, the stale balance, the busy seller | Each has the same schedule and limit. |
| `TestFloodOfOneHostDoesNotMakeAnEntryBusy` | The flood may count as 1 phone in place of 1,500, and includes a replayed valid handshake. |
| `TestTransactionOfADistantValidatorReachesABlock` | Three blocks in place of eight, and a live validator too. |
| `TestTenthOfTheMixesDroppingPayloadCostsNoPaymentAfterTenSlots` | No lost slot in place of 35%. |
| `TestFaultyExitsFrameNoMiddle`, `TestEarlyBundlesCannotEndTheWaitForHonestOnes` | No honest middle may be named, where three could. The bound on named middles is gone, so an entry may name every faulty one. |
| `TestDroppersStayWithinAThirdOfAShrunkLayer` | Deleted with that bound. The directory now bounds an entry's cuts, and has its own test. |
| `TestBusySellerWhoAlsoPaysKeepsUp` | Four slots in place of seven, and one more workload. |
| `TestSellerReadsTheNewestOfABacklogFirstAndCreditsEachOnce`, and the tests of arrivals in `state` | The first answer must prove the whole balance. |
| `TestRestartResumesANetworkThatLostHalfOfItsDisks` | The request without a credential is still refused, now for its token. |
| The other tests that change a roster | They use proposals, with the same faults and limits. Those that time the change within a slot approve one block earlier. |
| The two tests of a repeated `roster submit` | Deleted with the command. |
| `TestOverheadOfAThirdOfThePeersFitsASlowUplink` | Its request grew by 2 B with the heartbeat. |

## Found by running everything together

| failure | cause and change |
|---|---|
| `history.TestLargeNetwork` failed once on a busy machine. | The test network started a service before it registered it, and dropped its first survey if that came in between. All peers were then penalized, so none was asked to rebuild a piece. A sleep at that point gave the same request counts. The service is now registered first. No assertion changed. |
| `TestExitThatIsNotInUseHandsOffInTime` failed in every run. | An excluded exit sent an empty hand-off as soon as the plan arrived. Now only its actions leave then. The test is unchanged. |

Emulation omits `TestPhonesOfAnOverloadedEntryTakeTurns` and three of the four seeds of `TestRandomBalances`, which took 10 and 7 minutes there. They run natively and with the race detector.
