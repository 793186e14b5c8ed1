# Review of the tests that format 5 replaced

## Problem

A replaced fault test must be as strict as the old one, and its author cannot judge that. A language model that wrote none of the changes compared the tests of 406d9f0 with those of 0e7c319c.
It compared all test names (2,182 and 2,148), and read the changes to the tests of consensus, the simulator, `.ci` and the client's faults, and most of those of the ledger and the upgrades.
The deleted tests of the wallet, of payout files and of origins were matched **by name only**, against the tables of [wallet-rewrite.md](wallet-rewrite.md), [lists-by-name.md](lists-by-name.md),
[stated-totals.md](stated-totals.md) and [disk-identity.md](disk-identity.md). `test/faults`, `internal/lab/invariants` and the existing scenarios are unchanged.

## Weaker, and repaired

| test | what was lost | repair |
|---|---|---|
| About 25 upgrade tests of `ledger/state` | `setParent` upgraded to format 4, and no longer to the current one | They reach format 5. Seven stay, since they sign forms that it refuses |
| `TestPayoutsConserveMoney` | It ran in format 4 only, while a comment cited it for the approvals of format 5 | It upgrades at a random step |
| Two tests of `--repeats` coverage | Their online cases ran in format 4 | Format 5; the offline cases cannot be signed there |
| The delayed unfreeze, the ID of an approver's freeze, two open issues | Format 4 only, for one assertion each | Both formats |
| `TestRandomOperations`: liveness | Any wallet that said "replaced" was excused | That needs an executed transaction of another signer |
| The same: its timeout | It grew with the history for every device and mode | Payers have the old 20 minutes. Only the seller of an aged account gets more, for the 384 real entries that each `drop-records` adds |

All of them pass, so the gaps hid no bug. The tests of unfunded payouts (`KindApprovePayout` and its revisions) stay in format 4, which is the last to admit them.
`TestOpenPayoutSurvivesTheUpgradeAndPaysNoRowTwice` pays such a payout in format 5.

## Weaker, and left

| test | judgement |
|---|---|
| `list_start_test.go` and its relatives | The schedule is kept, but the result is worse: 0.4.0 refused the second copy's list, and `TestLimitRunningCopiesPayOneListUnderTwoKeys` pays it |
| Emulation skips `TestOneActiveWallet` and `TestStoresOfEveryReleaseOpenWhole` | The deleted random tests of copies ran on ARM. Seed 0 of the two `TestRandomOperations` tests still does. No emulated test opens every release's store, although phones are ARM |
| The simulator's seeds | One in 80 now plays a blackout in place of its earlier schedule. The others are unchanged |
| The simulator's rollback check | It excuses a witness that is down, in a blackout with over 7/15 rolled back. That is the stated trade-off |
| Titles, remarks and colours of payout files | The new tests take a sample of each kind. No rule reads the words any more |
| `TestSaleListsEveryPaymentThatNamesIt` | The ledger now refuses the second payment, so the test passes one to `assignArrival` directly |

## Lost without a successor

Each concerns a removed mechanism: the return to an old binary and messages between releases, reruns recognised by amount after a restore, `ListOtherPayments`, tag collisions, the code of a correction and the hour after a dismissal.
One is a loss of protection: a rejected row that the user pays under another ID is paid again by a repeat of its list, and no test asserts that.

## Justified

| change | why it is as strict |
|---|---|
| The slow store gets single payments | The rate, the number of commits and both bounds are the same. A packet now holds 24 lists of two rows, and not 39 |
| Two long lists have other rows | The encoding changed; the assertions did not |
| A payment may take 45 B in a section, and not 38 | It now has an order ID of 7 B |
| Copies that paid now stop | The same schedules expect the new rule, and the exact amount spent |
| Two upgrades that were refused now halt | The same disks, and still no block |
| A removed offline validator erases its key | The opposite result by design, and a start is checked too |
| Known issues that became ordinary tests | Network time, the false snapshot, the watched sale and `payable` assert the right result |
| The upgrade under load approves again after a crash | An attestation ends with its process |

## Known issues that became limits

Each `TestLimit…` plays its old schedule and asserts what happens, and the manual or the protocol states each.

| limits | by the fault model |
|---|---|
| Forks, abandoned chains, volume snapshots, a false approver, a lost witness, a halt with half of the stake out, most clocks jumping | Limits: they need a third of the stake or more, or a lie, or count against that third |
| Late copies at the launch, clocks that cancel an outage, and the data that 0.1.0 to 0.3.0 did not keep | Limits: nobody has the information |
| A seized unlocked wallet, a token authority that marks a phone, a revoked registrar's period file | Outside the model, which covers no stolen key or dishonest staff |
| `TestLimitRunningCopiesPayOneListUnderTwoKeys` | **A trade-off, not a limit.** The ledger has the information, as 0.4.0 showed |
| `TestLimitRowsBeyondTheKeptLimitAreForgotten` | **A trade-off, not a limit.** Two different lists for 1.5 million households exceed the 2 million rows in ordinary use. It takes two approvers' mistake to pay again |
