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
| A validator that sends a response slowly holds an office call for up to 10 minutes | One timeout serves small calls and block downloads |
| While the wallet is offline, the estimate of a sale's start falls back towards the entry's claim | It is not stored |
