# Review of format 3: money

A language model that had not written the code read the order records, the order book, the wallet's sales and lists, and the payout
rules, and looked for schedules that pay twice. A finding counted only as a failing test with a passing control. It also compared
the tests that were deleted since f4269c2 with their replacements, which is how it found the first row.

## Findings

| defect | fix | test |
|---|---|---|
| The page draws a key for each list, so a backup or a restored wallet paid the same file again. f4269c2 held it, and its test was deleted | Such a list counts as untagged: it waits for a proof, and recent foreign entries hold it | `TestOlderCopyHoldsAListWithAnotherKey` |
| A restored wallet's first proof raised the limit of a waiting order past the whole history, in which a copy had paid it | Only an order of this session, less than a minute old, counts as entered anew | `TestCopyOfARestoredWalletWithoutAProofDoesNotPayAgain` |
| An order that was entered anew one transaction after its payment got a rising limit, and so outlasted its record | Foreign entries among the last 64 fix the limit | `TestOrderThatIsEnteredAnewDoesNotOutlastItsRecord` |
| An upgraded wallet resent its untagged transaction after an upgraded backup had paid or cancelled the order | It cancels that sequence number, and signs again with tags after a proof | `TestPendingTransactionOfVersion1DoesNotRepeatWhatAnUpgradedCopyDid` |
| A paid file under the name of another open payout was a correction, which needed no flag and got no note | The rows that a correction adds are compared | `TestCorrectionMustAcknowledgeThePayoutThatItStartsToRepeat` |
| A proposal of an earlier format created a second payout for a file that was approved again after the upgrade | It is rejected if it repeats a funded payout | `TestOldProposalDoesNotRepeatAFundedPayout` |
| All payouts of format 2 had the approval number 0, so `--repeats` of any one covered them all | The office log orders them | `TestApprovalMustNameTheLatestPayoutFromBeforeTheUpgrade` |

The second and third have one cause: the limit rose over history that the wallet had not made, provided that it came before the
order's first proof. The randomized tests missed it because their restored wallets never move 192 numbers on.

Deriving a list's tags from its rows was the other option for the first. A restored wallet would then be told that next week's
equal list is paid, which loses a payment. Holding costs a query before each list outside a payout, and a question after a restore.
The third fix also holds the rest of a list of more than 65 parts, about 5,500 rows, just after a restore.

## Left as it is

| hole | why |
|---|---|
| The payer of a payout that was open at the upgrade can send a superseded amount without its name | The money is in the payer's account. Rejecting every amount to those recipients would reject the payer's purchases |
| A file that shares at most half of its rows with each earlier payout | Any two weeks of 60,000 rows share some, so a lower threshold makes the flag a habit |
| An underfunded approval must be signed again if the submitter cannot read the balance | Nothing moves, and the error says so |
| A code of an earlier release, on a carrier, has no tag | Only its sequence number can void it |
| Payouts of format 1 have no order among themselves. For those of format 2 the review accepts an older `--repeats`, and the ledger then rejects it | The records name no payout; the proof of a payout has no log |
| A seller can accept an arrival for one sale, and then scan its code for another. The page says "Already paid", but both have `paid` | The first is the seller's own judgement |
| Two equal issues that are signed and executed within one slot, or during a halt, both execute | A record's slot is its parent's plus 1. An issue can be redeemed |

The last two rows come from reading. The [second pass](#second-pass) proved both, and closed most of them and of the first and fifth.

## Suspicions that did not hold

By reading: a jump over several generations drops only one, so records last at least as long as stated. Uncarried codes raise the
limit, but every copy with the order signs above them too. A rejected last transaction of an approval leaves no draft that a later
one completes. A reversed row becomes payable only at another amount. A correction whose original never executed is a first
approval, and the original is then rejected.

## Second pass

Another language model read the same code and the fixes above, and concentrated on the shop and the list commands. It asked of each
record what happens once it is pruned, and of each derived key whether another copy derives it too. Each row failed before its fix.

| defect | fix | test |
|---|---|---|
| An arrival that was accepted for one sale also paid the sale of its code | The acceptance stands, and the other sale is not `paid` | `TestAcceptedArrivalDoesNotAlsoPayTheSaleOfItsCode` |
| Sales, codes and incoming payments are pruned separately, so a sale's payment returned as an arrival for another | An accepting sale outlasts its payment. A removed code leaves its height, below which nothing is offered | `TestPaymentOfASaleThatLeftTheHistoryPaysNoOther` |
| A code that repeated another sale's order told the seller to give the goods once | It says to give none | `TestRepeatedOrderDoesNotPayAnotherSale` |
| `--missing` paid every row in full if the list had left the history, or if every amount had changed | It refuses | `TestCorrectionDoesNotPayAListThatLeftTheHistory`, `TestCorrectionOfEveryAmountDoesNotPayTheRowsInFull` |
| After the rejected half of a list was paid as a list, the first counted as last week's, and `--missing` paid it again | Rounds are told apart by their paid rows | `TestMissingAmountsOfAList` |
| A backup repeated a correction, also with `--id`, or retried the corrected rows | Both are held like a list with a random key | `TestOlderCopyDoesNotRepeatACorrection` |
| A copy was told that a row which another payer had paid was rejected | The order record counts it as paid | `TestRepeatedRowThatAnotherPayerPaidIsNotCalledRejected` |
| Two equal issues that were signed offline during a halt both executed | A record also counts by an upper bound of its slot, from the number of later blocks | `TestEqualIssuesOfAHaltDoNotBothExecute` |
| The payer of a payout that was open at the upgrade sent its superseded list | While it is open, a list with one of its rows pays its recipients no amount | `TestSupersededListOfAnOldPayoutPaysNoRow` |
| The review accepted an older `--repeats` of format 2 | The validator compares the two, by the ledger's own function | `TestReviewRefusesAnOlderRepeatFromBeforeTheUpgrade` |

For the issues, rounding the repeat slot down to one of the five recent slots was the first idea; it fails from the sixth block after
the halt. Looking an hour back would need a flag for a routine second issue. The bound rejects an intended issue only if the chain skipped
more slots while it was open than there were blocks between the equal one and its signing.

The first rule against a superseded list rejected every list to a recipient of the payout. The upgrade test under load failed with it:
the payer had queued lists of its own to such a recipient.

For pruned codes, a list of the claimed senders and sequence numbers would be exact, but keeps more buyers on a phone that can be seized.

Still open: a superseded amount as a single payment or in a part without an unchanged row, which nothing tells from a purchase; an equal issue from an offline clock that is
less than an hour fast; and a corrected file without `--missing` once its list has left the history. By reading only: a correction keeps its
payout's position in the order of approvals, so `--repeats` of a payout that was first approved later covers it. The online review shows both.

The randomized wallet test then passed 2,000 seeds from 500,000 on, in 574 CPU seconds, without using a documented exception.

Did not hold, by reading: a repeated order never sets `paid`, since a carrier sees it as rejected. A cancelled transaction of an earlier
release has equal bytes at each restart. A draft that loses one transaction never completes. A row that is paid between two transactions
of a correction keeps its amount.

## Third pass

A third language model read the same code and the fixes of the second pass. It asked of each record whether it lasts as long as
everything that depends on it, and of each repeat check what a changed amount does to it. Each row failed before its fix.

| defect | fix | test |
|---|---|---|
| After a correction had paid a rejected row at another amount, a retry of the list paid it too. So did a correction that was prepared earlier | Retries and corrections are compared with each other by recipient | `TestAmendmentDoesNotPayARowThatACorrectionPaid` |
| The history is pruned by outcome, so a held list outlasted its correction, and `--missing` paid that again | A list with a pruned successor is neither corrected nor retried | `TestCorrectionDoesNotRepeatOneThatLeftTheHistoryBeforeItsList`, `TestListWithAPrunedSuccessorIsNotRetried` |
| Once an accepted arrival and its sale were pruned, the late code of that payment paid a second sale | The accepting sale stays while an older sale of that amount does | `TestAcceptedArrivalDoesNotPayTheSaleOfItsCodeMuchLater` |
| `--repeats` of a later payout covered an older one that was corrected to the same rows afterwards | An approval must name a payout that it repeats, and a correction that makes a payout a repetition counts as a new approval | `TestApprovalMustAcknowledgeACorrectionThatRepeatsTheSamePayout`, `TestApprovalMustNameAPayoutThatItRepeats` |

Counting every correction as a new approval was rejected: one corrected row of week 1 would make it later than week 2, and its name
would then cover week 2. Signing the length of the office log would be exact, but an offline approver does not know it.

Still open, by reading:

- A payout from before the upgrade keeps its position when a correction makes it a repetition, since it stores no number.
- A payout that counts as approved anew, and keeps enough of its earlier rows, covers the payouts that repeated those in between.
- Records of format 2 hold no amount, so a redemption that equals one from just before the upgrade needs no `--repeat`.
- A paid code that has left the history is `paid` again if its sale still lists the rejected code of a further buyer. The money did arrive for that sale.

Did not hold, by reading: the ID of a format 1 transaction does not cover the sale, but a code must be packed. The payer index is
built in map order, but no outcome depends on that order. The upper bound of a record's slot cannot reject a new issue after a halt.

## Fourth pass

A fourth language model read the fixes of the third pass, the order book, `mobile`, the reports of `reconcile` and the conversion of
the wallet's records of version 1. It asked of each field that format 3 added what its zero value means in a converted record. Each row
failed before its fix.

| defect | fix | test |
|---|---|---|
| A rejected row was paid alone or in another list, and its amount was then corrected. `--missing` paid it in full | A later payment also counts if it equals an unpaid row of the list | `TestCorrectionCountsARejectedRowThatWasPaidSeparately` |
| An incoming payment of version 1 has no sequence number, so it matched no code, and a paid sale's money was offered for an older open sale | A sale of an earlier release has no arrivals | `TestPaymentOfASaleFromBeforeTheUpgradePaysNoOther` |
| An issue or redemption that was signed before the upgrade executed after an equal one of format 3 | It is compared with every record of format 3 | `TestOldProposalDoesNotRepeatAnIssueOrRedemption` |
| Discarding a further buyer's code reopened a paid sale once its code was pruned, and the spent code then showed a fresh Paid | A sale reopens only when its last code is discarded | `TestPaidSaleDoesNotReopenAfterAFurtherCodeIsDiscarded` |

For old sales, a removed height at the conversion was the other option. A code of version 1 has only a time, and a height that is
derived from it is too high after any halt, which would hide new arrivals. An old sale still takes its code.

A redemption that equals one from before the upgrade is now a documented limit. Counting every redemption of format 2 as equal would
demand `--repeat` for unrelated ones for six days, and the flag would then also cover the equal one.

Still open, by reading:

- If a further buyer's code is discarded only after the paid one was pruned, the sale still reopens. The money did arrive for that sale.
- A corrected file in which every *paid* amount changed passes for a new list, unless it is sent with `--missing`, which refuses.
- A correction of another list to the same recipient is credited to this one, so `--missing` pays too little.
- A list with a random key that is already signed is not held when another copy then pays the file under another key and at other sequence numbers.

Did not hold, by reading: the keys of retries equal those of 0.2.0. A correction of a refused retry in `mobile` pays only the difference.
The replay of a payout in a report keeps a draft that the ledger dropped, but that draft never completes.

## Fifth pass

A fifth language model read the fixes of the fourth pass, `state/orders.go`, `office/run.go`, the client's codes, carrier and answers,
and the export and cache of `reconcile`. It did not read the order book, the escrow rules, the conversions or the rest of `mobile`.
Each row failed before its fix, with a passing control.

| defect | fix | test |
|---|---|---|
| A list paid nothing, one row was then paid alone or by a retry, and the rest as a second list. The first passed for last week's, and `--missing` paid that row again | The payments that count with such a list identify its round | `TestCorrectionCountsWhatFollowedAListThatPaidNothing` |
| Two buyers paid one request. Once the first code was pruned, its buyer could show it as a further buyer's and get a fresh Paid | A sale keeps the IDs of its codes, and takes none twice | `TestPrunedCodeDoesNotPayItsSaleAgain` |
| A paid sale reopened if a further code was discarded after the paid one was pruned | It reopens only if every code that it took was discarded without an outcome | `TestPaidSaleDoesNotReopenAfterItsCodeIsPruned` |

The IDs tie a kept sale to its buyers' transactions after the codes are pruned. A digest of the code's text would not, but one
transaction has many texts. A sale that took its code under an earlier release has no IDs, so the last two rows stay open for it.

The three items on lists that the fourth pass left open are now limits in the wallet guide. They come from reading, and have no test.

`TestProposalsExpireWhateverTwoProposersClaim` is as strict as before: its slots and outcomes are unchanged, and with one bit for each
issue the balance now also says which ones executed.

Did not hold, by reading: a payout run that loses a sequence number sends its rows again, but the payout pays each once. A carrier
verifies a confirmation before it settles a code. An order log's commit appends only past its parent's length.

## Sixth pass

A sixth language model replaced three mechanisms in which the earlier passes kept finding defects. This section was written afterwards
from its commits and tests; it left no measurements.

| defect | rule | test |
|---|---|---|
| `--missing` guessed which payments were this week's, so it took the rest of a pruned list for the list | A list pays no account that the history may have paid. `--corrects` names the first list, and no difference is computed | `TestCorrectionDoesNotTakeTheRestOfAPrunedListForTheList`, `TestRandomLists` |
| A prepared correction was paid after an equal one had left the history | `Pay` checks the history again | `TestPreparedCorrectionDoesNotOutlastTheHistory` |
| A sale and its code were stored by two commits and pruned separately | With `KeepSaleCodes`, a code is the only record of its payment, and is removed after its sale | `TestFailedCommitDoesNotLetACodePayItsSaleAgain`, `TestRandomSales` |
| A correction that counted as a new approval covered the repetitions in between, and a payout from before the upgrade could not count so | Such a correction is rejected | `TestCorrectionDoesNotMakeAPayoutCoverItsRepetition` |

The costs: every later week to the same people needs `--repeat`, and a raised amount needs a separate payment.

## Seventh pass

A seventh language model asked of each confirmation what else it switches off. Each row failed before its fix, with a passing control.

| defect | fix | test |
|---|---|---|
| `--repeat` also disabled the hold, so a backup paid the second week after its original had. The sixth pass had made that flag weekly | It confirms only the wallet's own history | `TestBackupHoldsARepeatedListThatItsOriginalHasPaid` |
| A correction or retry of one row could be signed as a code, which was never held | A code is held if a proof has already shown another copy's transaction | `TestBackupSignsNoCodeForACorrectionThatItsOriginalHasPaid` |
| A payout that repeated one row of another took that payout's whole paid file as a correction, with no flag and no note | The earlier acknowledgement covers at most as many added rows as the payout has | `TestSmallRepetitionDoesNotAcknowledgeTheWholeFile`, `TestApproverIsToldOfAPaidFileUnderTheNameOfItsSmallRepetition` |

`TestRandomLists` missed the first two: its user passes `IsRepeat` only for unpaid accounts, even after a restore, and signs no code.

The third fix also rejects completing a repeated week of which less than half was approved; the rest then needs its own name.
Accepting that with `--repeats` would let two clerks repeat one week, one by the correction and one under a new name.
Making a code wait for a new proof was rejected, because an offline wallet must be able to retry.

Of the items that earlier passes left open, the sixth pass's rules close those on the order of corrected payouts, on pruned codes and
reopened sales, and on changed amounts and other lists' corrections. The others are limits in the office, wallet and client guides.
Each needs a fact that the ledger lacks: the payer's intent, an offline clock, or a field that an earlier format did not store.

Left, by reading:

- A sale whose code is void shows no arrivals, so it stays "Not paid" if the buyer's wallet then pays the order directly. The buyer has a receipt.
- Pruning a sale with a late code hides the earlier arrivals of other open sales.
- A correction that adds as many other rows as repeated ones is not compared further, so a payout can pass one half without `--repeats`.
- `pay-list --repeat` without `--id` pays each time that it is run.

The randomized wallet test then passed 1,002 seeds from 700,000 on.

## Eighth pass

An eighth language model asked what becomes of each check when its order or payout changes afterwards, and tested the four items
that the seventh pass left. All four were real. Each row failed before its fix, with a passing control.

| defect | fix | test |
|---|---|---|
| A backup signed the code of a correction before any proof. The code was void, and the wallet signed it again, or sent it, although it had now seen its original's payment | The order stays untagged. Only its first code needs no new proof | `TestBackupDoesNotRenewTheVoidCodeOfACorrection` |
| A payout came to repeat another without `--repeats`: by two halves, or by withdrawing its other rows and then taking the whole file | No correction starts a repetition of the whole payout | `TestCorrectionDoesNotBecomeARepetitionInTwoHalves`, `TestWithdrawalOfRowsAcknowledgesNoRepetition`, `TestReviewRefusesACorrectionThatBecomesARepetition` |
| `pay-list --repeat`, Ctrl-C and the same command paid twice | The flag does not confirm a list that it made itself, while that is open or for an hour after | `TestRepeatedCommandDoesNotConfirmItsOwnList` |
| A sale with a void code said "No money moved" after its buyer had paid the order directly | It shows that buyer's arrivals | `TestSaleWithAVoidCodeAcceptsTheDirectPayment` |
| Pruning a sale with a late code hid the earlier arrivals of open sales | The last 50 paid codes stay, like the last 50 incoming payments | `TestPrunedSaleHidesNoEarlierArrival` |

The first fix of the second row rejected only a correction that adds a row of the other payout. The withdrawal got round it. The cost of
the present rule is that such a withdrawal needs a closure. Storing the acknowledged payout would allow it, but adds a field to the state.
Demanding `--id` with `--repeat` was rejected, because a list with an ID is not held for another copy's payment.

Left, by reading:

- `pay --repeat` pays one account each time that it is run, and so does each ticked review of a list on the page.
- A further buyer's void code shows no arrivals.
- An exact repeat of a file of one row is not recognised once it has left the history.

## Ninth pass

A ninth language model asked which clock each repeat check reads, and tested the items that the eighth pass left. Each row failed before
its fix. The test of the first shifts the network's times in a wrapper of the client.

| defect | fix | test |
|---|---|---|
| The hour of the repeat check was the phone's time minus the network's, so on a phone that is an hour fast the same command paid twice | The least age on either clock counts | `TestFastClockDoesNotDisableTheRepeatCheck` |
| `pay --repeat`, Ctrl-C and the same command paid twice | The rule of `pay-list --repeat` covers it | `TestRepeatedCommandDoesNotConfirmItsOwnPayment` |
| A further buyer's sale with a void code could not accept that buyer's direct payment | Every failed code can be replaced by its buyer's arrival | `TestFurtherBuyerWithAVoidCodeCanPayDirectly` |

Left:

- By a failing test: an exact repeat of a file of one row is accepted once it has left the history. The digests of old lists are keyed
  with the public network ID, so one of a single row would disclose its recipient on a seized phone by exhaustive search.
- By reading: a phone that is an hour fast and has no network time misses a repeat if the payment was entered over an hour earlier.

Did not hold, by reading: each review on the page shows the newest equal payment and needs a new tick, so none confirms itself.

## Tenth pass

A tenth language model reviewed the ninth pass's commit, 007ffae, and read the ledger's execution and payout rules, the order book, the
outbox, `client`, the conversions, the office's approvals and runs, the page's payments, `mobile` and the commands. It did not read the
parsers of payout files, `reconcile` or the office's connection. Each row failed before its fix, with a passing control.

| defect | fix | test |
|---|---|---|
| A phone that was an hour fast and had no network time missed a repeat of a payment that had waited an hour. So did any phone after it dismissed a payment that had been held for an hour | An order stores the phone's time of its outcome, so each clock is compared with itself | `TestRepeatWindowStartsWhenTheWalletLearnsTheOutcome`, `TestRepeatWindowStartsAtTheDismissal` |
| `pay-list --repeat` was rejected for lack of funds, `retry` or `--corrects` paid it, and a rerun within the hour paid it again | The flag confirms no retry or correction of the last hour either | `TestRepeatedCommandDoesNotConfirmTheAmendmentOfItsList` |

Treating every payment as recent without network time was the other option for the first. A buyer who never connects would then confirm
each day's bread. For the second, following the keys from a `--repeat` to its amendments would be exact, but fails once that list is pruned.

The rest of 007ffae held. It called `GetHealth`, which counts the open rows, once for each payment; that is now once for each check.
Its `startLoad` is as strict as before: each command has a new ID, and a reused one would make the export's count too low. The test
passed with 150 payments in 56 blocks. The changelog lacked the rule for a second `--repeat`, and an upgrade step for the scripts that it
breaks: under f4269c2 each `pay` without `--id`, and each `pay-list --repeat`, was a new payment.

These are now limits in the wallet guide. Each is a command without `--id`, which the ledger cannot tell from a second purchase.

| limit | why it stays |
|---|---|
| A file of one row is new once it has left the history | A check that recognises the row is also an oracle for a search, over only about 2^23 accounts and amounts. Its `--id` is recognised for ever: `TestPrunedListIsRecognisedByItsRowsOrItsKey` |
| A clock that is set forward by an hour after the outcome, until the phone connects | Nothing tells that from an hour that has passed: `TestRepeatWindowUsesNetworkTimeAfterAClockChange` |
| A payment that left the history within the hour, or that another copy made and this one has not read | By reading. The wallet has no record of it |

The guide said that a wallet keeps no older recipients. That was false, and the guide changed, not the code. A test recovered the recipient and
amount of a pruned payment from its fingerprint and a guessed ID, among 10^6 candidates. An unknown ID would cost a factor of 2^24. The same test read
that payment from the network with the wallet's key, so the fingerprints add something only after the key is replaced.

| option, none built | cost |
|---|---|
| Delete a fingerprint with its payment | An equal new order is lost as "already paid" up to 334 times in 2^24 |
| Keep the tag and 8 bits of the rows | A false match changes the seed, so a copy pays again: 10^4 times in 2^32 after 10,000 payments |
| Delete it once the ledger has dropped its record | Still discloses about 400 payments, which is a year for most people |

Left, by reading:

- After a restart the history is pruned in the order of entry. A payment that stayed open during 49 others then leaves with the next one.
- `--repeat` for a single payment is also refused, with the words "the same payment", after a recent repeated list with another amount for that account.

`TestRandomOperations` then passed 300 seeds from 1,000,000 on, and `TestRandomLists` 60.

## Eleventh pass

An eleventh language model reviewed b8db726, and read all of `internal/office`, the ledger's execution and payout rules, the order book,
the outbox, the payment code of `client` with its conversions, the page's payments and the commands. The seller's sales and arrivals and the
phone's connection had other reviewers. Each row failed before its fix, with a passing control.

| defect | rule | test |
|---|---|---|
| A validator withheld an interrupted `office unfreeze`, and could submit it at any time. It lifted a later freeze, so a stolen phone could spend | An unfreeze signs the height that its signer saw, and lifts no later freeze | `TestWithheldUnfreezeDoesNotLiftALaterFreeze`, `TestUnfreezeLiftsOnlyAFreezeThatItsSignerKnew` |
| The reader joined a cell's parts: a struck 100 before 150, the two on separate lines, or a cell with both `<v>` and `<is>` paid 100,150 or 150,100. A footnote made 150 into 1,501, and an account that was struck as rich text was paid | Such a cell is refused | `TestTextEffectInAPartOfACellIsRefused`, `TestAmountsOnTwoLinesAreNotJoined`, `TestInlineStringIsReadAsShown` |
| A backup paid a list again under the same `--id` once the file was sorted or had one more row, although it had seen its original's payment | Every list outside a payout is held after another copy's payment | `TestOlderCopyDoesNotPayAnEditedListWithTheSameKey` |
| `pay-list --repeat` was rejected, `pay` or another `--id` paid its row, and a rerun paid it again | Without `--id`, `pay` and `pay-list` repeat no payment of the last hour | `TestRandomCommands`, `TestRepeatedCommandDoesNotConfirmTheAmendmentOfItsList` |
| Two tabs reviewed one repeated payment, and the tick of the second confirmed the payment of the first, which it had not shown | The tick names the payment that it confirms | `TestTickConfirmsOnlyThePaymentThatItsReviewShowed` |

Passes 8 to 10 each added a kind of key to those that `--repeat` does not confirm. The fourth rule reads no key, so `RepeatKeyPrefix` is
deleted, and so is `pay --repeat`, which was never released. It costs an `--id` for a second list to the same people within an hour. The eighth pass had
rejected that because a list with an ID was not held, which the third rule changes. That one costs a query before a list with an ID, and a
`resolve` when a copy repeats it unchanged; the ledger then still recognises it. Sorting the rows before tagging would cover a sorted file but not an
edited one, and would change which rows a short balance pays.

For the unfreeze, an expiry was the other option. It leaves a window, and a theft can fall into it. Scanning the office log for the latest
freeze would let a registrar's key cause quadratic work, so the state keeps an index of it. A delayed *freeze* stays valid on purpose: it
moves no money, and rejecting one that raced an unfreeze would be the unsafe side.

`TestRandomCommands` found the fourth row in one of its first six seeds, and then passed 300. `TestRandomLists` passed 100 from 1,100,000 on.
The fuzz targets of the worksheet, the list, the amount, the office encoding and the chain file each passed 20 s.

Left:

- By a test: `pay` misses another copy's payment if that was a row of a list, since the wallet reads only single payments of other copies.
  The guide said "that it has not read yet", and now says which.
- By reading: `pay-list --corrects` ignores `--id`, and unlike `retry` does not inherit the list's payout.
- By reading: a strike-through that comes from conditional formatting is not seen, and a row of height 0 is paid without the note on hidden rows.

Did not hold, by reading: a report's replay of a payout skips exactly the transactions that the ledger rejected whole. A cache whose
checkpoint is ahead of the chain file is rebuilt. A record of format 3 cannot pass for one of format 2, since its summary is sized.

## Twelfth pass: the ledger and the office

A twelfth language model reviewed 31c4c18 and f0e7cd1, and read all of `internal/ledger` and `internal/office` and the office's commands.
It asked of each transaction kind what happens if a validator withholds it and submits it much later. Each row failed before its fix,
with a passing control.

| defect | rule | test |
|---|---|---|
| The eleventh pass's rule counted only freezes of format 3. After the upgrade, an unfreeze that was withheld in format 2 lifted a later freeze of that format | Freezes of format 2 count too, from format 3 on | `TestUnfreezeFromBeforeTheUpgradeLiftsNoFreeze` |
| Of two equal `role add` proposals, the withheld one gave the role back after the key was revoked. Any such grant also revived what the key had signed, such as an issue that `submit` had called void for good | The approvers cannot give a key a role that it lost in format 3 | `TestDelayedProposalDoesNotRestoreARevokedRole`, `TestSignaturesOfARevokedApproverStayVoid` |
| A row that was merged into one cell with the word "cancelled" was paid from its hidden values, with no note | A value that a merged range hides is refused | `TestValueThatAMergedRangeHidesIsRefused` |

For the roles, a signed repeat slot was the other option. It stops the equal proposal, but not the revived signatures. The lost roles share
the list of retired keys, so the state has no new field. The cost: a key that was revoked by mistake needs a successor, or the operators.
For a token authority a successor means renewing every phone. The review does not show the list, so the rejection comes at `submit`.

| delayed kind | result |
|---|---|
| Enrolment | Opens an empty account at most |
| Issue, redemption | Rejected after an equal one, or after its expiry. Nothing else cancels it, which the guide now says |
| Key replacement | Names the current key, and a replaced key never returns |
| Freeze | Stays valid on purpose |
| First approval, closure | A second approval is rejected by its base or as a repetition. A closure returns only unpaid money |
| Correction, reversal | Executes if an equal one executed and was then undone exactly. No row is paid twice, and its signers saw the true difference, so this is a documented limit: `TestDelayedCorrectionExecutesOnlyOnTheRowsThatItReplaces`. The reversal is by reading |
| A payer's rows | Each is paid once, possibly after a report has shown it unpaid. The guide now says to withdraw a row before paying it in cash |

The binary of f4269c2 ran a network that froze, unfroze, revoked a role and gave it back. This version verifies that chain and those of both
fixtures, and opens all their proposals. The end-to-end tests of the upgrade, and those of the office's payouts, week and staff change, passed.

Of 138 variants of two CSV files and a workbook, none was misread. The 33 refusals were of scientific notation and of changed contents.
A row of height 0 now gets the note on hidden rows.

Left, by reading:

- A role that was lost in format 2 is not recorded, so a proposal can restore it until it expires. The operators can restore any role.
- A stolen registrar key can block an unfreeze by freezing in every block, until it is revoked.
- The base of a correction omits the source, so a delayed one undoes a change of `--from` alone.
- Conditional formatting is not read, which is now a documented limit.

## Twelfth pass: the wallet

Another language model reviewed ad2bfde, and read the order book, the outbox, `client`, `mobile`, the payer's side of `internal/wallet` and
of the page, and the payer's commands. The seller's sales and arrivals and the phone's connection had other reviewers. It asked what the
query before a list does to other lists and to an outage. Each row failed before its fix; the first three have a passing control.

| defect | rule | test |
|---|---|---|
| Each new list made every queued one wait for another proof. With a list every 20 s or less, none of 20 was paid while they kept coming | A list that has had its proof waits for no later list's | `TestLaterListsDoNotDelayAnEarlierOne` |
| A queued list sent its query throughout an outage. In 9 of 200 reconnections it reached an exit, and named the account that the list's delay hides | In an outage an order causes no query, as it causes no transaction | `TestOrderCausesNoRequestDuringAnOutage` |
| A correction that named no payout paid its list's rows from the wallet's own money, and they stayed payable in the payout | It takes the payout that the list was last paid under | `TestCorrectionKeepsThePayoutOfItsList` |
| `pay-list --corrects` ignored `--id` | It refuses it | `TestWalletPaysOnlyTheCorrectedRows` (added with the fix) |

The first two were older than ad2bfde, which extended them to scripts with `--id`. After the second fix, none of 400 reconnections had a request.
The first unchecked order's number is stored, since a flag in memory would still starve a script that restarts the wallet for each list.
A correction selects its rows before it inherits the payout, so its review shows only the missing ones.

The query does slow a list. These are seconds from `Pay` to the outcome on the in-process network, for 20 orders:

| one order every | single payment | list, before the fix | list, after |
|---|---|---|---|
| 60 s | 7 | 27 | 27 |
| 20 s | 7 | no outcome | 27 |
| 10 s | 7 | no outcome | 27 to 37 |
| 5 s | 7 to 12 | no outcome | 22 to 37 |

The two slots stay, and the guide and the changelog now state them. Signing at once would rely on a collision of sequence numbers, and one uncarried code
of the original leaves a number free. The phone's datagrams do not change: `TestUplinkIsIdenticalForPayingAndIdlePhones` now has a phone that pays such lists.
The documents said that a list is held if another copy has paid "lately". The bound is 64 transactions, which after a restore can be 64 weekly lists.

No test of `client` set `HasRandomKey`. `TestRandomListsWithRandomKeys` does, with backups, restarts and unused sequence numbers. It passed 400 seeds
and then 200 on the final code, and fails 7 of 100 if a list skips its query. `TestRandomOperations` passed 1,200 seeds, and 200 more on the final code.
`TestRandomLists` and `TestRandomCommands` passed 80 each before the second fix.

Left, by reading:

- A proof from before a list was entered also ends its wait: an old balance answer that is scanned, or a stored scan that resumes. That is within
  the documented limit of a copy that signs before it sees the other's payment.
- The page checks a tick outside the session's mutex, so two confirmations of different reviews could pass together if both check before either commits.
- The refusal of `retry` suggests a new `--id`, which `retry` does not have. Its `--repeat` suffices.
- `GetHealth` leaves the two slots out of a list's estimate.

## Thirteenth pass: the ledger and the office

A thirteenth language model reviewed ea1f1d9 and a616f18, and read `internal/ledger`, `internal/office` and the office's commands.
It asked which later step makes a payout stop counting as repeated. Each row failed before its fix, with a passing control.

| defect | test |
|---|---|
| A payout was closed with at most half of its rows paid. Its name is then refused, and its whole file passed under a new one without `--repeats` or a note, so those rows were paid twice. The same held for a payout of format 2, and after reversals | `TestApprovalMustAcknowledgeAPayoutThatEndedPartlyPaid`, `TestReviewRefusesTheFileOfAPayoutThatWasClosedPartlyPaid` |
| A later payout shared only reversed rows, and so acknowledged nothing. A correction of the first then counted those rows as a known repetition, and paid the later payout's other rows again | `TestReversedRowDoesNotLetACorrectionRepeatAnotherPayout` |

Both had one cause: the comparison counted only paid and payable rows, against half of all approved ones. It now counts every shared
row, as the office guide always said. A closed payout must also have paid one of them, so its unpaid remainder needs no flag. The cost
is a `--repeats` for the rows of an open payout that were all reversed. Comparing with the number of paid rows was the other option. A payout
that was closed after one row would then match every file with that row, and the second defect would stay.

`TestRandomPayoutsRepeatNothingUnacknowledged` fails on the old rule after 36 cases, and passes 5,000 on the new one.

| question on ea1f1d9 | result |
|---|---|
| Deterministic? | Yes. The role table is sorted, and the freeze index derives from certified records. In 3,000 random chains from formats 1, 2 and 3, a validator that loads a snapshot before each block agrees with one that never does: `TestDelayedRoleChangesAndFreezesReplayAcrossUpgrades` |
| Bounded? | By reading: the freeze index has one entry per account. The retired keys grow by 32 B for each lost role, without a limit, like the office log. Only two approvers or the stake can add one, and only blocks that change keys or roles scan them |
| A lock-out? | No. Each of those chains ends with an unfreeze and a new approver, and the stake can restore any role: `TestOperatorsRestoreARoleThatTheApproversCannot`. The operator guide now says that the approvers cannot add a key again that `--roles` omitted |

For a616f18, each of 280 merged ranges was applied to 10 worksheets. None of the 488 accepted files paid a hidden account or amount.

| left by the twelfth pass | judgement |
|---|---|
| A role that was lost in format 2 | A documented limit. Neither the state nor a proposal says that it is from before the upgrade |
| A stolen registrar key blocks an unfreeze | No defect. It could always freeze again, and its revocation has precedence in a full block |
| A delayed correction undoes a change of `--from` | Real, and now in the guide. The refund goes to an account that two approvers signed: `TestDelayedCorrectionRestoresTheSourceThatItsApproversSigned` |
| Conditional formatting | A documented limit |

Also now in the guide: a registrar's key that becomes an approver's keeps its pending unfreezes, which still lift no later freeze
(`TestUnfreezeOfAPromotedRegistrarLiftsOnlyAFreezeThatItKnew`), and a closed payout whose rows are deleted is not compared.

Left, by reading: `payout run` says `already paid` for a row that another payer paid at a corrected amount during the run. The next run says `mismatch`.

The end-to-end tests of the upgrade, and those of the office's payouts, duplicates, week and staff change, passed.

## Fourteenth pass: the ledger and the office

A fourteenth language model reviewed f607c77, and read `internal/ledger`, `internal/office` and the office's commands. It asked where one
part derives a row's state differently from another. Each row failed before its fix; the first two have a passing control.

| defect | rule | test |
|---|---|---|
| A payout was closed partly paid. Its file passed under a new name, with no flag or note, if all paid rows had other amounts in it. Those recipients got both amounts | A closed payout counts if it has paid any amount to one of the file's recipients | `TestApprovalMustAcknowledgeAClosedPayoutThatPaidAnotherAmount` |
| `payout run` said `already paid`, with the file's amount, for a row that another payer had meanwhile paid at a corrected one. After a closure it said `rejected` for a paid row. No money moved twice | After any row that the ledger does not confirm, the run reads the payout | `TestRunReportsTheStateOfARowThatAnotherPayerPaid` |
| Minor: the review refused some corrections that the ledger accepts, and passed some that it rejects | It compares the same rows and payouts as the ledger | `TestReviewCountsThePaidRowsThatACorrectionOmits` |

For the second, the ledger could reject a wrong amount before it looks at the payment. A field worker would then see "Rejected" for a
recipient who has the money, and a closure would still hide a payment. So a wallet's "Already paid" can be at a corrected amount, which the
office guide now says. The read costs one download of the payout for each batch that has such a row.

The third came from 2,519 random approvals, between payments, reversals and closures, each of which was both reviewed and submitted. The two
disagreed on 22 corrections, and now on none. That comparison takes 29 s on five cores and is not in the suite.

f607c77 does not block weekly payouts. `TestWeeklyPayoutsNeedOnlyTheNameOfTheLatestPayout` runs 16 weeks with changing households,
corrections, reversals and closures, and passes before and after these fixes. The remainder of a closed week must name the week before it,
and the next week must name the remainder. The refusal gives that name, and the guide now says so.

Left, by reading: a correction that takes a week's overlap with any older payout past one half is rejected, so its added rows need a new name.
That is the eighth pass's documented cost.

The randomized tests of the payout rules passed 2,000 cases. The end-to-end tests of the upgrade from both releases, and those of the office's
payouts, duplicates, mistakes, week and staff change, passed.

## Thirteenth pass: the wallet

Another language model reviewed 548b62e and 5fe16e5, and read the order book, the outbox, `client`, `mobile`, the payer's side of
`internal/wallet` and of the page, and the payer's commands. The seller's sales and arrivals and the phone's connection had other reviewers.
It asked how old the proof can be that ends a list's wait. Each row failed before its fix; all but the fourth have a passing control.

| defect | rule | test |
|---|---|---|
| A backup resumed a stored scan, whose old proof checked a new list. It paid the file that its original had paid long before | A scan checks no order. The next query does | `TestResumedScanDoesNotCheckANewList` |
| An offline phone had its balance carried, which checked its queued list. A second phone paid the file, and the first paid it again at its reconnection | A list is checked again when an outage first delays it | `TestCarriedBalanceDoesNotCheckAListThatWaitsForTheEndOfAnOutage` |
| A checked list was signed although a later proof had another copy's entry, which the wallet had not yet told from its own code | A list waits while more entries are unexplained than the phone is sending | `TestListWaitsForAnEntryThatAProofLeftUnexplained` |
| Concurrent confirmations of equal payments on the page all passed without a tick, in 10 of 10 runs | The check and the payment share the session's mutex | `TestConcurrentConfirmationsOfEqualPaymentsPayOnce` |
| In `mobile`, a correction of a list with `allowRepeat` kept that flag, and paid a row that a later correction had paid | A correction starts unconfirmed | `TestCorrectionDoesNotInheritTheConfirmationOfARepeat` |

The first three each need an uncarried code, since a collision of sequence numbers otherwise holds the list. The twelfth pass counted the first
as within the limit on copies that sign before they see each other's payment. But the guide also says that such a list is held, and the payment can be weeks old.
The last row is outside the documented use of `PrepareCorrection`, whose list was refused and so has no such flag.

The first rule costs two slots after a scan, or one more balance code offline. Checking again after every outage was rejected by reasoning: sessions
that are shorter than a check would never sign the list (`TestListIsPaidInSessionsOfOnePacketBetweenOutages` guards that). Waiting for every unexplained entry would pause
a list with rejected rows at each lost answer, and make a packet depend on the previous reply (`TestLostAnswersCauseNoFurtherQueryForAList`).

No defect was found in 548b62e and 5fe16e5 themselves. An order below `FirstUnchecked` has always had a proof, and an inherited payout moves none of the wallet's money.

| left by the twelfth pass | judgement |
|---|---|
| A proof from before the list | Real: the first two rows. An old balance answer that is scanned just before the query stays a limit, which the guide now names. The phone has no trusted clock to date it |
| The tick outside the mutex | Real: the fourth row |
| The hint of `retry` | Fixed: `TestRefusalOfARetrySuggestsNoID` |
| The estimate of a list | It was 13 s for a list that took 34 s, and is now within 2 s when the list is entered: `TestEstimateIncludesTheQueryForAList` |

From seed 1,300,000 on, `TestRandomListsWithRandomKeys` passed 400 seeds, `TestRandomOperations` 300, and `TestRandomLists` and `TestRandomCommands` 20 each.
The end-to-end tests of the page, the copied wallet and the offline wallet across the upgrade passed.

Left, by reading:

- An entry that sends old headers and an exit that answers at their height can check a backup's list with an old proof. That is the same limit.
- A list that was checked before a brief outage, or during its delay, is not checked again. That is the same limit too.
- A correction inherits a payout's name that a retry mistyped. The ledger rejects it, so nothing moves, and `--payout` corrects the name.

## Fifteenth pass: the ledger and the office

A fifteenth language model reviewed d988199, 463d02d and 1f55e7e, and read `internal/ledger`, `internal/office` and the office's commands.
It found no blocking defect, and changed no product code.

| question | result |
|---|---|
| Can two payouts without `--repeats` share over half of their rows and pay one recipient twice, at any amounts? | Not in 2,500 random chains with two amounts, arbitrary subsets, corrections, reversals, closures and delays. That variant of `TestRandomPayoutsRepeatNothingUnacknowledged` is not in the suite |
| Is each status of a run true while other runs and the approvers change the payout? | Yes, in 150 seeds of `TestRandomConcurrentRunsReportTrueStatuses`. With the code from before 463d02d, at least 14 of 30 fail |
| Do the reports agree with the ledger? | Yes, in 20 seeds of `TestReportsOfRandomChainsMatchTheLedger` |

One limit was missing from the office guide. `--repeats` covers every payout that was first approved before the named one. If such a payout
gets the file's other rows by a correction after the proposal was signed, both pay those rows: `TestNamedPayoutCoversTheCorrectionOfAnOlderOne`.
It counts as minor because it is the protocol's rule 3, and needs two signed approvals of the rows and the flag. Neither pair of approvers
gets a note, though. A signed height in each approval and a stored height of each correction would close it, at the cost of two format fields.

Left, by reading:

- In an approval of over 4,096 rows, a changed row can be reported as already paid, and then be reversed before the last transaction. The signed
  amount is then payable, although `submit` lists the row as omitted.
- The review does not replace a paid row's changed amount with the paid one, as the ledger does. That needs `--replaces` or a payment after the first signature, and the ledger decides.

The first version of the run's test passed on the old code, because no run paid a corrected row and a rejection could match a block before the closure.
A suspected index error in `export balances`, for a payment to an account in its enrolment block, did not hold: a block is undone in reverse order.

The end-to-end tests of `test/office` passed, without the two timing tests. So did the upgrade under load from both releases, and the office's upgrade test.

## Fourteenth pass: the wallet

Another language model reviewed 64c8235, and read the order book, the outbox, the payer's side of `client`, `mobile`, `internal/wallet` and
the page, the conversion of old records, and the payer's commands. The seller's sales and arrivals and the phone's connection had other reviewers.
It asked whether a list can be paid twice although the wallet's latest proof is newer than the other copy's payment, which 64c8235's guide excluded.
It can, in two ways. Both paid the file from a second phone while the first had it open, and then had the first phone's balance carried.

| defect | rule | test |
|---|---|---|
| The phone was sending a payment, so it took the unexplained entry for its own and signed a checked list. No answer had to be lost | A list starts only while no entry is unexplained | `TestUnstartedListWaitsForAnEntryThatMayBeItsWalletsOwn`, which failed before the fix and has a passing control |
| A list was signed, its packet was lost, and an uncarried code left a sequence number free. The phone resent the list after the proof | None. The guide's limit was too narrow, and now names this case | A temporary test, which confirmed the second payment |

The second stays because a transaction that has left the phone can execute at any time, and its status already says not to pay again.
Replacing it by a cancellation would only win some races, and no ordinary reconnection, which resends before it has a proof.

The new rule applies from the second packet after a reply. An own entry can be unexplained, so an exit that drops answers could otherwise change
the next packet: `TestUnexplainedEntryDelaysAnUnstartedListOnlyAfterTheReplyLag`. A started list keeps the thirteenth pass's rule, so lost answers do not pause it.

From seed 1,400,000 on, `TestRandomOperations` and `TestRandomListsWithRandomKeys` passed 150 seeds each, and `TestRandomLists` and `TestRandomCommands` 20.
After the fix the first two passed 200 more. The end-to-end tests of the copied wallet, of paid codes and of the offline wallet across the upgrade passed.

Left, by reading:

- Two reviews of one form share its key. If both are confirmed, the second shows the first payment, with its true rows but without the notice of a repeat.
- A list that the user has resolved with `pay` is not held again for a later payment of another copy.
- `--corrects` refuses a list whose own `--id` starts with `retry-` or `correction-`.

## Fifteenth pass: the wallet

Another language model reviewed 5bc4b7a, and read the order book, the outbox, the payer's side of `client`, `mobile`, `internal/wallet` and the page,
and the payer's commands. That included the credentials, enrolment, receipts, incoming payments, the page's server and the commands that create and erase a wallet.
The seller's sales and arrivals and the phone's connection had other reviewers. It found no blocking defect, and changed no product code.

5bc4b7a stalls no list. A list that waits makes every other packet a query, whose answer or scan explains every entry up to its end.
The next reply cannot block the list for the packet after it. These temporary tests agree:

| schedule | slots until the list is paid |
|---|---|
| 300 random runs of three lists, with rejected payments, codes that execute elsewhere and restarts throughout | At most 9 with up to 20% of answers lost, and 17 with 40% |
| A checked list, then up to 40 unexplained own entries: idle, carrying and paying in every slot, or in sessions of three slots | At most 13. A cancellation takes at most 12 |
| The same, and no exit supplies an older page | At most 73 |
| Up to 25 unexplained codes, a payment in every slot, and two of three confirmations lost | At most 13 |

With every confirmation lost, the list was unpaid after 100 slots, and paid at most 6 slots after answers resumed. Nothing was unexplained
then, and 12 or 25 transactions were being resent. None of these tests is in the suite. Those that were also run without the query that 5bc4b7a added
to `NeedsHistory` still finished, so they do not guard it. The order book's own test asserts that query.

**The ledger could close the limit that 5bc4b7a widened.** This is by reasoning, and nothing was built. The guide's reason, that the ledger cannot tell two IDs from
two weeks, holds for paying the right rows. Holding the list needs less: only that no transaction has executed since its check.

| option | closes | cost |
|---|---|---|
| The wallet cancels a signed list after a later proof | Some races | Rejected by the fourteenth pass |
| A list's first transaction signs the length of the sent history at its check, and the ledger refuses it at any other | Old checks, resends and the slot after a proof | A field and an outcome that leaves no order record. Later parts wait for the first. An own code that executes in between forces a new check, so a busy wallet must pause its other payments |
| The same with a counter of lists in the account | The same, except against a list of 0.2.0 | Also a field in the state and the statement. Own payments force no new check |

Either needs a new transaction format. Two copies would still pay one file twice if the first payment was over 64 transactions earlier.
Until then, a payout, or one `--id` with the same rows, avoids the limit.

Left, as minor:

- `wallet create` did not sync its copy of `genesis.json`, without which the wallet does not open. It does now.
- By reading: the wallet shows a grant's account number before any proof of it. With a wrong number it never synchronizes, and so signs nothing.

From seed 1,500,000 on, `TestRandomOperations` and `TestRandomListsWithRandomKeys` passed 50 seeds each. The end-to-end tests of the page, the copied wallet,
paid codes, redemptions and reversals, repeated payments and the offline wallet across the upgrade passed.

The limit on two copies has since been closed by [list starts](list-starts.md).

## Sixteenth pass: list starts

Another language model reviewed 32b8615: the whole change, the order book, the order records and the callers that the change affects. It did not read the rest of
`client`, the page or the office again. It proved three double payments. Each test failed before its fix and has a passing control.

| defect | before list starts | fix | test |
|---|---|---|---|
| A checked list waited out an outage, during which another copy paid a row singly | Paid once | The second check is restored | `TestCheckedListIsHeldAfterASinglePaymentOfAnotherCopy/outage` |
| A proof left that single payment unexplained, and three answers were lost | Paid once | The two rules on unexplained entries are restored | The same, `unexplained_entry` |
| A list was resolved with `pay`. Another copy then paid the file with the sequence number that its start took. Nothing was refused, so it was signed again | Paid twice, as the fourteenth pass noted | A foreign entry holds every list that has not started | `TestResolvedListIsHeldAfterALaterListOfAnotherCopy` |

The third fix can ask a user to resolve a list twice, if the other copy is still in use.

After the fixes a temporary test passed 4,000 seeds: three copies, lists of 1, 2 and 200 rows, codes, cancellations, restarts, resolutions, old proofs and reordered
transactions. No file was paid by two copies, no confirmation was false, and no list stayed queued or sent. Two new tests cover list records in snapshots, at their expiry and in format 2.

Left, by reading:

- From sequence number 2^28 on, a full first part may not fit a packet. It then blocks later orders until it is cancelled. Reserving the byte would change the parts of lists.
- If replies are applied out of order, the lagged known count can fall back until the next proof. That costs a refusal and a check.
- Later parts that are cancelled in the slot of their start's reply leave one packet later than without that reply.

Whether a ledger rule could close each remaining exception, by reasoning:

| exception | ledger rule |
|---|---|
| An order entered anew after over 64 transactions | Yes, by permanent records: 8 B per 7 rows, without a bound |
| A file that another copy paid over 64 transactions before the check | Yes, by a permanent list counter in the account and the statement, which holds one list after each change of phone |
| An order from before a key replacement | Only with tags that do not depend on the key, which makes IDs guessable |
| An order that 0.2.0 paid | No: it has no tag, and refusing untagged transactions would void released wallets' codes |
| Colliding tags | Only rarer, by 256 times per added byte |
| Another copy's single payment after a check | Yes, by refusing a start after any unknown entry, so that own payments and codes can starve a list |
| The later parts of a started list | Yes, by a known count in every part: one byte each |
| A changed or one-row file that has left the history, a wrong `--corrects`, a one-row payment of another amount, `pay` without `--id` | No: only a name says that two payments are one, which is a payout |
| A payout that shares at most half of its rows | Yes, by a lower threshold, which makes `--repeats` routine |
| Rows that a later correction adds to an older payout | Yes, by signing a counter of corrections, so that each voids all pending approvals |
| Two equal issues with a fast clock | Yes, by signing a counter of issues, which an offline signer must be given |
| A delayed correction or reversal after a restoration | Yes, by signing a revision number per payout, which an offline signer must be given |
| Rows of payouts closed long ago | Yes, by keeping them without a bound |
| Closed payouts of 0.1.0, and their order | No: the data is gone |
| A superseded amount without its payout's name | Only by refusing equal purchases too |

## Seventeenth pass: list starts in combination

Another language model reviewed b335f7d: the order book, the outbox, the payments, codes, store and conversion of `client`, the wallet's commands, sales and page,
`mobile`'s payments, the order records, the payouts, and the office's lists, proposals, runs, proofs and reports.
It did not read the XLSX reader, the amount parser, the API's transport, the registrar or the ledger's proof encodings again.
It found no fault in the sixteenth pass's fixes. Each test below failed before its fix.

| defect | fix | test |
|---|---|---|
| **Paid twice.** A start was signed and lost, and another copy paid its rows. A carried proof held the later rows, and the user rightly resolved those with `pay`. That reset the limit of the whole order, so the refused start was signed again, although its rows had never been held | `ResolveHeld` requires that all open rows are held, as the page already did | `TestResolvingLaterRowsDoesNotPayTheRowsOfAStaleStart` |
| **Stalled until cancelled.** From sequence number 2^28 on, a full start of an account with a 3 B number did not fit a packet | Every part of a payment reserves the byte. A packet holds 84 rows of 30 bits, not 85 | `TestListStartWithAFullPartFitsAPacket` |
| Minor. After reordered replies the known count fell back, and the ledger refused a list because of the wallet's own | `outbox.Lagged` applies changes in the order in which they were set | `TestReorderedRepliesCauseNoRefusal` |

The sixteenth pass's third lead is no defect. With the reply, the next packet is that of a user who has not cancelled yet. Cancelled later parts beside an uncancelled
start would prove that the reply arrived. `TestCancellationAfterTheReplyToAStartWaitsForTheReplyLag` keeps the delay.

A temporary test ran three copies with overlapping files of 1 to 200 rows, codes, cancellations, restarts and reordered transactions. Its user resolved a list only if no held
row was paid and no other copy had a started list in progress. With the earlier rule it paid a row twice at seed 166, and with the new one it passed 3,000 seeds, with 2,905 resolutions.
Its first version also resolved while another copy's start had executed but was unproven, and paid twice. That is the limit on started lists, which the wallet's guide now names too.
Other temporary tests passed a key replacement with a signed start, and a wallet of 0.2.0 with signed, queued and held lists, whose old transaction was submitted at eight different times.
From seed 1,700,000 on, `TestRandomOperations` and `TestRandomListsWithRandomKeys` passed 100 seeds each. The end-to-end test of the offline wallet across the upgrade passed.

Left, by reading:

- A list that executes in a block of format 2 leaves no list record. That matters only to a wallet that is updated before the validators, against the order of the upgrade.
- `resolve` on a partly held list says only that the payment is not held.

## Eighteenth pass: holds in combination

Another language model reviewed e73f91e, which includes the seventeenth pass's fixes: the order book, the outbox, `client`, the wallet's commands, sales and page, `mobile`'s payments,
the order records, the payouts, and the office's files, amounts, proposals, runs, proofs and exports. The pass was whole, and **proved nothing blocking**.
It did not read again the XML scanner, the XLSX writer, the API's transport and server, the enrolment codes, the export's cache and periods, or the page's templates other than the payment's.

| defect | fix | test |
|---|---|---|
| Minor. `resolve` on a partly held list said that the payment is not held | `ErrPartlyHeld`, of the kind `partly_held`, names the cause and the remedy | `TestPartlyHeldListWithItsCorrectionAndRetryPaysEachRowOnce` |

**A partly held list does not stall.** Only a code is left to a carrier, and it has one row, so the phone itself sends a list's other open rows. They execute, or are refused or displaced and
then held too. That needs a connection, as any list does. The new test follows such a list through a correction, a cancellation, its resolution and a retry.

**The smaller part does not affect released data.** Formats 1 and 2 have no tags, a stored transaction keeps its own spans, a run of a part's rows is no larger than the part, and a payout's parts are unchanged.

A temporary test of `client` passed 1,200 seeds. Two thirds began with a wallet of 0.1.0 or 0.2.0, whose list had two pending transactions at random row boundaries. Copies took turns with lists of
1 to 150 rows, rejected rows, codes, cancellations, lost starts, late transactions and lost answers. It made 13,080 resolutions, and 351 further attempts met a partly held list.
In the last two copies of each seed every list became final, with true statuses and a receipt for each row that it paid, and no row was paid twice. With the ledger's refusal and the wallet's hold both disabled, 4 of 60 seeds failed.

From seed 1,800,000 on, the `TestRandom` tests of `client` and `wallet` passed 100 seeds each, and those of concurrent runs and of reports passed their first 30.
The end-to-end tests of the upgrade under load, with its half-paid payout, and of the offline wallet and the office across the upgrade passed.

## Randomized wallet test

Seeds 0 to 19,999 of `client.TestRandomOperations` pass at 217fe7d, and none of them uses a documented exception.
