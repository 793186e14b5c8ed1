# Tests that were loosened, and their state

A language model listed every fault test that had been changed or exempted, and another went through that list. Runs were on a shared 32-core machine with a
load average of 45 to 120. [replaced-tests.md](replaced-tests.md) and [second-reading.md](second-reading.md) have the earlier readings. The first sections are second readings of the changes below them.

## Second reading of 0bbdbba and 0be66d5

By a language model that wrote neither commit.

| test | verdict |
|---|---|
| `TestUnnamedCurrencyInTheHeaderRowIsRefused` | **Justified, and stricter but for one check**: the refusal of KES no longer had to name KES. That is restored |
| `TestPunctuationBetweenAMultiplierAndItsCurrencyHidesNoScale`, `TestDateTotalOrUnitNumberIsNoScale`, `expectWrongRefusal` | **Justified and stricter.** Every title is kept, and each requires the total or the reason of the refusal |
| `TestRegistrarSubmitsANameWithAnArabicComma` | **Justified and as strict.** It fails without the check of the genesis format. On a network that began with 0.1.0 the registrar is still refused, as the office guide says |
| `TestHalfSignedFormat1ProposalWithAnArabicCommaIsRefused` | **A weaker goal, justified.** It required a usable proposal, and now a refusal with a remedy, since no such proposal may execute. On four validators, the remedy paid the row once |
| `TestSupersededFormat1ProposalWithAnArabicCommaDoesNotExecute` | **Justified and as strict.** It fails without the fix, but its proposal has the current format. `TestKnownIssueLedgerApprovesANameWithAnArabicCommaUnderBothIDs` now requires the refusal of a superseded one of format 1 |
| `TestOfflineProposalDoesNotPayAFormat1NameWithAnArabicCommaAgain` | **Justified and as strict.** Only its setup changed, and it fails without the comparison of names |
| `TestPayoutOfFormat1WithAnArabicCommaIsFoundByItsName` | **Justified, and weaker**: its proposal now executes before it is submitted. Its genesis is not of format 1, and the tests of these names passed with every correction of such a payout refused. `TestFormat1ProposalWithAnArabicCommaIsAcceptedOnlyIfExecuted` now fails then |

## Second reading of d5be69b and 21639c7

By a language model that wrote none of these changes.

| test | verdict |
|---|---|
| A refreshed backup of `data/` alone | **Justified and stricter.** The same files, and the mark must now outlast the logs. It calls `persistLogOverwrite` itself, so by reading it does not cover the call in `openReplica` |
| Keys of an earlier `init` over a new one | **Justified and stricter.** The installation must now succeed, and give a copy |
| The history test | **Justified and stricter.** One timeout for all members again. By reading only |
| Two distant mixes | **Justified, but weaker.** The known issue moved from 0.88 s to 1.08 s. Its control at 0.68 s is gone, and no test pays through the fixed pair: the two new ones check only the sets. The original case, run as an ordinary test, lost slots in 2 of 9 runs, for 1 and 7 of 16 phones |
| `Safe to stop` after a restart | **Justified and stricter.** The same steps, with 60 samples in place of one |
| An excluded deaf member | **Justified and as strict.** The same steps and condition |
| `TestStatusTellsTheTruthUnderFaults` | **Justified.** It requires the new `no`, waits until that ends, and keeps every assertion. Only the timeout of `WaitForStatus` bounds that wait, not the documented four slots |
| A member before its admission | **As strict.** A field was renamed |

## Second reading of the history, block log, origin and fork tests, and of CI

By a language model that wrote none of these changes. The last four tests changed between 008f56f and a18b39e.

| test | verdict |
|---|---|
| The history test, 015e049 | **Justified.** The same faults hit the open segment, and every early segment must go, not only the first. Looser in two ways: a file may outlast the status that counts it as deleted, and each member has its own 2 minutes. Passed once, with 19 s for that step. Its stated reason for waiting is wrong: `WholeCount` counts every file that the last survey saw, damaged or not. By reading, the race is with a segment that is unsurveyed or was fetched since |
| `TestBlockLogContinuesAfterAnUnreadableLastPage` | **Justified and stricter.** It keeps the open and the append, under a file system that fails more writes, and reads every record after the repair. It fails without `pageClearingFile` |
| A copy with new file times | **Justified**: with a genesis of 1970 the original would count as a copy too. The mocked `statx` only shifts times, and the original is now checked. **Weaker since 05d83ca**: the key file's shifted times decide both cases, and the origin tests passed with either rule for new signing times removed. `TestNewTimesOfTheSigningFilesAloneMarkACopy` fails for each |
| A restore without birth times | **Justified and as strict.** The old case stays a known issue, without generations, and the intact directory is now checked. The generations are mocked, and the origin tests passed with a real reader that returns 0. `TestInodeGenerationsOfTwoFilesDiffer` fails then, on ext4 |
| A transition at the next height | **Justified and stricter.** The same steps, with the abandoned certificate sent as well. One approval must give three blocks in five slots. Only the workaround of a second approval is gone |
| A late approver | **Justified and stricter.** The same steps and assertion. The refusal is now required, and a reply from before the restart must not make the disk stale |
| `.ci/run` since 518807f | **Justified and as strict.** The three patterns for 32-bit ARM are disjoint and match all 604 tests that are listed natively (203, 198 and 203). The omissions are the same. Each part has 30 minutes, which bound no behaviour |

## Second reading, c81e7dc to 2d7421b and the wallet's checker

By a language model that wrote none of these changes.

| test | verdict |
|---|---|
| c81e7dc, d248592 | They only add tests |
| 84db7d7 | The same steps, moved to `payFirstPartAndClose` |
| 2d7421b | Stricter: `TestWorksheetCells` also requires the colour of a `[Red]` format. The other changes add cases |
| 1bc05e5, `TestListOf250RowsOf30BitsTakesThreePackets` | **Weaker** by a recorded cost, but no test bounded a list with a caller's key. `TestListWithACallersKeyTakesTwoMoreSlots` does. The benchmark sets `IsKeyNew`, so it does not measure that cost |
| The checker accepts an outcome from the history | Necessary, but **too wide**: it also accepted "already paid" for a device's own execution. It now requires another device's |
| The checker exempts a code or query of a replaced key | Stricter than at 6053d1e, but **too wide**: it exempted every device that a restore had retired, also under the same key. It now compares the keys. Seeds 0 to 167 and 1000 to 1039 pass in both modes |

## Second reading, 6053d1e to 5d0d94e

A language model that wrote none of these changes read every test, scenario and checker hunk that removes a line, and the successor of each of the 62 tests whose name is gone.

| test | verdict |
|---|---|
| The slow-clock test | **Weaker.** It forbade `unpaid`, which no open payout reports any more, and the paid row is `payable`. The known issue is back |
| `TestEntryWithMixKeysCannotCensorItsPhone` | **It hid a regression.** Its seed takes 12 slots, and 2 of 16 took 70 and 90, against the bound of 60. Now a known issue, whose test also requires 360 of every phone |
| `TestReviewRefusesACorrectionThatBecomesARepetition` | **Deleted.** Restored for format 4, and passes. A correction that only withdraws rows is now accepted, and adds nothing |
| The four `TestFormat3…` threshold tests | Same steps. The withdrawal had no case in format 4; added, and passes |
| The record counts in `commitOptionalState` | Had become lower bounds; exact again |
| `overload-small.toml` | Harder load, and a derived `drain_s`. **Its passing run had 46 payments a packet**, and order IDs have since left 25. At 25 the busiest phone needs 930 s, so the same formula gives `drain_s = 980`. [Run since](#second-reading-of-the-scenarios-and-ci-since-030) |
| `carried*.toml`, the churn checkers | Stricter, since every payment needs an outcome. The two scenarios were [run since](#second-reading-of-the-scenarios-and-ci-since-030) |
| 40 to 24 payments in one packet (two tests) | The recorded cost is 25, which they now require |
| Two rows a payment in `TestStoreWithCommitsOf160Milliseconds…`; other recipients or `--repeat` in the wallet's list tests; the third sale of `TestSaleThatAReplacedKey…`; the weekly remainder; `TestApproverIsToldOfACorrection…` | Weaker by a recorded cost or change of rule. Each still asserts the rest |
| `TestUnansweredRequestReachesFewExits…`, `TestOneDroppedPayment…` | Pinned exits reverse the first on purpose, and it still requires fresh exits for cover. The second compares the same datagrams |
| `TestOldApprovalsDoNotReleaseLostDisks` | The second restart needs no approval now. The lost disks must stay stale until its block, at every step |
| `TestKnownIssueReadmittedMemberHasNoMixKey` | Gone with readmission, whose refusal `TestRemovedValidatorErasesItsVoteKey` requires. The cost is recorded |
| Half of a paid file, the withheld row, the false transition, `TestSlowLookups…`, the origin tests, `TestVerifyFilesNamesEachDamagedFile`, `TestEndToEndWeek`, `TestUpgradedBackupDoesNotPay…` | As strict or stricter |
| The two tests of restored roles | Their steps changed; the original steps pass too |
| Mesh restart, 400 ms | Unchanged in this range. The extra time is the challenge's round trip |
| The other former known issues | The same right result. Some leave a narrower known issue, such as the offline seller, the colour and the decimal comma |

## Second reading of the scenarios and CI since 0.3.0

A language model that wrote none of these edits read them, and ran each scenario once at 008f56f. The 32 cores were shared, with load averages up to 615, and the disk was saturated during the first
12 minutes of the first run and the first 8 of the second. Every record passed the benchmark's check with all payments confirmed. **None passed `bench invariants`**, and none was repeated on an idle machine.

| scenario | last outcome after the load | `drain_s`, and in 0.3.0 | longest lag of a phone worker | `bench invariants` |
|---|---|---|---|---|
| `overload-small.toml` | 975 s | 980, 400 | 79.4 s | `missed_deadline` for 2,260,038 of 2,818,571 payments, by up to 79.4 s. `underfull_block` at heights 6 to 11, which were about 69% full |
| `carried.toml` | 233 s | 900, 60 | 4.0 s | `missed_deadline` for 2 of 224,956, by up to 1.3 s |
| `carried-long-outages.toml` | 1,382 s | 3,900, 60 | 3.2 s | `missed_deadline` for 2 of 224,956, by up to 1.5 s |

The deadline counts from a payment's scheduled arrival, and no miss exceeds its run's lag. So the lag can explain them, but the record has no lag for each payment to prove it. The first run says nothing about deadlines or full blocks.

| edit | verdict |
|---|---|
| `overload-small.toml` | **Justified, and as strict for the busiest phone, but weaker for the others.** Its packets held 23 payments and not 25, so it needs 101 and has 120 s for lost slots, in place of the intended 200. The limit stays. Only 32 phones, each with over 800 payments, ended after the 550 s of 0.3.0. But one limit covers all phones, so a network that drained 500 s later would pass too. The scenario of 0.3.0 is therefore kept, with its limit, as `overload-small-even.toml` |
| `carried.toml`, `carried-long-outages.toml` | **Justified and stricter.** Every payment now needs an outcome, and both runs would have failed at 60 s, during a wallet's documented delay. The limits are 3.9 and 2.8 times what the runs needed, so they detect a lost payment, and not one that waits too long |
| `.ci/run` | The timeouts of 50 minutes bound no behaviour. The two ARM patterns together match every test. Emulation newly omits two tests and the expected failures, none of which 0.3.0 had, and they run natively. As strict. Since then, the timeouts and omissions of 0.3.0 have been restored, with three parts for 32-bit ARM and two for the race detector |

## Restored

| test | change that was undone | result |
|---|---|---|
| Promise checkers under churn | `no_outcome`, `missed_deadline`, `send_rate` and the backlog rules were off. Every phone is now online after the load, and the other rules exempt only a phone's own offline periods. | **Two bugs**, fixed: [bugs/brief-outage-delays-an-hour.md](bugs/brief-outage-delays-an-hour.md). `phones.toml` and `carried-churn.toml` then passed under both schedules, within their unchanged limits, in one run each |
| Order of the datagrams in `TestPhoneDoesNotAvoidAnHonestEntry` | The test network had stopped reordering them after a failure. Two cases now do. | **A bug**, fixed: [bugs/reordered-header.md](bugs/reordered-header.md) |
| The same test, cb0e52e | Seed 4 and the period of 133 s run beside seed 3 and 61 s. | Passes |
| `TestRandomOperations` | No code that had not executed needed an outcome. Now only one whose key was replaced is exempt, which is a known issue. The exemptions beyond 128 sequence numbers were already gone. | 300 seeds pass |
| `TestEndToEndUpgradeUnderLoad` | It carried no signed list across the upgrade from 0.3.0. The wallet is now paused once it has signed one. | Passes from all three releases, in one run |
| Mix timing | Departures have their margin of 10 ms again. Only the two checks of paced frames keep 25 ms. | Passes |
| Withheld or trickled hand-off | It was allowed 0.75 s. `TestFaultyHandoffDelaysABlockByAtMostHalfASecond` has the target. | Passes; a withheld one costs 0.44 s |
| `TestRandomListsWithRandomKeys` | It stayed below 64 transactions. A second test has 250 operations. | 50 seeds pass |
| Links and disks, 30 slots | Run once with `-all-faults -slots 30`. CI keeps 6 slots, since this took 16 minutes on four threads. | All 56 cases pass |

A later run of `carried-churn.toml` under `poisson` (f28d080) **failed** `no_outcome`: 2 of 3,762 payments were unsigned after the drain. One was [a bug](bugs/outage-flags.md), now fixed.
The other is **unexplained**. Its phone had no acknowledgement from 60 to 106 s, and sent packets at 147 and 204 s and over 20 more; its payment of 166 s was unsigned at 380 s. The documented delay is none, or under
141 s of online time if the packet at 147 s did not count. The record has no wallet state, and the scenario was not rerun.

## The original was wrong

| test | why | now |
|---|---|---|
| `overload-small.toml` | With `sender_zipf = 0.25` the busiest phone has 2,306 payments, and its packet holds 46. That takes 510 s, and the original run ended at 350 s. | 0.25 again, and the original 200 s count from that phone's earliest finish: `drain_s = 560`. With 400 s, 235 of its payments were left, and it had sent 46 in each of the last 30 slots. With 560 s the record passed. One run each |
| `carried.toml`, `carried-long-outages.toml` | They required no outcomes, and their 60 s are shorter than a wallet's deliberate delay. | `drain_s` of 900 and 3,900. `churn.toml` was not rerun |
| Mesh restart, 250 to 400 ms | The challenge against replays added a round trip. 300 ms, which a reading had found sufficient, failed in 2 of 100 runs. | 400 ms |
| `TestValueThatAMergedRangeHidesIsRefused` | Its fixture had the remark "cancelled", which now refuses the row. | A name in that cell; the same assertions |
| The checker's case "unconfirmed payments with churn" | It asserted the exemption. | It requires `no_outcome` |

## The original still fails

Both are in the README's known issues. No new fix was tried.

| original | why it fails | test |
|---|---|---|
| The phones of a failed entry keep their slot | A phone learns of a dead entry only after its packet has left. Late batches had fixed that, and [were removed](entry-failover.md#late-batches-removed) because they identified phones. | `TestKnownIssuePhonesOfAnEntryThatFailsLateLoseTheirSlot` |
| Blocks resume with one of four validators down and one rolled back | The rolled-back one [abstains](restart-rounds.md#the-repair), since its lost vote could otherwise fork the chain. | `TestKnownIssueRollbackWithinAHeightHaltsThreeOfFourValidators` |

## Restored earlier

| test | where |
|---|---|
| The simulator's lost blocks, clock check, runs without a verdict and honest genesis member | [bugs/weakened-simulator.md](bugs/weakened-simulator.md) |
| Faulty mixes of `TestRandomRosterChangesAndRestarts` stopped withholding bundles | 55da4aa removed the exemption |
| The clamped clocks of `TestRandomArrivals` | 3dfbf79 removed both clamps |
| `no_quorum`, `underfull_block`, three `TestOldPaymentIsNoArrival…`, `TestMissingAmountsOfAList`, `TestUnexplainedEntryDelaysAnUnstartedList…`, `TestFastPhoneClockHidesNoArrival`, the exact count of frames, the workers' lag | replaced-tests.md and second-reading.md |

## Left as they are

These were not rerun in their original form.

| change | reason |
|---|---|
| The stale-vote check after seed 78008; `nine_exits`; `missed_deadline` from `handed_ms`; 50 accounts in the proposer attack; the backups of an avoided entry; four answers in the test wallet; the lists of the double tap; `startLoad`; `payUnrelated`; the rerun and pruning tests; `TestPartsAndTagsAreStable` | A second reading found each necessary or as strict, in the two files above or in fault-tests.md |
| `TestLinkBudget`; drain times of 1.5 and 2.5 s; 721 B in `packet_size`; 40 datagrams in the test of identical uplinks; recovery from a packet's named slot; the size of a list start | They followed changes of the protocol. All captures must still be equal, and `TestListStartWithAFullPartFitsAPacket` bounds the last |
| The simulator sets no clock back before block 1 | A validator must wait for the genesis time |
| The audit counts a frame as sent if any datagram follows it | It slightly favours the product, by an amount that is still not measured |
| Random restarts approve as often as needed; seed 1951 was dropped | The restart protocol was replaced, so that seed has no schedule. A restart that needs a second one is not bounded there |
| The run on separate machines passed with four times the phones' cores | It needs those machines. The failed run stays in the guarantees |
| Carriers do not count as paying in `traffic_dependence` under churn | A carrier is chosen for being online, so its traffic differs without a leak |
| The wallet page's clock stops during a navigation | Taps on a slow page remain untested |
| CI omits `test/faults/run`, `TestFailoverBudget`, `TestLoopsOfOneTokenCannotDisplaceABundle` and, on ARM, the slowest tests | Time, and 240 validators for the third |
