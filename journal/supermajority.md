# Four-fifths of the stake end a blackout

## Problem

[Restored disks must not confirm each other](bugs/restored-disks-fork.md), so after a stop of over two-thirds of the stake the chain waited for every member.
With 30 real validators, 21 lost power and one never returned: the other 29 saved no block until they approved a restart. At 99% availability all of 240 run 9% of the
time, so nearly every blackout needed 161 operators. Single reboots during an internet shutdown had the same effect, since each uses up a trusted process.

## The rule

The argument was written before the code, and is in `docs/protocol/consensus.md`. A share `s` of answers meets every certificate in `s − 1/3` of the stake.

The last column is computed for 240 validators of equal stake.

| share | undetected rollbacks that revert a block | members that may be missing |
|---|---|---|
| all | 67% | 0 |
| 9/10 | 57% | 23 |
| **4/5** | 47% | 47 |
| 2/3 | 33%, which is no check beyond the fault model | 79 |

Nine-tenths would not survive the 30 lost members of the target. Only four-fifths was built.

## Decisions within it

| question | choice | why |
|---|---|---|
| When does the minute start? | When the supermajority has answered | A process that rebooted during a shutdown would have spent a minute from its start before any link worked |
| Does a claim of a later height stop the rule? | No, it only costs its sender's stake | One liar is within the fault model, and 47% of rollbacks is not. An honest member with the block has its certificate, which makes the rolled-back signers stale at once |
| Does a trusted disk of unknown identity count? | Yes | It has been confirmed, so its identity adds nothing |
| Does an attested copy count? | No | An operator's word would then resume the chain without a quorum of operators |
| Does a validator mix during the minute? | Yes, once the supermajority has answered | Otherwise the phones only begin to reconnect at the first block. 60,000 of them took 15 to 30 s |

The price of the second choice is one case that waiting for everyone catches: 47% is rolled back across a roster change, and the only member that remembers has kept nothing but its signing state.

## Wrong guesses

- *The 47% protects every saved block.* It protects a block that an intact signer has stored. The last block may exist only on missing members, and as locks elsewhere. A third of the stake that is rolled back to
  within that height can replace it. That is the fault model's own bound, so the claim is stated for the block before a certified one.
- *The claim holds for every way to become trusted.* A trusted third shares only one validator with a certificate. The claim is about confirmation by a supermajority alone.
- *The simulator's check of the 47% also checks the four-fifths.* With 20 to 22 members, a mutation to three-quarters took 144 seeds to find, since most of its runs also exceeded 47%. The check now also requires that four-fifths run; the mutation took 61.
- *The benchmark sees every block.* All monitors sample at the same even second, so they missed a first block that the next followed within 2 s. The summary now counts the blocks of the ledger.

## Simulation

A blackout run costs about 1.5 s of CPU time, so one seed in 80 draws it, from a random stream of its own that leaves the other seeds as they were.
The first 8,000 seeds passed, and so did 600 with `--blackouts`, all in format 4.

## With real processes

The case of the problem now saves a block 63 s after the power's return. `blackout.toml` and `shutdown.toml` ran with 240 validators and 60,000 phones on one 32-core machine, once at each commit.

| commit | first block: blackout, shutdown | further blocks until every outcome | what it showed |
|---|---|---|---|
| be4cbdd9 | 69.6 s, 63.8 s | 4, 5 | The first two blocks were empty, and the third held 43,000 to 48,000 transactions |
| 8f91d771 | 68.9 s, 63.7 s | never | Under the new [byte budget](phone-byte-budget.md), a few phones never connected again |
| 2bbaec55 | 68.9 s, 63.7 s | 4, 4 | 99.95% and 99.7% of the waiting payments had an outcome within three |

The summary of the last blackout said 5, because it took an unobserved block from just before the kill for the first one after it. The figure here is from the record's blocks, which the summary now uses too.

**The target of three blocks is missed by one.** A phone resends once it has seen a block. The first block came too late in its slot for the next packet, so the backlog was in the second block after it.
A sender with 15 to 29 waiting payments then needs three packets, and some phones on 2G needed two more slots.

**Not built:** ending the wait only early in a slot. That drops the empty block, and would have met the target in both runs by this count, but no payment would be confirmed any sooner.
A real gain of one slot needs phones that resend before the first block.

## A bare quorum still does not resume

A running quorum that has lost power cannot be told from one that has returned to snapshots. Two quorums share only a third of the stake, so resuming on a quorum's word would let a third of undetected rollbacks revert a block, in place of 47% or 67%.
Four-fifths in a small roster would lower 67% to 47%, which is three of six validators. Neither was built, and the halt is `TestKnownIssueQuorumDoesNotResumeAfterABlackout`.
