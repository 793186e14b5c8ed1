# Rewriting the wallet for one active wallet

[one-active-wallet.md](one-active-wallet.md) has the rules W1 to W7. This entry has the decisions that they left open, what failed, and the tests that were replaced.

## Problem

`orderbook` had 2,758 lines and an `Order` of 43 fields, mostly to guess from the history what other copies had paid. With the ledger deciding, editing it would have kept those
fields' meanings alive, so it was written again. Only `inference.go` and `sale.go` remain. It now has about 1,780 lines.

Together with `client`, the rewrite deleted 2,814 lines of product code and added 1,935. The aim was a net 2,000, and it was missed: retries, which `internal/wallet` used to make from linked
payments, moved into the library, and the takeover, the reading of the latest list and the conversion of 0.3.0's and 0.4.0's records are new.

## Decisions

| question | choice | rejected |
|---|---|---|
| Where the takeover's cancel waits | In a hidden order with one dummy row, so every outage rule applies to it | A timer of its own, which would repeat those rules. Storing the unsigned order: a waiting order makes the time between sessions an outage, which delayed the first payment of each short session |
| How a packet ignores the previous reply | Signing reads one lagged `signingState` | Comparing each order's blockers before and after a proof, as 0.4.0 did |
| A wallet with 64 unused codes | It signs a cancel beyond the limit, which pays nothing | Exempting cancelled parts from W2: the ledger could then answer Cancelled for a forgotten payment |
| An upgraded wallet without a proof of format 5 | It signs with `Since` = its accounted count, and queues a forgotten row again once the proof shows only own entries | Refusing until a balance check, which costs every offline buyer a code. Now only one who skipped receipts needs a second |
| An upgraded wallet that finds another phone's entries of format 4 | It stops | Tolerating them. Its first proof cannot tell them from a takeover, so the lost phone would replace the restored one |
| Old retries and corrections | They stay payments of their own until `Retry` merges them, matching paid rows by recipient and amount before offsets | Offsets alone: an old retry of the second of two equal rows has offset 0, so that row would be paid again |
| Continuing an own list under a new key | It is refused, and the error names the list's key | Two orders with one ID, of which the older pays again once the ledger has forgotten. Renaming the order, which [paid twice](lists-by-name.md#a-list-keeps-its-name) |
| Where the latest list begins | The reader stops when it has read every number between another list and a part that can begin this one, or 192 entries without a part | Stopping at the first part of another list, which is wrong if a lost packet reorders them. Always reading 192 entries takes about an hour for a payer of weekly lists |
| The latest list of formats 2 to 4 | All list rows within 192 entries count as one list, and continuing dismisses them | Finding its start by a list start, a short part or a repeated recipient. Each is a guess, and guessing too late pays twice. A dismissed row says only that money may have moved, which is true |
| A store of 0.1.0 | Any transaction that it does not name counts as unknown | The estimate of 0.4.0, which could miss a restore |

## What failed

- **A replaced wallet that stops reading lost the fork detection.** A payment that a fork had reverted, with another wallet's entries after it, showed as confirmed on a phone that only said "replaced".
  It now reads back to its base, up to 256 entries.
- **The confirmation of new keys reached back.** An old key that was entered before the first statement got its `Since` at that statement, by when the user had confirmed. The random test paid it twice after about 100 cases.
- **Two packets depended on the previous reply.** A takeover was signed behind a payment that was still in flight, unless the payment's reply had come. And a void transaction delayed its whole order, and not only
  its rows. A test with twin wallets, of which one gets each reply late, found both; the second took 521 cases.
- **One wallet had two orders with one ID**, after it had continued a list and then got that list's first key. Merged into one transaction, a row conflicted with its twin. The first key now renames the order back.
- **A call can still depend on a reply.** A list that is entered between a packet and its reply waits for a proof or not, and `IsRepeat` ends a reading one packet sooner or later. Neither repeats a transaction. The twin test leaves those calls out.
- **The ledger does not record a payout's "already paid" as a refusal of another interval.** A recipient's second row under a payout is rejected, and a copy could pay it later from own money. The random test found that twice in about 1,500 cases.

Lists with repeated recipients now need more packets, for their offsets. A packet holds 31 merged single payments, up from 25, and 24 merged lists of two rows, down from 39.

## Does the random test see each rule?

`TestOneActiveWallet` runs wallets against the real ledger state without a mixnet, at about 0.2 s a case. Each change below was made alone, with a random seed.

| change | cases until it failed | finding |
|---|---|---|
| W1: the ID depends on the time of entry | 7 | A row is paid twice |
| W1: `Cancel` ends a queued row without the ledger | 5 | Cancelled is shown without a proof |
| W2: a limit of 3,200 numbers | 116 | A forgotten row is paid twice |
| W3: no stop | 2 | The wallet never accounts for the history |
| W4: a jump of at most 4 | 1 | An old code executes after the takeover |
| W5: no `Since` | 9 | A row is paid twice |
| W6: no question | 3 | A paid list is accepted under a new key |
| W7: a retry sends every row | 18 | A forgotten row is paid twice |
| W7: no local conflict | 92 | A forgotten payment pays another recipient |
| A first attempt has `After` | 74 | A refused row is paid without a retry |
| W7: no `IsContinuation` | not in 150 s | Only `TestLatePartDoesNotBeginItsList` fails |

W2 and the first two of W7 survived the first version for 150 s. Its history of 50 payments had pruned every order before the ledger forgot it, and no action let one copy overtake another's code.

## Replaced tests

| removed | schedule | now |
|---|---|---|
| `conflicts_test.go` | A copy or a restored wallet enters a paid key with other rows | `TestCopyWithoutACollisionPaysNothingElseUnderAPaidKey`, `TestRetryPaysOnlyWhatIsUnpaid`, `TestEditedAndReorderedListsPayEachRowOnce` |
| `foreign_history_test.go`, `sale_height_test.go` | Keys and sales after a key replacement or a long history | `forgotten_test.go` |
| The same | A sale that 0.3.0 paid, on an upgraded backup | `TestUpgradedBackupDoesNotRepeatWhatItsOriginalPaid` |
| `resolved_lists_test.go` | An interrupted week, the next week, unread or undisclosed transactions, the lost phone's signed parts | `TestInterruptedListIsFinishedOrRepeatedUnderAnotherKey`, `TestListIsRefusedIfTheLatestOneCannotBeRead`, `TestListWithAnUndisclosedTransactionPaysNoRowAgain`, `TestSignedPartsOfTheLostPhoneDoNotPayAfterATakeover` |
| `list_start_test.go`, `stale_check_test.go`, `other_copy_test.go`, `open_list_test.go`, `random_keys_test.go` | A copy pays the list under another key | `TestStaleCopyStopsBeforeItSignsAList`. If it does so after this wallet's proof, `TestLimitRunningCopiesPayOneListUnderTwoKeys`: 0.4.0 refused that, and it is now a limit |
| `payout_own_money_test.go`, `payout_last_row_test.go`, `known_payout_issues_test.go` | Own money and then a payout | `TestOneKeySpansOwnMoneyAndAPayout`, `TestCodeOfAPayoutsRowDoesNotRepeatOwnMoney`, `TestPayoutIsRefusedOnlyAfterAListOfOwnMoney` |
| `known_payer_issues_test.go` | A new key, a later week, scattered rejections, 0.1.0 | The tests above, and `TestStoreOfTheFirstReleaseRefusesAKeyUnlessItNamesEveryTransaction` |
| `copy_receipt_test.go` | A copy scans the original's receipt | `TestReceiptOfAnotherCopysCodeStopsTheCopy` |
| Five tests of `recovery_test.go`, `TestTwoPhonesOfOneWalletEachPayOnce` | A copy goes on paying | `TestOlderCopyNeitherRepeatsNorCancelsWhatALaterOnePaid`, `TestOfTwoRestoredWalletsAtMostOneStaysActive`, `TestReplacedPhoneSaysSoAndStops` |
| The tests of `orderbook` | Tags, limits, list starts and resolutions; drifting copies; the reply lag | `TestOneActiveWallet`, `TestPacketDoesNotDependOnTheReplyToThePreviousOne` |

Tests of re-runs by amount (`MayBeRerun`), of `ListOtherPayments` and of tag collisions have no successor, since nothing of those remains.

Three tests changed their workload because the encoding did. The slow store gets single payments, since 30 lists of two rows no longer fit a packet. The list of 250 rows has distinct recipients.
The long list has wide amounts in place of repeated recipients. `TestRandomOperations` now makes the ledger forget with 384 real entries, and its liveness timeout grows by the pages that a seller must then read.

## What a replaced wallet says about its open rows

An old phone usually learns that it is replaced from a payment, whose number the takeover has closed. On real processes that payment read "Unconfirmed. The money may have moved" for good,
although the wallet held the proof that it was void. A payment from the page has a random ID, so the advice to repeat it on the new phone was of no use.

| status of a row without an open transaction | why not |
|---|---|
| `unconfirmed`, as before | It never ends, and forbids paying in another way |
| `cancelled` or `rejected` | Those bind every copy, and the ledger has no such record. Three tests have a backup whose queued row the original has paid |
| **`dismissed`, with `ReasonWalletReplaced`** | Chosen. It claims only that this wallet's transactions never pay the row, which both random tests now check |

The command also stopped following a payment once the wallet was replaced, which is before the wallet has read whether its transaction executed. It now waits as for any other payment.
