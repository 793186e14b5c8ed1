# Replaced tests

A test that is replaced must be as strict as before. A language model that had not written the changes compared these with
their versions at f4269c2. No person has checked the comparison.

| test | finding | outcome |
|---|---|---|
| `connection.TestLinkBudget` | Higher limits, but tighter relative to the use; see below. | Unchanged. |
| `invariants`, total stake | Weaker: a total that every disk understated at one height passed. | Commits record their roster epoch, and the total must be constant within one. |
| `TestProposerCannotRequestAHandoffBeforeTheOffset` | Weaker: it had lost the forged heartbeat, so the proposer was honest. | Every heartbeat states a delay of 0, ends the hold and takes over all ranges, for a prompt exit and a slow one. |
| `TestInvalidProposalCostsOneRound` | As strict. A proposal no longer has a header to forge, and no case is exempt now. Its slot was not forged. | Added that case. |
| `TestForgedShardsOfManyRelaysDelayOnlyOneBlock` | Slightly weaker: four forgers and not five when the proposer was among them. | Always five. |
| `TestRepliesPrecedeABacklogOfRepairs` | Stricter behind repairs, but nothing checked that replies follow a block's shards. | `TestRepliesFollowTheShardsOfAQuorum` has the old bounds. |
| HPKE | The vector's key and nonce are rightly gone, since only exports are used. The direction from `crypto/hpke` to a mix was lost. | `TestLayerOfAStandardHPKESenderOpens`. |
| `blinded_test.go` | It tested an experiment that was defined in the same file. | Nothing to restore. |
| Routes | As strict: the mean delay is read from the parameters. | Unchanged. |
| Drain time | The same tolerance. The 0.3 s rise is the margin of 5 mean delays in place of 2. The first slot was no longer checked. | `TestFirstSlotSetsTheDrainTime`. |
| `TestRedundantPathsPayOnceAndEitherReplyConfirms` | Weaker by one frame: outside the phone, a probe looks like a surplus frame. | `TestEachSlotHasOneFramePerPathAndProbe` counts exactly. |
| Links and disks | 2 of 56 cases ran by default, and none of the others in CI. | CI runs all 56. They took 158 s on six threads of a loaded machine, over 6 slots each; the originals had 30. |

No restored check found a defect in the product.

## Lists, sales and corrections

These changed with the rules of the [sixth review of money](format-3-review-money.md#sixth-pass). Another language model compared them.

| test | finding | outcome |
|---|---|---|
| `TestMissingAmountsOfAList` | Each remaining case pays no more than before, and also checks the reported rows. Three cases with an earlier retry or correction were lost. | Added them. |
| `TestWalletPaysOnlyTheCorrectedRows`, `TestCorrectionCountsARejectedRowThatWasPaidSeparately`, `TestCorrectedListAndFurtherBuyer` | As strict: a changed amount must be reported, where its difference was paid. | Unchanged. |
| `TestCorrectionOfEveryAmountDoesNotPayTheRowsInFull` | Stricter: the file is also refused as a new list. | Unchanged. |
| `TestPaidSaleDoesNotReopenAfterItsCodeIsPruned` | It no longer removes the code, since the product cannot. `TestFailedCommitDoesNotLetACodePayItsSaleAgain` exceeds the history's limit. | Unchanged. |
| The three tests of a correction that repeats a payout | Stricter: a confirmation became a rejection, and an acknowledged single row is the control. | Unchanged. |
| `TestEndToEndDoubleTapDoesWhatOneTapDoes` | It failed: its three lists paid the same accounts, so the review gained a checkbox. | Each list has its own accounts, which restores the layout. A second language model checked it: the assertions are unchanged, and both halves fail without the guard in `taps.js`. |

## Old payments in a sale

2399e59 replaced three `TestOldPaymentIsNoArrival…` tests by `TestOldPaymentIsNotCalledNew…`. Another language model found them weaker: they
passed if the old payment was listed with a warning, although `CloseSale` then accepts it, and two of their controls no longer required its absence.
All three are restored unchanged, and the product hides the payment again. `TestOldPaymentIsNotCalledNewWithoutAnEarlierProof` now requires
absence in its three schedules, and the warnings in three new ones that read the payment offline. Its slow phone is now slow for the client too.

## A phone's data

The first guess was that the 64 B by which a packet grew explain the higher limits. They explain between a half and three
quarters of the rise. Each figure is kB per hour, the mean of 6 or 12 runs of `TestLinkBudget`. Runs differ by up to 12 kB.

| code | 4G | 3G | 2G |
|---|---|---|---|
| f4269c2 | 520 | 533 | 832 |
| now, without probes or rescue, and with a loop every 5 minutes as before | 546 | 560 | 882 |
| now, without rescue | 555 | 571 | 926 |
| now | 555 | 575 | 922 |
| limit over use, at f4269c2 | 1.12 | 1.09 | 1.08 |
| limit over use, now (580, 600 and 960 kB) | 1.05 | 1.04 | 1.04 |

The longer packet predicts 24 kB, and twice that on 2G, which codes each frame at rate 1/2. The second row matches that. The
rest is the probes, less the loops that they replace: 9, 11 and 44 kB. Rescue costs less than the runs differ.

## Late batches removed

[entry-failover.md](entry-failover.md#late-batches-removed) gives the reason.

| test | now |
|---|---|
| `TestPhonesOfFailedEntriesKeepTheirSlot` | `TestPhonesOfFailedEntriesLoseAtMostOneSlot`. **Weaker:** the promise of the first slot is withdrawn. The limits for the next slot and for other phones are unchanged. |
| `TestQuarterOfALayerFailsWithoutALostSlot`, entries | **Weaker:** dead entries, and entries partitioned later than 7 s into a slot, may cost a slot; p99 is still at most 24 s. These cases came with late batches (bdf6e2e) and have no earlier form. A new default case, a partition at 5 s, must lose no slot. |
| `TestFalseRescuerRarelyGetsAPacket` | `TestRadioLossRarelyMovesAPhone`, with the same limit. No successor can claim a phone. |
| `TestLateFramesLeaveOnlyTogetherAndBehindASilentEntry` | `TestLateFramesDoNotLeaveBehindASilentEntry` |
| `TestAvoidedEntryIsNoRescuer`, `TestRescuersCannotKeepAPhoneFromItsRecoveredEntry`, `TestEntryThatHearsOneMiddleIsNotCutOff`, `TestFalseRescuesIdentifyThePhone`, the tests of rescuer selection | Deleted with their mechanisms |

Another language model judged the first two rows, by failing the entries at every second of a slot. The withdrawn promises cannot be restored: a phone
learns of a dead entry only from an overdue frame, after its next packet has left. But both tests were looser than the system, and are now tighter.

| test | was not checked | now |
|---|---|---|
| `TestQuarterOfALayerFailsWithoutALostSlot`, entries | A p99 of 24 s let two of 240 payments take any time. No default case had an entry die with the packets. | Every payment is confirmed within 12 s of its first boundary, so none loses two slots. An entry that dies at 1 s is a default case. |
| `TestPhonesOfFailedEntriesLoseAtMostOneSlot` | Nothing before 3 s or after 8.5 s, and never the first slot. | The next slot and other phones at every instant. The first slot too, with the old limit, after a partition up to 4 s (a new default case) or a death up to 1 s. |

A partition at 5 s cost 9% of the 4G and 3G phones the first slot, at 6 s 35%, and from 7 s all.

## Nine exits that send early bundles

c7ba445 added `TestEarlyBundlesCannotEndTheWaitForHonestOnes/nine_exits`, and exempted bypassed middles from its check. Another language model found the
exemption necessary, since those exits lose nine tenths of the probes through every middle, but unbounded. The test now checks after every slot, allows each
entry three bypassed middles, and has a case without the exemption, in which the nine exits also send their real bundles. Both cases fail before c7ba445.

## A repeated load payment

`startLoad` in `test/office/history_test.go` gives each payment its own `--id` in place of `--repeat`, which no longer confirms a
payment that it made itself. The payments, their rate and the assertions are unchanged.

## Blocks lost beyond the tolerance

The simulator required every honest member to hold every block in the end, however many disks a run had wiped. In seed 23579 it wipes three of four
members, and a locked roster change removes the fourth ([review](format-3-review-consensus.md#tenth-pass)). **Weaker** in one case: `durability` and `liveness` exempt a block if

- more than half of the members, with more than a third of the stake, were faulty or recovering from a replaced disk at one time;
- no honest member held the block right after a replaced disk or a roster change, from that time on; and
- no honest member holds it at the check.

A member must still hold every other block and every transition. The exemption applies to 1 of seeds 22,000 to 24,999 and to none of 200,000 to 203,999.
With the backfill disabled, 19 of 200 seeds fail and none is exempt.

**Second reading,** by a language model that had not written commit 2e8d2bf. Its threshold is exactly the complement of the documented tolerance, and seed 23579 exceeds it.
But the exemption was **wider** than that tolerance in three ways:

- One excess applied to the rest of the run, also to a block that the members had regained.
- It applied to blocks that were committed after the excess.
- A block counted as lost although an honest member held it as a candidate.

A block is now exempt only if it preceded an excess, the members without a copy have exceeded the tolerance at every replaced disk and roster change since, and no honest
member held it even as a candidate. In 401 of seeds 22,000 to 24,999 the old rule marked a block as lost that the new one does not. None of them fails now, so it had hidden no
fault there. The exemption still applies to 1 of those seeds, and to none of 400,000 to 411,999. With the backfill disabled, 28 of seeds 22,000 to 22,199 fail and none is exempt.

Two differences remain. A roster change can remove the last holder of such a block, which `roster submit` would refuse; the simulator does not run that check. And a member that votes
again while it still backfills does not count towards a new excess, which is stricter than the tolerance.

**Third reading,** by a language model that had written neither commit: a385912 is **accepted**. Every block that it exempts was exempt before. Each doubt in it, such as a damaged
candidate that counts as a copy, makes the check stricter. It does not check that the last copy still existed just before the replaced disk, as its comment says, so it could
hide a replica that itself discards an exposed block. An instrumented run of seeds 500,000 to 502,999 found no such case in 4,585 replacements that left a block exposed.
The exemption still applies to 1 of seeds 22,000 to 24,999.

## The connection's test wallet

The wallet of the tests in `client/connection` kept only its last answer while it waited for a header. It now keeps four, as the real wallet
does (`maxWaitingAnswers`), so that headers which are one slot late do not count as a stall. That is **weaker** only where a header follows a later answer.
No limit changed, and the package's earlier tests passed with the former wallet before the seventh pass.

A second language model accepted the change. Both wallets keep the last four answers and drop the oldest, so the former one reported stalls that no
user has. One difference remains: the real wallet also drops an answer after 12 packets (`requestLifetimePackets`), and the test wallet never does.

## Commands without an ID repeat no recent payment

[The eleventh review of money](format-3-review-money.md#eleventh-pass) gives the reasons.

| test | now |
|---|---|
| `TestWalletRecognisesARepeatedCommand`, `TestWalletPaysAListOfOneRowOnce`, `TestRepeatedCommandDoesNotConfirmItsOwnPayment`, `TestRepeatedCommandDoesNotConfirmItsOwnList` | Stricter: the first `--repeat` within the hour no longer pays, and the second payment uses a new `--id` or waits an hour. Every earlier refusal is still required. |
| `payUnrelated` | Its payments are single ones and not lists of one row, which a restored wallet now holds. It adds the same entries to the history. |
| `TestFreezeAppliesInItsOwnBlock` | Its unfreeze has the encoding of format 3, with a known height. The assertions are unchanged. A second language model judged it as strict: the former encoding is now rejected on purpose, which `TestUnfreezeLiftsOnlyAFreezeThatItsSignerKnew` requires. |

A second language model judged the first two rows as strict. Each of the four tests fails once the check that it covers, `checkRerun` or `findRepeatedPayment`,
is disabled. The cases of `pay --repeat` went with that flag. `payUnrelated` is only set-up, and its orders needed no query before either.

## Arrivals

[The eleventh review of proofs](format-3-review-proofs.md#eleventh-pass) gives the reasons.

| test | now |
|---|---|
| `TestFastPhoneClockHidesNoArrival` | Stricter: its payments have a `NextBlockTime`, without which no clock can hide one. The assertion is unchanged. |
| `TestSaleTakesTheSelectedArrival` | Stricter: the refusal must also name both arrivals. |

A second language model judged both as stricter. With the phone's clock alone hiding a payment, and with a refusal that names only the
newer arrival, the former tests pass and the present ones fail.

## Backups of an avoided entry

[The tenth review of the phone](format-3-review-mix.md#tenth-pass-the-phone) gives the reason.

| test | now |
|---|---|
| `TestBackupsCannotKeepAPhoneAtAnAvoidedEntry` | It imitated backups that accept no phone by their isolated flag, while they delivered. A phone now uses such a backup. The backups now ignore handshakes, or in two new cases report their isolation and drop every packet. The timeout and the expected entry are unchanged. |

A second language model judged it as strict. With `skipUnavailableTarget` disabled, the cases `one` and `four` fail and the control passes.
The two new cases do not depend on that rule.

## An unexplained entry before a list

[List starts](list-starts.md) replaced the rule that this test asserted.

| test | now |
|---|---|
| `TestUnexplainedEntryDelaysAnUnstartedListOnlyAfterTheReplyLag` | It required that a list is signed in the packet after a reply with an unexplained entry, and not later. `TestListThatIsSignedInTheSlotAfterAProofIsRefusedAndHeld` requires the first, and that the list is then not paid twice. `TestKnownCountDoesNotDependOnTheReplyToThePreviousPacket` guards the new field's lag. |

A second language model judged it **not as strict**. No replacement required that the list waits in later packets, or that the wallet queries the entry,
and the ledger refuses a list only after another list. The rule and the former test are restored unchanged, and the two new tests stay.

## The size of a part

A full list start [did not fit a packet](format-3-review-money.md#seventeenth-pass-list-starts-in-combination), so parts now reserve its byte. No release has tags.

| test | now |
|---|---|
| `TestPartsAndTagsAreStable` | It pins the new values for the same order: the second part has 51 rows, not 52. The first part's fingerprint is unchanged |
| `TestListStartWithAFullPartFitsAPacket` | It uses sequence number 2^35 - 1, not 2^28 - 1, which is stricter |

A second language model judged both as strict. The first still compares every boundary and fingerprint exactly. Without the reserved byte both fail,
and the second passes with its former sequence number.

## The error for a partly held list

`TestResolvingLaterRowsDoesNotPayTheRowsOfAStaleStart` now expects the new `ErrPartlyHeld`, not `ErrNotHeld`. Its schedule and its other assertions are unchanged.
A second language model judged it as strict: the call must still fail, and with one exact error.

## Since 0.3.0

A language model that wrote none of the changes read every changed test from 518807f to 92d8829. Of 38 groups of changes, 22 were as
strict, and 10 were looser by a cost that a [bug file](bugs/README.md) records. Six had been loosened without one, and were then repaired without a
second reading: the simulator's pending removal and its first seeds, four pruning tests, two checks of `TestRandomOperations`, and the
mix harnesses' default. [weakened-tests.md](weakened-tests.md) has the later state of each.

One run of `TestEndToEndPageCorrectsEachRowOnce` hung in a screenshot of a page that reloads itself. The browser harness now bounds and
repeats that request; no assertion changed.
