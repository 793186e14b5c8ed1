# Review of consensus in format 3

A language model that had not written the code read `internal/consensus` and `internal/chain`, and tried to break their
promises in the in-process test network. A finding counted only as a failing test with a passing control. Most of the effort
went to blocks from several builders. The guard, the restart rounds and the slot check were only read against their proofs.

## Findings

| finding | test | fix |
|---|---|---|
| A proposer that names a stripe which nobody holds makes every honest validator ask for pacing, for four times as long at each repetition. Paced validators did not build, so 3 faulty validators of 10 then built every range but the first. A payment that was resent before each of 30 blocks never executed. | `TestPacingOfHonestValidatorsDoesNotLeaveOnlyFaultyBuilders` | Fast validators are preferred only while they hold two-thirds of the participants' stake. |
| Builders were drawn without replacement and in order, so the last ranges always went to the smallest validators. Half of the members, with 0.1% of the stake, censored the last account in 30 of 30 blocks. | `TestValidatorsWithLittleStakeDoNotAlwaysBuildTheLastRange` | Evenly spaced draws over the stake, then a shuffle. Independent draws would be as fair, but often give one uplink two ranges. |
| A proposal with a missing stripe made a validator panic if it was not a member at that height, as one that is joining. | `TestProposalWithMissingStripesDoesNotStopANonMember` | `Bitmap.Clear` accepts any ID, as `Has` does. |
| A proposer declined if half of the stake claimed a faster uplink. With false claims, 30% of the stake proposed 60 of 100 blocks. | `TestFalseUplinkRatesDoNotWinProposals` | It takes a quorum. |
| A chunk is executed before its signatures are checked, so any proposer could have validators execute unsigned issues, whose cost is quadratic in their number. | `state.TestUnsignedOfficeTransactionIsRefusedBeforeItsExecution` | `ParseChunk` checks office signatures. |
| A buffered hand-off of one byte kept its 256 KiB message alive: 52 MB from 200 messages, of which the limit counted 0.1 MB. | `TestEarlyHandoffDoesNotKeepItsPaddingAlive` | The buffer holds a copy. |

## Left as it is

- Builders and relays that give the proposer alone enough shards force everybody into repairs. With 15 of 48 validators, all
  three builders among them, and a body of 1.45 MB at 5 Mbit/s, the first validator committed 8.4 s into the slot and the
  last after 12.8 s, against about 4.4 s. No round was lost (simulated time).
- Faulty proposers can still keep honest validators paced for up to a day.
- Round `r + 1` is always 0.618 of the stake after round `r`. Validators whose IDs lie that far behind slow or silent ones
  get those turns as well, so up to twice their share. They cannot make a third of the stake decline, or choose which part.
- Nobody checks the ends of a plan's ranges, and the next proposer splits the accounts by them. From the code, a faulty
  proposer can thus limit the next block to one range's size.
- From the proof: with faulty validators, rule 4 of a restart can release a stale approver that has lost a later vote, since the
  intact third and the certificate may share only faulty members. Safety holds because such approvers count as faulty, and the
  claim in `chain.md` now says so.

## Suspicions that did not hold

- An exit votes for a block whose signatures it has not checked: `TestBlockWithAnInvalidSignatureGetsNoVote`.
- IDs, lanes, indexes or sizes out of range stop a validator: `TestAlteredPlansShardsAndHandoffsStopNoValidator`, 60 seeds.
  The mesh drops a message to an unknown ID.
- A certificate's round wraps to "no round" and avoids the slot check: decoding bounds it.
- A lane that the proposer admits fails in the block: both apply the same order and key rules.
- A dealer makes honest relays exceed their memory share: at worst they use about three quarters of it.
