# Review of format 3: proofs

A language model that had not written the code read the verifiers of headers, answers, receipts, snapshots and office results, and
their callers. A finding counted only as a failing test with a passing control. No forged proof verified. The defects were in what a
caller concludes from a true proof, or does after a false one.

## Findings

| defect | fix | test |
|---|---|---|
| One validator's status 400 or 403 ended every office command | A refusal is final only if all give one | `TestRefusalOfOneValidatorIsNotFinal` |
| One false block or allocation ended every export | They are verified before the client settles on a validator | `TestExportContinuesWithTheNextValidatorAfterFalseData` |
| A false height in one history page made every validator fail the next request | One validator serves all pages | `TestFalseHeightInAPageDoesNotHideTheHistory` |
| The first validator could answer from any old block of the roster epoch | `Connect` asks others unless the block is recent, and statements and headers keep that height as a minimum | `TestOldBlockOfOneValidatorIsNotShown` |
| A sale began at the entry's time, so an entry with an old header and a past time made an old payment an arrival | The start is at least the present time minus the sale's age on the phone's clock | `TestOldPaymentIsNoArrivalWhateverTimeTheEntryGives` |
| Carried payments were matched with incoming ones by time. After a repeated slot, one was also offered to a second sale | They are matched by sequence number | `TestCarriedPaymentIsNoArrivalOfAnotherSale` |
| A format 1 header was refused if its change removed or re-keyed any one signer, because the aggregate was checked under the new keys | The signers with unchanged keys are counted | `TestHeaderThatRetiresOneOfItsSignersVerifies` |
| A receipt did not say that its rows were a payout's | `Receipt.IsPayout` | `TestReceiptPresentsNoRepeatOrPayoutRowAsAPayment` |

The repeated slot did nothing at first, since a running wallet remembers each header. It needs a restart before the incoming payments are read.

## Suspicions that did not hold

- The test of every snapshot byte had no order record. It passes with records of both generations. 300,000 snapshots with up to three
  random edits, deletions or repetitions gave no panic and no false state with the true roots.
- A repeat's receipt cannot claim to be confirmed: the outcome is in the entry's digest.
- A carrier cannot guess a format 1 payment from the sent accumulator, because its ID covers a random salt.
- The descriptor keys of the candidate log no longer depend on the block. A test against the old keys would need a 63-bit collision.

## Left as it is

| limit | why |
|---|---|
| A receipt that hides rows does not prove the transaction's kind | The row commitments of format 2 lack it. The recipient's own history marks a payout's rows |
| A format 1 header whose signers are no quorum after its change is refused | It equals the forgery by a minority of a grown roster |
| Expiry lags three blocks | The parent's slot would still let the first block after a halt through |

## Second pass

Another language model read the fixes above, the office's callers, the snapshot download and the path of an exit's early answer,
but not the snapshot's decoder. The faulty validator of the tests now edits HTTP requests and responses, since a backend cannot omit or delay.
The control is mostly the same test with the honest validator first. No forged proof verified. The first pass had made the office move
on after an *error*, and the new defects are all responses that are no error.

| defect | fix | test |
|---|---|---|
| Omitted keys left every enrolment unconfirmed, however often it was repeated | Every validator is asked for what is missing | `TestOmittedKeysDoNotStopAnEnrolment` |
| An omitted record showed an executed proposal as void once a signer was revoked | The same, before any refusal | `TestOmittedRecordDoesNotMakeAnExecutedProposalVoid` |
| A validator that dropped a submission and failed the next poll got every resubmission: "next" counted from the poll | It counts from the last submission | `TestValidatorThatDropsASubmissionDoesNotGetEveryResubmission` |
| One validator could invent a repeated payout, which refused the approval, or hide one or an equal issue | All are asked, and a disagreement is a note | `TestOneValidatorNeitherInventsNorHidesARepeatedPayout`, `TestOneValidatorDoesNotHideAnEqualIssue` |
| Ten calls took 3 h 9 min of simulated time with responses after 9 min, and 3 min 9 s with 9 s | 30 s per attempt, growing only if all fail; a slow call moves on. Both take at most 1 min | `TestSlowValidatorDelaysOneCallByOneTimeout` |
| One block per response set the pace of an export | Validators take turns | `TestValidatorThatServesSingleBlocksDoesNotPaceAnExport` |
| An office with a slow clock took an old block for recent, and asked nobody else | All heights are always probed, in parallel | `TestOldBlockIsNotShownToAnOfficeWithASlowClock` |
| One status 401, beside a validator that was down, read as a revoked key | A claim needs all validators | `TestOneValidatorCannotDeclareAKeyRevoked` |
| Offline, an old payment became an arrival again | Each incoming payment stores its time on the phone's clock | `TestOldPaymentIsNoArrivalWhateverTimeTheEntryGives` |
| A payout's receipt with hidden rows read as an ordinary payment | The verifier says that the kind is unproven | `TestReceiptThatHidesItsTransactionDoesNotPassForAnOrdinaryPayment` |

A minimum transfer rate was considered in place of the growing timeout, but a validator can pad a response to 256 MiB. Putting the kind
in the row commitments would prove it, but a wallet extends its own sent chain without knowing each transaction's format.

An exit's early answer changes a wallet only after its path leads to the account root of the certified header at that height. Another
block with the same root has the same leaves. Before that, it can only set the view key in memory or make the wallet ask for one.

| left | why |
|---|---|
| A carrier can finish a balance code with an answer from an unsaved block | It cannot decrypt the answer. The owner refuses it and asks again |
| A listed validator that does not respond costs 2 s per command, and up to 30 s per question to all | It may be the only honest one |

## Third pass

A third language model read the second pass's fixes, every office call, and the snapshot's decoder. No forged proof verified.

| call | what covers its result |
|---|---|
| `proof`: header, live addresses, time | the roster chain; the height is at least every responsive validator's at the start |
| `roles`; `account`: key, freeze, count; `payout`: all fields, and absence | the system root |
| `account`: balance | the account root; the proven roles say whether it must be present |
| `query`: statement, page, outcomes | the account root and the entry's digest; "no account" needs all validators |
| `results`: records; `find`: accounts, replacements | the system root. **Absence has no proof** |
| `repeated-payouts`, `payout-covered`, `equal-record` | each ID is proven. **Completeness has no proof**; the ledger checks again |
| `blocks`, `allocation` | execution from genesis |
| `submit` | nothing; only a proven record or entry ends the wait |

The second pass asked "every" validator for the unproven results, but each question still had failover. An honest validator that was
one second behind failed the height check, and the faulty one answered in its place. `AskEachValidator` replaces that: no failover, one
interval to catch up, and `ErrIncomplete` if one is silent. A caller has to ignore that error explicitly, and does where the ledger checks
the next step. Failing every such command would let one validator that is down stop enrolment.

| defect | fix | test |
|---|---|---|
| A lagging honest validator let the faulty one hide a repeated payout | the rule | `TestFaultyValidatorDoesNotAnswerForALaggingOne` |
| An executed proposal read as void beside a validator that was down | the rule | `TestProposalIsNotVoidWhileAValidatorHasNotAnswered` |
| After each submission of 5 s the polls moved to the omitting validator, so no command was confirmed | An overdue poll follows the rule | `TestValidatorWithSlowSubmissionsIsStillPolled` |
| Withheld outcomes made a run resend two rejected rows without end | Such a page is an error | `TestWithheldOutcomesNeitherStallARunNorChangeItsReport` |
| An unrelated true record, or an omitted balance, disabled the check of funds, and the approval was rejected for good | Only requested records count; an auditor's balance is required | `TestOneValidatorDoesNotDisableTheCheckOfFunds` |
| One silent validator used up an approver's 15 s, who then signed without a review | An attempt gets half of the remaining deadline | `TestSilentValidatorDoesNotUseUpADeadline` |
| One forwarded transaction per block counted as progress: 12 took 2 min of simulated time, and now at most 30 s | Every resubmission moves on | `TestValidatorThatForwardsOneTransactionDoesNotPaceARun` |
| A response of 12.6 MB of empty JSON elements allocated 2.4 GB, and the limit was 256 MiB | At most 3.1 million elements, which still hold 300 MB | `TestResponseOfEmptyElementsDoesNotExhaustMemory` |
| A repeated command looked like the first | The record's height is compared with that at the start | `TestOmittedRecordDoesNotMakeARepeatedCommandTheFirst` |
| A false entry time and a late balance code made an old payment an arrival offline | A sale starts no earlier than the last proof's time plus the phone's time since | `TestOldPaymentIsNoArrivalWithALateProof` |

The suspected schedule with a halt failed its control, because exits do not answer in a halt. The late code gives the same old proof.
The price of the fix is that a clock which was set forward hides the arrivals of sales that begin before the next direct answer.

Every decoded field of a snapshot reaches a root. Snapshots with no account, or with one leaf more than the maximum, decode without a panic.

| left, from reading | why |
|---|---|
| A carrier cannot tell a balance answer of an unsaved block | It cannot tell an exit's random bytes either. The owner verifies the code |
| While a validator is silent, another can hide that a key was retired in format 1 | Enrolment would otherwise need all of them |

## Fourth pass

A fourth language model read `AskEachValidator` and its callers, receipts of both versions, the block download, exports, the light
client and the wallet's handling of answers. It did not read the snapshot's decoder or the sale's start time again. No forged proof
verified. Times are simulated.

| defect | fix | test |
|---|---|---|
| A faulty validator showed the newest block and then refused. An honest one that was 1 s behind failed the height check, and so did the command | The wait for a lagging validator moved from `AskEachValidator` into every attempt | `TestNewestBlockOfAFaultyValidatorDoesNotDisqualifyALaggingOne` |
| At 128 kbit/s the proof of 5,000 keys took over 30 s. A short response that omitted them kept the timeout from growing, so the enrolment stayed unconfirmed | A lookup gets 1 s more per key, up to 10 min | `TestOmittedKeysDoNotStopAnEnrolmentOverASlowLink` |
| With full blocks, every resubmission waited for a silent validator: 7 min 10 s against 2 min without it | Resubmissions skip one that failed in the last minute: 3 min | `TestSilentValidatorDoesNotDelayEveryResubmission` |

Lookups of 1,500 keys each were tried first, and passed the test. But a proof holds whole groups of keys: among 60,000 accounts it has 183 kB for
1,500 consecutive keys and 2.7 MB for 1,500 scattered ones, so a renewal would have downloaded that 40 times. The price of the longer
timeout is that a validator which sends its response slowly can delay a large lookup by 10 minutes.

One validator that accepts connections and never responds failed no command. Listed second, it added 22 s to a review or a key replacement,
20 s to an enrolment and 18.5 s to a run of 12 blocks. Listed first, it added 40 s to each, and 20 s to a freeze.

| suspicion that did not hold, from reading | why |
|---|---|
| A receipt can relabel an entry, or add or drop hidden rows | The entry's digest covers the ID and the hash of all row commitments |
| A false size or chunk holds a block download for good | Peers answer a request past the end with the true size, and a failed attempt continues with one source and a timeout |
| A backfilled block can choose its roster | Its actions, which the header covers, name the signing epoch |

## Fifth pass

A fifth language model read the fourth pass's fixes, every office call, exports, receipts, the light client, the wallet's handling of
answers and the block download. It did not read the snapshot's decoder or the sale's start time. No forged proof verified.

The fourth pass waited for a lagging validator only if a response had a lower *height*. Three responses show a lag in another way. Each
test has an honest validator that is 1 s behind, and its control has no lag. Repeating the command after the lag would have succeeded.

| defect | fix | test |
|---|---|---|
| A faulty validator showed the newest header and served no block, which failed an export | An empty batch at or below the verified height is a lag | `TestNewestHeaderOfAFaultyValidatorDoesNotFailAnExport` |
| It sent the newest roster transition without a header, which failed a command | A header of an earlier roster epoch is a lag | `TestTransitionOfAFaultyValidatorDoesNotDisqualifyALaggingOne` |
| "No account" counted from a validator below the verified height | An empty answer counts only after a current header | `TestFaultyValidatorAndALaggingOneDoNotDenyANewAccount` |

Asking for the header after every failure would need no case per call, but would add a second timeout for each silent validator.

| suspicion that did not hold, from reading | why |
|---|---|
| A rejected key replacement passes for a retired key | The office takes its old key from the ledger, so that key has its account or is retired |
| The 10 minutes of a slow lookup use up `--timeout` | No lookup runs while a submission is awaited |
| A skipped honest validator never gets a resubmission | The overdue poll asks it, and a success clears its failure |
| A record has fields that its digest omits | The short encoding is used only if both later fields are zero |

| left, from reading | why |
|---|---|
| A validator that lacks the block which gave a key its role answers 401, and is not waited for | It refuses `proof` too, so its height is unknown. Alone it gives the same result |
| A validator whose vote key changes during a command is refused until another shows the transition | The next command follows the roster again |

## Sixth pass

A sixth language model read the fifth pass's fixes, the office's calls, exports, receipts, the light client, the wallet's handling of
answers, the block download, the snapshot's decoder and the sale's start time. It did not read the account tree's path code, the chain file's
cache, the replica's installation of a snapshot or the parsing of codes. No forged proof verified.

| defect | fix | test |
|---|---|---|
| An entry forwarded a direct answer and withheld its header for over a minute. The wallet took the answer for new and lowered its clock offset, so a false entry time and a late balance code again made an old payment an arrival offline | An answer lowers the offset only if its header follows within a block interval | `TestOldPaymentIsNoArrivalAfterADelayedAnswer` |

The first schedule delayed the reply itself, and failed: the connection drops a reply after two slots. An offset that never falls would
need no such rule, but a slow clock that is corrected would then hide arrivals for good.

| suspicion that did not hold, from reading | why |
|---|---|
| An order log that has become empty changes the root of a decoded snapshot | An empty log, an empty page and a missing page all have the zero digest |
| A list proof's count and digests can be split differently | The count is a varint, which is prefix-free |
| Empty batches, which now count as a lag, let a validator pace an export | It gets one block interval, and is then skipped for a minute |

| left, from reading | why |
|---|---|
| A validator at height 0 is not waited for in a proven call | It concerns a network's first block, and the command can be repeated |

## Seventh pass

A seventh language model read every non-test file of `chain`, `ledger`, `merkle`, `office/api`, `reconcile` and `blocksync`, the state's tree,
snapshot and answers, the replica's installation of a snapshot, and the wallet's handling of answers and codes. No forged proof verified.

| defect | fix | test |
|---|---|---|
| With no proof before a sale, a faulty entry made an old payment an arrival. By reading, so did a faulty entry with a faulty exit | No arrival is called new; see below | `TestOldPaymentIsNotCalledNewWithoutAnEarlierProof` |
| One false slot of format 1 or 2 sent the binary search for a report's dates into the wrong half: blocks 8 to 20 for 8 to 32 | Each probe takes the median of nine blocks | `TestFalseSlotOfOneBlockDoesNotMoveAPeriod` |
| A payout had a second encoding, 2 B longer. A validator would serve such a snapshot on, and its peers refuse the size | It does not decode | `TestPayoutWithAnEmptyHistoryIsRefused` |

### A sale's start cannot be proven

Four passes tried to bound the network time at which a sale began. A proof bounds the present only from below, and the entry and the exit
choose how old it is, so every estimate had a schedule that lowered it. The claim was wrong, and not the estimate.

| option | result |
|---|---|
| An offset between the phone's clock and the last proof (last in b6cb523) | Three stored times, and still the two schedules above. Deleted |
| Hide what precedes the sale on the phone's clock | No validator influences it, but a clock that is an hour fast hides every real payment |
| Use heights alone | With an honest entry, a seller who was offline sees every payment since then |
| A query after the sale begins | Its answer can be from an old block too |
| **Chosen:** a clock only counts against a payment | The entry's height and time hide, and the phone's clock adds "May be an old payment". Every arrival says that it is not proven to be new, and shows its certified time |

The price is that a faulty entry can again get an old payment listed, with that warning, where the offset hid it. So the three earlier tests
(now `TestOldPaymentIsNotCalledNew…`) keep their schedules and require the warning in place of absence. Only a code proves a sale.

| suspicion that did not hold | why |
|---|---|
| Reports disagree with the ledger after rejected, partial or corrected approvals | `TestReportsOfRandomChainsMatchTheLedger` passed 200 seeds of 25 blocks. With one rejection removed from the report's rules it fails |
| A received entry passes for a sent one, or the orders leaf for a recent one (from reading) | Their preimages have different sizes |
| A repeat of an old order pays a new sale (from reading) | Its outcome is a rejection for the carrier |

| left | why |
|---|---|
| With a faulty entry and a slow phone clock, an old payment has only the general warning and its certified time | The phone has no other time |
| Five false slots among nine blocks of format 1 or 2 still move a report's period, and each row shows its own block's claim | Those formats certified no time. A period of heights is exact |

## Eighth pass

An eighth language model read every non-test file of `chain`, `ledger`, `merkle`, `system`, `client`, `office`, `office/api` and `reconcile`, the
order book's use of proofs, sales, the snapshot's decoder, the installation of downloads, and the prevoters' check of a slot. No forged proof verified.

| defect | fix | test |
|---|---|---|
| A faulty proposer could repeat its parent's slot, and so add a block. See below | A slot must exceed its parent's | `TestFaultyProposerCannotRepeatASlot`, `TestEarlySlotCostsTheNextHeightNoRound` |
| Since the seventh pass, a seller could accept an old payment after a faulty entry's time, or with a slow clock and only honest validators | A payment is hidden if its age by the newest header, when it is read, exceeds the sale's age on the phone's clock | `TestOldPaymentIsNoArrival…` |
| One false slot within four blocks of a period's end moved that end past an honest block: 9 to 33 for 8 to 32 | The median only finds the region. The end is where the fewest blocks are on the wrong side | `TestFalseSlotOfOneBlockDoesNotMoveAPeriod` |

### Counting heights needs ascending slots

The wallet's `blockClock` and the ledger's `Record.MayFollow` both assume at most one block per slot. The first pass saw a repeated slot, and
removed only one of its consequences. Given the slots 100, 100 and 101 after a halt, the ledger confirmed two equal issues. Given two headers with
30 repetitions and then a halt of 30 slots between them, the wallet dated a block of slot 370 as exactly 400. Both were temporary tests.

| option | result |
|---|---|
| Date a block only by the headers around it | Every payment to an offline phone would span the whole outage, and no sale would list it |
| Schedule the height after a repeated slot one slot later | From reading: validators prevote a proposal that comes before its slot, so a faulty proposer still adds a block |
| Always require a greater slot | From reading: a false future slot of format 2, or clocks that are set back, would halt the chain |
| **Chosen:** require it unless the parent's slot starts over 10 s after the lowest supported time | The first version halted when clocks were set to before genesis, whose slot counts as 0. `TestBlocksContinueAfterClockJumps` and the simulator both failed |

| left | why |
|---|---|
| A restart block repeats a slot, so a restart that takes less than a slot shifts the bounds by one | Its header must follow from its parent alone |
| While a third of the stake claims a time over 10 s slow, slots may repeat | That includes an honest clock, and progress must not depend on clocks |
| An old payment is listed, with the seventh pass's warnings, if the wallet has a false time at the sale and no recent header when it reads the payment | It looks like a new payment on a phone with a fast clock |
| A phone clock that is set back during a sale can hide its real payment, and one set forward can reveal an old one | The sale's age has no other source. The payment is in the history |
| A false slot of format 1 or 2 that is one block from a period's end can move it | Either of the two blocks may be the false one |
| Network time that is set back to less than 10 s before the parent's slot delays the next slot by up to 20 s (from reading) | The chain waits for a greater slot. Seed 1222 took 20.9 s to recover after such a jump, until the rule was waived for all times before genesis |

## Ninth pass

A ninth language model read the verifiers of `chain`, `ledger`, `merkle` and `system`, the state's answers, pages and snapshots, the client's
handling of answers, codes and receipts, sales, `office/api`, `reconcile` and the prevoters' check of a slot. It did not read `blocksync`, the
replica's installation of a snapshot or the commands of `office` again. No forged proof verified.

The first four defects have one cause: a sale hid a payment if its *earliest* time preceded any *one* estimate of the sale's start. The sale
then stayed unpaid and could not accept its payment. They are cases of `TestNewPaymentIsAnArrivalWhateverTheClocksShow`.

| defect | fix |
|---|---|
| A sale that began offline on a clock 5 minutes fast, or with an entry whose time was 5 minutes ahead, hid its payment | One clock alone hides nothing |
| After a halt of 5 minutes with the phone off, the payment's range of times began before the sale, which hid it | The end of the range counts |
| A payment was hidden if its block had the sale's slot, or claimed it within the tolerance | 30 s of tolerance: two intervals, and twice 5 s |
| A fast clock that was corrected just after the sale began hid the payment | A negative age of the sale proves nothing |
| A sale that began offline on a slow clock was never watched for payments (`TestSaleIsWatchedByThePhonesClock`) | Its age is from the phone's clock alone |
| From reading: the false future slot of an old format 2 header could date the reading of a payment | The highest block counts, not the latest time |

The rule is now that upper bounds hide and lower bounds warn. What was hidden without a proof is listed as "May be an old payment"
(`TestPaymentOfUnknownAgeHasAWarning`). The schedules of the earlier passes still require absence, and pass unchanged.

| option | result |
|---|---|
| Filter by `CreatedAt` only if that is the entry's time | From reading: it fixes the fast phone alone |
| Hide by height alone, and warn otherwise | No clock could hide a payment. But a seller who was offline could accept every payment since then, which the eighth pass removed |
| Hide by height and by the two ages alone | From reading: a wallet that reads an old payment offline would list it although its own clock and the entry's both exclude it |
| **Chosen:** also hide what precedes the sale on both clocks | The first two limits below remain |

| left | why |
|---|---|
| A new payment is hidden if the phone's clock and the entry's are both fast by over 30 s plus the time until the payment | It looks like an old payment that comes with an old header. It is in the history |
| So is one that is read after a clock which was set back has passed the sale's time again | It looks like an old payment on a correct clock |
| An old payment is listed with the warning if a halt or the tolerance leaves its age open | Nothing proves it old |
| Of two arrivals from one account that fit a sale, accepting either takes the newer (from reading) | `CloseSale` names only the payer. Both are real payments |

## Tenth pass

A tenth language model read the light client and rosters, the verifiers of `ledger`, `merkle` and `system`, the state's answers, tree and
snapshots, the client's handling of answers, codes and receipts, sales, `office`, `office/api`, the verification in `reconcile`, `blocksync`
and the replica's installation of a snapshot. No forged proof verified.

| defect | fix | test |
|---|---|---|
| The ninth pass's last limit was a fault. A buyer paid two sales, and the seller selected the first payment for the first sale, which took the second. The second sale then had no arrival, for good. A sale of any amount took 1 where the seller had selected 5 | An arrival has an ID. An account selects one only if it has no other | `TestSaleTakesTheSelectedArrival` |
| A block that was backdated by 40 s hid its new payment from a seller who was online, with correct clocks | The following block bounds a payment's time | `TestNewPaymentInABackdatedBlockIsAnArrival` |
| An app for 0.2.0 never closes a sale, so `createSale` would fail for good after 1,000 abandoned ones. The changelog lacked that and `not_connected`, and told apps to drop `formatAccount` for requests too | Upgrade steps | The tests of 0.2.0's `mobile` fail only on documented changes |
| `docs/client.md` told apps to filter by a field that no longer exists | It states the present rule | |

### A block's slot is no upper bound of its payments

From reading: prevoters compare a slot with the start of its round, which admits one that began 16 s earlier. The proposer then has 24 s to send
the block, and 0.5 s more per failed round. So after a missed slot a faulty proposer can exceed the 30 s of tolerance. The next height's round
begins after the commit, so its slot is a bound whatever either proposer does. A wallet that was offline already dated a block by counting back
from a later header, and so had that bound.

| option | result |
|---|---|
| A tolerance that covers the longest round | From reading: about two minutes, during which every old payment would be listed |
| Accept the oldest arrival of an account | From reading: a sale would take a payment that "may be old" in place of its own |
| Add the hand-off's 1.15 s to the tolerance | `TestOldPaymentIsNoArrivalAfterADelayedAnswer` failed. A buyer needs longer than that to scan and send |
| **Chosen:** the next block's latest time plus 20 s | The same 30 s for consecutive blocks. A payment that is read before any later block is known can be hidden only by its height |

### Runs

| run | result |
|---|---|
| `TestRandomArrivals`, 3,000 seeds of halts, backdated blocks, restarts and wrong clocks | No new payment is hidden outside the two documented exceptions. The ninth pass's rule fails 22 of 400 seeds |
| The same with either exception allowed | Both occur. They stay: the wallet's inputs equal those of an old payment, and the payment is in the history |
| `TestMutatedResponsesChangeNoProvenResult`, 1,500 times for each of seven calls | No result changed. Without the check of the frozen accounts it fails |
| Fuzzing of headers, answers, snapshots, receipts, codes and chain files, 2.3 million inputs | No failure |

The first version of `TestRandomArrivals` passed with the old rule too, because it restarted the wallet before reading, which drops the headers.

## Eleventh pass

An eleventh language model read the tenth pass's fix with the page, the commands and `mobile`, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers, tree and snapshots, the client's handling of answers, codes and receipts, `office`,
`office/api`, `reconcile`, `blocksync` and the replica's installation of a snapshot. No forged proof verified.

| defect | fix | test |
|---|---|---|
| A buyer paid directly and showed the code 50 sales later. The code was dated by its payment's block, so it was discarded first, but its height was that of the late proof. That hid every arrival up to the present, and an open sale could never accept its payment | A code's time and height are those of one block | `TestLateCodeOfAnOldSaleHidesNoNewArrival`, which also failed with the default history limit |
| Minor: until its next packet, a wallet did not date payments by its latest header. A balance reply from an old payment's own block then listed that payment, with the warning | Reading a page adds that header | `TestOldPaymentIsNoArrivalWithAProofFromItsOwnBlock` |
| Minor: for an account with two arrivals, the error suggested the newer, which may be a later sale's | It lists all | `TestSaleTakesTheSelectedArrival` |
| Minor: `TestFastPhoneClockHidesNoArrival` had no `NextBlockTime`, so since the tenth pass no clock could fail it | It sets one | |

The second test passed at first, because its seller waited two slots, and each packet adds the latest header. No test accepted an arrival through
the commands or `mobile`. `TestEndToEndSaleAcceptsOneOfTwoArrivals` and `TestSaleAcceptsAnArrivalByItsID` now do, and found nothing more.

After the fixes, 1,000 further seeds of `TestRandomArrivals`, 100 of `TestRandomSales` and 660,000 fuzzed headers, answers, snapshots, receipts,
codes and chain files gave no failure.

| suspicion that did not hold, from reading | why |
|---|---|
| Setting the phone's clock forward also moves the entry's time, so one clock hides a payment | The session converts by the monotonic clock |
| An entry's false height hides a new payment | `Health.Height` is that of a verified header |

| left, from reading | why |
|---|---|
| Codes that are proven late count towards the 50 that are kept, although their payments are old. Each can hide an arrival one payment before it leaves the history | Keeping every code until the incoming payments are read would have no bound |
| A payment that is read offline from its own block has no `NextBlockTime`, even after the wallet connects | It has the warning. Filling it in would remove a listed payment if two clocks are fast |
| A restart block repeats its parent's slot, so a wallet whose newest header it is has no bound for a backdated parent | It needs a faulty proposer in the last block before a restart, and a reading before the next block |

## Twelfth pass

A twelfth language model read the eleventh pass's fix, sales with their page and commands, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers, tree and snapshots, the client's handling of answers, codes and receipts, the order book's
use of proofs, `office` with its commands, `office/api`, `reconcile`, `blocksync`, the replica's installation of a snapshot and its check of a
slot. No forged proof verified, and the eleventh pass's fix held. Both defects follow from discarding a code that has no outcome.

| defect | fix | test |
|---|---|---|
| A sale's ID belonged to whichever buyer had the oldest code. The first buyer's code was invalid, a further buyer paid, and the seller discarded the first code. The first sale then turned paid by the further buyer's payment, whose own sale vanished | A further buyer is stored when their code is collected, and never takes the sale's ID | `TestFurtherBuyerDoesNotPayTheSaleOfADiscardedCode` |
| `wallet collect` exited 0 for an unpaid sale if its code was discarded on the page during the wait | It fails unless the sale is paid | `TestCollectSucceedsOnlyForAPaidSale` |
| Minor: the example in `docs/mobile.md` polled the request's ID. After one buyer's rejected code, another buyer's payment has its own ID | It polls the ID that `collect` returns | `TestCollectReturnsTheSaleOfTheBuyerAfterARejectedCode` |

`TestRandomSales` has the right invariant, but only valid codes, so its codes never stay open behind a later one. `TestRandomFurtherBuyers` adds invalid and
void codes, and requires a paid sale to keep its ID and its transfer. The old code fails 23 of its first 200 seeds.

| option | result |
|---|---|
| Refuse to discard the first code while there is a further one | From reading: an invalid code would keep its sale open for good |
| Store the further buyers when a code is discarded | It passed 1,000 seeds, but put a commit between the check that the code is open and its removal |
| **Chosen:** store each when its code is collected | It passed 1,000 seeds, and the discard is unchanged |

500 further seeds of `TestRandomArrivals`, 100 of `TestRandomSales` and 550,000 fuzzed headers, answers, snapshots, receipts, codes and chain
files gave no failure.

| left, from reading | why |
|---|---|
| `scan`, unlike `collect`, carries a buyer's code for a sale that the same buyer has paid. If that buyer made a separate direct payment, the code moves money too, and the page says only that it has done so once | The seller cannot tell it from the renewed code of the paid order, whose receipt the buyer needs. The buyer signed both payments |
| A code that is confirmed in the instant between `DiscardCarried`'s check and its removal is discarded, which hides the arrivals up to that block | No I/O lies between the two. The payments are in the history, and scanning the code again pays its sale |

## Thirteenth pass

A thirteenth language model read the twelfth pass's fix, sales with their page and commands, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers, tree and snapshots, the client's handling of answers, codes and receipts, the office's
submissions, runs and reviews with their commands, `office/api`, the verification in `reconcile` and `blocksync`, and the replica's installation
of a snapshot and its check of a slot. No forged proof verified, and the twelfth pass's fix held. Both items that it had left were real.

| defect | fix | test |
|---|---|---|
| A proof that arrived between `DiscardCarried`'s check and its removal reopened the paid sale, and another sale could never accept its earlier direct payment | `Client.DiscardOpenCarried` checks and removes under one lock | `TestCodeThatIsConfirmedDuringItsDiscardStaysWithItsSale` |
| Minor: `scan` carried the code of a buyer who had paid the sale with a separate direct order, or with a backup's code of another amount. The seller got 10 or 12 for a sale of 5, and saw "Already paid". Each order executed once, and the buyer had signed both | For a paid sale it carries only a code that it knows, the accepted transaction, or the order of the paid code | `TestScanTakesNoSecondPaymentForAPaidSale` |

The twelfth pass's "no I/O lies between the two" was wrong: the client's lock is free there, and a reply can take it and commit.

| option for `scan` | result |
|---|---|
| Carry no new code of a paid sale | From reading: an offline backup would get no receipt for the order that its original has paid |
| Return the paid sale, as `collect` does | From reading: an app that shows a sale's `paid` would show it for an old code |
| **Chosen:** refuse what can move money | After an accepted arrival, a backup's code of that same order is refused too. Any other wallet can carry it |

A temporary variant of `TestRandomFurtherBuyers` added `Scan`, `Collect` under any sale's ID, closing, and restarts with and without a connection.
It passed 600 seeds of 90 steps. 300 further seeds of `TestRandomArrivals`, 100 of `TestRandomSales` and 170,000 fuzzed headers, answers,
snapshots, receipts, codes and chain files gave no failure.

| suspicion that did not hold, from reading | why |
|---|---|
| A sale from before the upgrade has further buyers, but no stored list of them | 0.2.0 took one code for each sale |

| left, from reading | why |
|---|---|
| `scan` carries an unpaid code of a sale that has left the history | It cannot be told from another seller's code. A shown code is payable until it is cancelled |
| While a buyer's code for a sale of any amount is open, a backup's code of another amount is taken too. If both pay, the sale shows one | The first may be invalid, so the second must be accepted. The buyer signed both orders, and both are in the history |
| A buyer whose code `CarryForSale` refuses stays in `FurtherBuyers` | It only gives that buyer's later code an ID of its own |

## Fourteenth pass

A fourteenth language model read the thirteenth pass's fixes, sales with their page and commands, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers, tree and snapshots, the client's handling of answers, codes and receipts, the office's
submissions, runs and reviews with their commands, `office/api`, `reconcile`, the verification in `blocksync`, and the replica's installation of
a snapshot and its check of a slot. No forged proof verified, and the thirteenth pass's fixes held.

| defect | fix | test |
|---|---|---|
| A sale showed its buyer's newest code, even if that had failed while an earlier one was open. It said "No money moved", and later turned paid. With honest validators, a backup's void code was proven before the older code that had paid | A failed code does not replace an open one | `TestVoidCodeDoesNotHideAnOlderPaymentOfItsSale`, `TestFailedCodeDoesNotHideAnOpenCodeOfItsBuyer` |

A check for it in `TestRandomFurtherBuyers` passed 60 seeds of the old code, so it was not kept. 100 further seeds of each of the three randomized
tests of sales, before the fix, and 660,000 fuzzed headers, answers, snapshots, receipts, codes and chain files gave no failure.

| suspicion that did not hold, from reading | why |
|---|---|
| `scan` refuses the cancellation of a second payment too | A cancellation's code names no sale |

| left, from reading | why |
|---|---|
| Behind a forged or expired code, a later code's rejection and its receipt show only after the seller discards the first | The seller cannot tell that code from one that will pay |

## Fifteenth pass

A fifteenth language model read the fourteenth pass's fix, sales with their page and commands, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers, tree and snapshots, the client's handling of answers, codes and receipts, the office's
submissions, runs and reviews with their commands, the verification in `office/api` and `blocksync`, `reconcile`, and the replica's installation
of a snapshot and its check of a slot. No forged proof verified. The fourteenth pass's fix held, but had missed one state of a code.

| defect | fix | test |
|---|---|---|
| The seller accepted a code's payment for another sale. That confirmed code then hid every other code of its buyer for its own sale. A backup's code of another amount moved new money, while the sale said "give no new goods" for good and the payment was no arrival. It needs a sale of any amount | A sale shows the highest of paid, open, spent and failed | `TestSpentCodeDoesNotHideANewPaymentOfItsSale`, and `TestSaleOutcomeDoesNotDependOnTheOrderOfCodes` for all sequences of up to five codes |

| option | result |
|---|---|
| Refuse a new code after a spent one | From reading: the new code can be collected first |
| **Chosen:** one rank for the choice of the code and for `IsPaid` | `Collect` of the spent code can now return an open sale. It must not mark that as rescanned, whose notice says to give the goods |

After the fix, 100 further seeds of each of the three randomized tests of sales, and 63,000 fuzzed headers, answers, snapshots, receipts, codes and
chain files gave no failure. The fix itself has had no independent review.

| left, from reading | why |
|---|---|
| If two codes of one buyer both pay a sale of any amount, the amount that it shows can change to that of the older code | Both payments are real, and both are in the history |
| A sale whose only code is spent lists no arrivals | It tells the seller not to have it paid again. A new sale takes a new payment |

## Sixteenth pass

A sixteenth language model read the fifteenth pass's fix, sales with their page and commands, the light client and rosters, the verifiers of
`ledger`, `merkle` and `system`, the state's answers and snapshots, the client's handling of answers, codes and receipts, the office's runs and
reviews with the payout and export commands, the verification in `office/api`, `reconcile` and `blocksync`, and the replica's installation of a
snapshot and its check of a slot. No forged proof verified. The ranking of codes held, but it lets a sale with a confirmed code become open again,
which the page did not expect.

| defect | fix | test |
|---|---|---|
| The page keeps a rescan in its URL. The seller rescanned a spent code, collected another code of that buyer, and returned to that URL. While the new code was open, the page said "Already paid" for its amount, and to give the goods once | `DescribeSale` says so only for a paid sale, whatever `IsRescanned` is | `walletweb.TestRescanURLDoesNotShowAnOpenSaleAsPaid` |

The payer's page has the same parameter, and already checks that the payment is settled. 25 further seeds of each of the three randomized tests of
sales, before the fix, and 65,000 fuzzed headers, answers, snapshots and receipts gave no failure. The fix itself has had no independent review.

| left, from reading | why |
|---|---|
| Behind a spent code, a later code's rejection and its receipt never show | The sale is unpaid and says to give no new goods. Any other wallet can carry the code |

## Seventeenth pass

A seventeenth language model read the sixteenth pass's fix, sales and arrivals with their page and commands, the light client and rosters, the
verifiers of `ledger`, `merkle` and `system` in every format, the state's answers, history, tree and snapshots, the client's handling of answers,
codes and receipts, the office's submissions, runs and reviews with their commands, the verification in `office/api`, `reconcile` and `blocksync`,
and the replica's installation of a snapshot and its check of a slot. It found no blocking defect, and changed no product code.

The sixteenth pass's test fails without its fix. `walletweb.TestRescanURLAfterEachOutcome` continues that schedule until the second code is paid,
rejected, void or discarded. Under both URLs, only the paid one releases the goods. 40 further seeds of each of the three randomized tests of sales,
and 200,000 fuzzed answers, snapshots and receipts gave no failure. The fuzzer of headers ran only 660 inputs on the busy machine.

| minor, left | why |
|---|---|
| After a new code has paid the sale, the old URL of a spent code's rescan says "Already paid" and "no new money" (executed) | The sale is paid, and the advice is right: give its goods once, and take no second payment. The sale's own URL says "Paid" |
| `POST /further-buyer` drops `IsRescanned`, so submitting that form again after the payment shows "Paid" (from reading) | It is the status of the same sale, and the seller's own repeated form. A new scan of the code says "Already paid" |
