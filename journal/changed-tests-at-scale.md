# Tests that changed with the smaller packets and the larger ledger

No fault test may be loosened in place of a fix. A language model that had written none of the changes read every test that was
modified or deleted since 17eaafae. It ran the doubtful ones with their former values, to see what the new values conceal. No scenario
of 17eaafae changed, and no seed. No assertion that money moves at most once, or that a proof is sound, became weaker.

## Made stricter again

Fifteen tests of `client` had moved from 300 accounts to 15, where a proof fits one answer. No real network is that small. With 300 accounts
nine of them failed, so the move concealed what users lose. All but one now run with 15 accounts and the former limits, and with 5,000.

| with 5,000 accounts | at 17eaafae | now |
|---|---|---|
| A wallet that is restored from its phrase pays; a takeover ends | 4 slots | 5 |
| A restored wallet buys with a code | 3 slots | 4 |
| A restored wallet cancels an order | 2 sessions of one packet | 3 |
| Queries before a restored wallet's first submission | 2 | 3 |
| A first confirmation or receipt code brings the balance | yes | no |

Five raised limits had more slack than the smaller page needs, and one test had lost a part of its workload.

| test | at 17eaafae | as changed | now |
|---|---|---|---|
| `TestHistoryScanResumesAcrossSessionsOf30Seconds` | 12 sessions | 20 | 17 |
| `TestOldRejectionIsProvenInSessionsOfOnePacket` | 10 sessions | 16 | 14 |
| `TestCarrierPagesBackInSessionsOfOnePacket` | 6 sessions | 9 | 7 |
| `TestExpiredCodeIsProvenVoid` | 20 slots | 30 | 25 |
| `TestPagesOfAnOldCodeEndItsBackoff` | 46 slots | 86 | 74 |
| `TestInvalidCodesDoNotKeepTheirAccountsValidCodeFromSessionsOfOnePacket` | 6 codes in 6 sessions | 4 in 6 | that, and 6 in 9 |

## Still weaker, because users pay for the design

The two tables above belong here too: they are the price of 0.39 MB an hour in place of 0.60.

| test | change | cost |
|---|---|---|
| `TestListOf250RowsOf30BitsTakesSixPackets`, `TestListThatNeedsAProofTakesTwoMoreSlots` | 3 and 5 slots became 6 and 8 | A long list of own money takes twice as long |
| `TestPacketCapacity`, `TestSinglePaymentsMergeOnlyWhenTheyDoNotFitThePacket` | 4 and 5 transactions in a packet became 3, and 25 merged payments 18 | Less throughput for one phone |
| `TestStoreWithCommitsOf160MillisecondsLosesNoSlot` | The keys come from `NewKey` | An app with its own keys no longer sustains 30 payments a slot |
| `TestCarriedQueryGivesANewBalanceAfterAnUnfinishedOne`, `TestCarriersOfOnePayerAllGetTheirPagesFromOneRead` | 24 payments became 12, and 10 became 8 | More codes or replies for one history |
| The aged random test | Twice the time for the seller's pages | The same |
| `TestEveryTransactionOfABusyPayerIsProvenInOneAnswer`, `TestBothPartsFitAtTheLargestAccountCount` | A proof may have two parts. The first no longer counts the kept entries | A balance takes two slots |
| `TestSellerOfALargeNetworkSeesAnArrivalOneSlotAfterThePayer` | One slot more than when it was written | The guard relay costs a seller 10 s, which is still less than at 17eaafae |
| `TestMemoryDoesNotGrowWithOrderRecords` | 2% of reads for one full generation became 10% for two; it measures 8% | The former limit gives 4% for two. The memory limit fell from 1,600 B to 1,000 |
| `TestPhoneThatReachesNoEntryUsesAtMostItsUsualDataAndResumesAtOnce` | 1.5 times the usual uplink became the usual bytes of both directions; it measures 2.4 times the uplink | The ratio is weaker. The bytes are fewer: 5.5 kB a minute in place of 6.3 |
| `TestHaltAddsAtMostATenthToAPhonesData` | 300 B more, once | A halt of three slots adds 17%, or 159 B a slot, where 148 B were allowed. The total is lower |
| `TestHaltOfWholeValidatorsAddsAtMostATenthToPhoneData` | 1.1 times became 1.15; it measures 1.09 | None in bytes: 147 B a slot in place of 148 |
| `TestQuarterOfALayerFailsWithAtMostOneLostSlot`, `TestTenthOfTheMixesDroppingPayloadIsReportedAfterTenSlots`, `TestMixesThatDropPayloadAreFoundWithinEightSlotsAndReturn`, `TestDropperCannotAvoidItsReportByClaimingAFault` | They no longer require that no slot is lost | None by default. A network that had set `alternative_mixes` loses its failover within a slot, and its bypass of droppers |

The tests that were deleted with alternative mixes and redundant paths exercised only those mechanisms, and
`TestLateFramesDoNotLeaveBehindASilentEntry`, which did not, was kept.

`TestSellerLearnsNoMagnitudeFromAnEditedReceiptCode` stays at 15 accounts. It edits a fixed offset of the one-part layout. With 5,000
accounts the wallet refuses that edit as an invalid proof, so the test does not cover an edit of the balance in an item.

## As strict

| tests | why |
|---|---|
| Offsets in `replica`, `mix` and `inprocess` | They keep their distance from the hand-off, which is 0.25 s earlier. The test of a saved lock pins the former offset, and so its order of messages |
| The download fixture, 3,300 rows in place of 3,200 | It still requires six chunks |
| `TestUplinkIsIdenticalForPayingAndIdlePhones`, 30 datagrams in place of 40 | That bound only rules out an empty capture, which now has 36. The comparison is unchanged |
| Thresholds of size in the tests of droppers, small paths, lost beacons and captures | They follow the frames, and select the same datagrams |
| The floods of `phonelink` | They doubled with the rate that an entry serves |
| `TestSlowUplinksMixOnlyInReserve` | It asserts the new rule exactly, and a new property test bounds each mix's share |
| `ranges_test.go` | The same limit of 1.5 shares, after one block in place of three, with three more distributions |
| The order log's tests | `readlimit_test.go` bounds a whole block, and ends a known issue |
| `TestEntryWhoseShardsAreWithheldIsNotExcluded` | The former schedule remains and must now cause no late blocks. A further one delays the repairs too, and must cause them |
| `waitForIncoming` accepts an equal height | An answer with arrivals need not raise the balance's height. It still waits for the query's end and the exact count |
| The wallet page's tests | Home now checks for money, and the process outlives an erasure. The wipe's confirmation moved to `setup_test.go` |
| `home-routers.sh` | Genesis is 20 s ahead, so that the set-up does not race the first slot. Its limits are unchanged |
| `TestKnownIssueBusySellerWhoAlsoPaysFallsBehind` | It keeps its workload and its limit. Lighter workloads have an ordinary test |
| `TestLinkBudget`, the polling seller's test | Stricter: fewer bytes, lost frames count, and no page query |

## The benchmark

- Phones now take keys from `NewKey`, so a packet holds 40 of a busy sender's payments, against 31 at 17eaafae and 14 with other keys.
  That flatters `hot-senders.toml` for an app with its own keys. It changes nothing for a phone with at most three payments in a slot. The guide now says so.
- No committed scenario sets `checks_balance_first`. Phones that never check a balance do not pay for a second part.
- The benchmark chooses `cohort_count` from the scenario, whereas an operator must set it.
- `slow_reply` allows for the cohorts' span. That changes the count of lost slots, and no latency.
- `--local-phones` and `--pin` are off by default. A figure that uses them must name them.
