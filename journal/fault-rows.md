# Each known fault, before and after

A passing test shows little if it would also have passed before the fix. Many reproductions of the faults of f4269c2 were rewritten when their mechanism
was deleted. So a language model ran the originals on f4269c2 again, read today's tests beside them, and ran those on fa83b87 with the additions below.

Every row failed on f4269c2 for its stated reason, and every test in the last column passed. Each ran once. *Supplied* is the original Go test, and *ported*
is today's test or its schedule, adapted to the old code. Test names omit `Test`.

| row | how it ran on f4269c2, and what failed | test today |
|---|---|---|
| A1 | Supplied: fork at height 2 | `replica.RepairBeforeTheProbeDoesNotHideTheLock` |
| A2 | Supplied: no block in an hour, and no validator abstains | `replica.RepairedLockDoesNotHaltTheChain`; see [below](#results-that-differ-from-the-row) |
| A3 | Supplied: fork at height 4 | `replica.RepeatedApprovalDoesNotReleaseAboveARestartThatMovesStake` |
| A4 | Supplied: light clients accept two blocks at height 5 | `replica.PartialApprovalStillBindsAfterThePendingBlockIsSaved` |
| A5 | Supplied: the receipt, the receipt code and the role proof verify | `client.ReceiptOfAnUnsavedBlockIsRefused`, `client.ReceiptCodeOfAnUnsavedBlockIsRefused`, `ledger.RoleProofNeedsTheRosterThatItsHeaderNames`, `api.HeaderOfAnotherRosterIsRefused` |
| A6 | Supplied: no root covers byte 1,151; the validator stops at block 32 | `state.EveryByteOfASnapshotIsCoveredByARoot`, `state.ReversedTotalIsCoveredByTheSystemRoot`, `replica.SnapshotWithAFalseReversedTotalIsRefused` |
| A7 | Supplied: the registrar's unfreeze is confirmed | `state.RegistrarCannotTakeTheIDOfAnApproversFreeze` |
| A8 | Supplied: the payment is dated a year ahead | `OldIncomingPaymentIsNotDatedAfterALaterSale` in `client` and `replica`, `api.BlockOfAFutureSlotProvesNoKey` |
| A9 | Supplied: the first block takes 910 s | `replica.FalseSnapshotDoesNotBlockTheNextBlock` |
| A10 | Supplied: 10% and 20% of the stake can propose 57% and 87% | `replica.SelectableProposerShareAt240Validators`, `replica.LessThanAThirdCannotSelectEveryProposer` |
| B1 | Supplied: all nine tests of copies, and 8 of 300 seeds | The same nine names in `client/copies_test.go`, `client.RandomOperations` (default seeds) |
| B2 | Script: no payment after three balance answers | `office.EndToEndCopiedWalletPaysOffline`, `client.CopiedOrRestoredWalletPaysByCodesWithoutEverConnecting` |
| B3 | Three scripts: 133.00 paid for 57.50, and 22.00 for 11.00; the purchase is rejected | `office.EndToEndNothingIsPaidTwice` |
| B4 | Two scripts: 150.00 paid for 50.00; exit 0 with 2 of 3 rows unpaid. Ported: an old name pays 30.00 of an approved 60.00; both redemptions execute | The same |
| B5 | Ported: the command and the page queue the whole corrected list; a repeated `wallet pay` queues again | `mixledger.WalletPaysOnlyTheCorrectedRows`, `walletweb.CorrectedListPaysOnlyTheCorrectedRow`, `mixledger.WalletRecognisesARepeatedCommand` |
| B6 | Ported: 125.50 is read as 12.00, without its sale | `wallet.DamagedRequestIsNeverReadAsAnother`, `mixledger.WalletRepairsOrRefusesAWrappedRequest` |
| B7 | Supplied: a payout row pays a sale. Ported: a spent code gives "ask the buyer to scan your request again", or a green Paid | `client.PayoutRowDoesNotPayASale`, `walletweb.SpentCodeIsAlreadyPaidForBoth`, `walletweb.CodeThatWasSentBeforeItsScanIsAlreadyPaid`, `walletweb.CodeOfAnotherOpenSaleIsNotThisSalesPaid` |
| B8 | Two scripts: 7 codes are Signed and not 1; no line for the redemption. Ported: an offline send removes the code; the open sale is dropped | `office.EndToEndPaidCodesDoNotStaySigned`, `office.EndToEndWalletListsRedemptionsAndReversals`, `walletweb.OwnSignalWithoutSignalKeepsTheCode`, `walletweb.OpenSaleStaysUntilItIsClosed` |
| B9 | Supplied: 249 edits reveal the balance | `client.CarrierLearnsNoBalanceFromEditedReplies`, which keeps the old offsets; `ledger.WhetherAnEditedAnswerOpensDoesNotDependOnTheAccount`, which needs none |
| B10 | Ported: the displayed number 100008 is decoded as account 10100805 | `client.JSONHoldsTheDisplayedAccountNumberAndNeverAnIndex` |
| B11 | Two scripts: after "Safe to stop: yes", payments stop, or blocks do. Ported: `genesis install` accepts used and restored keys | `inprocess.LastMixOfALayerIsNotSafeToStop`, `inprocess.PeersThatCannotReceiveDoNotMakeAStopSafe`, `operator.InstallRefusesKeysThatMayHaveSigned` |
| B12 | Script: an expired token is granted. Ported: only `check` names the hidden row | `office.RegistrarRefusesAPeriodThatHasEndedByCertifiedTime`, `office.EndToEndNothingIsPaidTwice`. The script passes too. |
| C1 | Supplied, over 6 slots: p99 43.9 s with inbound loss, 30.8 s with bufferbloat, 22.6 s with a hung disk, 18.1 s with flapping | `inprocess.OneGrayLinkDoesNotSlowOtherPayments`, `inprocess.OneSlowDiskDoesNotSlowOtherPayments` |
| C2, and the target for one sick entry | Ported: its phones lose 4 to 6 of 6 slots | `inprocess.PhonesOfASickEntryLoseAtMostThreeSlots`: at most 2 |
| C3 | Supplied: an entry's phones all lose a slot; 2.45 s more for everybody; 1.5 s more from loops; up to 44.5% of an entry's packets lost; p99 37.2 s together with C1 | `inprocess.OneTokenCannotUseAnEntrysCapacity`, `inprocess.OneTokenCannotDelayEveryHandoff`, `inprocess.LoopsOfOneTokenCannotDisplaceABundle`, `mix.LoopsOfOneTokenDoNotDelayOtherPhones`, `mix.FaultyValidatorsCannotSpendAnHonestEntrysQuota`, `inprocess.DelaysOfTwoValidatorsAndOnePhoneDoNotAddUp` |
| C4 | Supplied: the mean commit is at 8.6 s on one core without AVX-512 (the test passes on three with it); at 11.3 s with the next proposer's shards | `replica.InvalidSignaturesInAHandoffDoNotDelayEveryBlock`, `replica.ProposerOfTheNextRoundCannotOccupyTheRelays`, `mix.OneMixThatWithholdsBundlesAddsLessThanHalfASecond`, `mix.FloodOfOneEntryRaisesTheDrainTimeByLessThanHalfASecond` |
| C5 | Supplied: no certificate | `inprocess.ThreeValidatorsCannotPreventSuspicionCertificates` |
| C6 | Script `faulty_entry_clock`: 2,308 of 15,952 payments stay unconfirmed | `connection.EntrysClockChangesNoPhonesRate`, `connection.PhoneLeavesAnEntryWhoseClockIsWrong` |
| C7 | Script: 400 phones have 12 WebSocket connections after six minutes | `connection.PhoneLeavesAPathThatStartsToDropLargeDatagrams` |
| C8 | Script: p99 98.7 s | `client.StoreWithCommitsOf160MillisecondsLosesNoSlot` |
| D1 | Supplied: 30 of 30 accounts are linked | `connection.EntryAndOneExitInTenDoNotLinkAPhoneAfterOnePayment`; see below |
| D2 | Supplied: the payer fails over 9.8 s early | `connection.OneDroppedPaymentDoesNotChangeWhenItsPhoneFailsOver` |
| A tenth sick | C1 has 2 of 24 | `inprocess.TenthOfTheValidatorsSickIsExcludedInThreeSlotsAndReturns` |
| One faulty validator or phone | C3 and C4 | Their tests, `mix.DelaysOfOneTokenAddUnderHalfASecondToTheHandoff`, `replica.LessThanAThirdOfExitsCannotDelayTheBlockForLong`; see below |
| A tenth drop payload | Ported: 30% of the payments lose a slot, and no mix is excluded | `inprocess.TenthOfTheMixesDroppingPayloadCostsNoPaymentAfterTenSlots`, `mix.MixesThatDropPayloadAreFoundWithinEightSlotsAndReturn`; see below |
| A halt | Ported: 1.63 and 1.66 times the data | `inprocess.HaltOfWholeValidatorsAddsAtMostATenthToPhoneData`, `connection.HaltAddsAtMostATenthToAPhonesData`: at most 1.07 times |

Today's `inprocess` tests ran with `-all-faults -token-floods`, and the faulty case of the loops with `-validators 240`.

## Results that differ from the row

- **A2.** Blocks do not resume by themselves in the original schedule. The rolled-back validator [abstains](restart-rounds.md#the-repair), so they resume
  when the fourth validator returns or the operators approve a restart.
- **One faulty validator** should add at most 0.5 s. The tests bound each of its means separately, and a withheld hand-off costs 0.44 s. No test combines
  them; [the documented sum](../docs/protocol/mixing.md) for an exit is about 0.9 s. The test of invalid signatures counts checks and not time. With computation
  charged on one AVX2 core, 8 MB of them added 0.44 s in each of three runs.
- **Droppers** are [bypassed](dropper-bypass.md), not excluded.
- **D1.** Resends still add some evidence. The entry's two strategies linked 6 and 12 of 60 accounts, and the control none. The limit is the original one: fewer than half.

## What was missing

- `DelaysOfTwoValidatorsAndOnePhoneDoNotAddUp` had been dropped. It is back.
- CI never ran the floods of one token. It now does.
- B12's test showed approvers a note on a total row, but none on a hidden row.
- The test of a sick tenth had no disk faults and no kind singly. It now has 12 cases instead of 2.

No addition found a fault.

## What did not run

- On f4269c2: the script `clock_before_genesis`, B2's upgraded and restored wallets, C4's withheld bundles and drain time, most variants of C1, and the suspicions.
- On today's code: the scripts, except B12's; those of B3 give the payer a float, which payouts no longer need. C6's tests skew one entry's clock, and not a majority's.
- Nothing ran at the design point's load or on separate machines. [performance.md](../docs/performance.md#faults) has those figures, and their misses.
