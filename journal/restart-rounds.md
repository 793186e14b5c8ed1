# Restarts as rounds of the algorithm, and no repair

This replaces the design of [restart.md](restart.md) and the repair of [stale-disk-guard.md](stale-disk-guard.md). Their last commit is f4269c2.

## Problem

Reproductions showed four faults at f4269c2, each in a special case that an earlier fix had added.

| fault | cause |
|---|---|
| A1, fork | A repair moved the signing state past a lost precommit. The probe then named that state, and honest peers omitted the lock |
| A2, halt | A repaired lock had no certificate, so its block was never proposed again |
| A3, fork | A repeated approval released a wiped validator with no horizon, and the restart had moved the stake |
| A4, two restarts | A precommit did not name its attempt, and saving the pending block forgot abandoned attempts |

The restart was a second consensus protocol, with its own files, promises and lock rule. It had already had four forks. Neither the simulator nor the exhaustive
search ran it, and the simulator excused every rollback within a height.

## Options for the restart

Compared on paper; only the last was built.

| option | why not |
|---|---|
| Put the attempt in the signed round, and keep the rest | Closes A4. But a third that says "I did not sign that block" still releases the others, so one liar can certify two restarts even in an upgrade |
| Also keep only removals | A removal moves the stake fractions as a new stake does, so A3 stays. It is not needed either: the approvers are a quorum, and can remove anybody in the next block |
| One restart block for each parent, and one round of approvals | The choice between that block and a locked one remains. With one phase, whoever signed the wrong one can never safely leave it |
| Two rounds of approval files, as prevotes and precommits | Safe, but 240 operators exchange files twice, and four times with a pending block |
| **Operators only permit. Validators run Tendermint in reserved rounds** | |

Once the restart changes nothing but the format, its block follows from its parent, so there is no plan to agree on. The attempt is the round. The fence is the
signing state's round. The pending block is the locked one. Approvals have witnesses, because they are votes. What is new is one rule for stale validators, which
may only repeat what an intact third has signed.

The rounds have no proposer. The real one would have had to stream nothing, in two old formats, and be skipped when stale. The price is liveness against a faulty
validator that times the release of a prevote quorum in every round; it cannot break safety.

## The repair

Deleting it makes a rollback of one step cost that validator one block. With one of four validators down and another rolled back, the chain now halts and says why,
until the fourth returns or three operators approve a restart. It halted before too, while all three reported that they could vote.

No ordinary round can end that halt safely. A block needs the rolled-back validator, which may have precommitted another block at this height. With the votes of the
missing member and of one faulty member, that block is certified, and none of the three need have seen it. The repair was the attempt to let it vote, and gave A1.

## What each change gains

| change | gain |
|---|---|
| No repair | A1 and A2. One witness in a reply in place of two, and a position comparison in place of `Covers` with locks |
| Restart rounds | A4, and safety against faulty validators in an upgrade. No plan, approval or partial approval files, no `restart.bin`, no copy of the ledger (0.3 to 0.4 s at a million accounts) |
| Release by the horizons of an intact third | A3. It is the ordinary release with a smaller set |
| No roster change in a restart | Nothing to disagree about. Format 1 parameters that no longer fit are scaled by a fixed rule, in place of `--parameters` |

The guard's and the restart's own files went from 1,711 to 1,241 lines. All product code, with the call sites and `genesis install`, lost about 420.
With half of the disks wiped, the restart block follows the last approval after 2.8, 3.1 and 2.8 s at 4, 60 and 240 validators (simulated time, 50 ms links, one run each).

## Wrong guesses

- *A peer that has told this process that it is intact knows all its votes.* The first run of the new exhaustive search refuted this, in code that had passed 2,500 seeds and
  an argument on paper. Validator 1 signs block A, is wiped, repeats the restart block, saves it and is released. It is now truthfully trusted. Validator 0 is wiped next, and counts 1's
  old vote for A towards an intact third. A reply now counts only if its sender was not past the height. The old code had that condition, and the rewrite had dropped it.
- *Any reply that is not stale shows an intact disk.* An old copy says "unchecked" before its peers expose it. That was the first guard's first fork, so there is now an *intact* state.
- *The approval needs its own file.* An intact validator's saved round is the approval. A stale validator's must not outlive its process, or a restored backup would reuse it.
- *A mutation that ignores locks in restart rounds will fork.* It went undetected: a validator proposes to itself only what its lock permits. The mutation must remove both.
- *Approvals of f4269c2 can be ignored, or treated as a fence.* Ignoring them forks if that restart was certified. A fence deadlocks when between a third and two-thirds hold one. They are votes
  outside the signing state, which is what stale means, so the rule for stale validators covers them.

## Finding the old faults unaided

The extended simulator was copied into f4269c2. Only the operators were rewritten, to propose, reissue, approve and submit plans at random, and a repair counted as honest if one replying peer
held every lost vote. That copy is not kept. 44,990 seeds were drawn, of which three in ten have stalls and were run.

| fault | found by | as |
|---|---|---|
| A1 | seed 38,032 | `lock`: four validators, three honest replies without the witness, then a prevote against the lost lock |
| A2 | seed 1,942, and two more | `liveness`, with a repaired lock and no restart |
| A3 | seed 676, and five more; seed 42,646 has one wiped disk | `stale-vote`: a repeated approval releases below a forgotten vote. The run ends there, before any fork |
| A4 | an exhaustive search of the old `Approver`: four validators, three plans, four attempts | Two certified restarts after 57,614 states, with a saved pending block. The simulator's runs were not shown to contain this schedule |

The simulator also certified two blocks in 106 runs with a lying validator, which the old restart assumed away, and in 11 without one. In one such run, from an earlier version of the generator, `data/` was rolled back
after a completed restart had erased the approvals. Many other runs never finished a restart; whether the old rules or the random operators were at fault was not examined.

The first version of the stalled runs found none of A1 to A3 in 3,600 runs. What it took:

| addition | why |
|---|---|
| Faults aimed at the next validator that locks, and at the first vote above a restart | Those moments last milliseconds |
| A copy of the disk after each vote and proposal | Copies every 7 s almost never fall within a height |
| An adversary that shows its prevote to one peer and then stops, with some proposals lost and no collectors | A2 needs a quorum that only one honest validator has seen |
| A delay before a new process's first `Advance`, and a second crash | A1 needs a witness before the probe |
| Validators that hear of no block above a height | A3 needs a third that has precommitted the restart and not saved it |
| A checker that knows which votes a peer has received | It had believed the peer's reply, which is what A1 falsifies |

The exhaustive search of restarts did not finish two lost disks in four minutes. Storing each distinct reply once, leaving out stale peers' replies and voting above the restart only before a loss gave 2.3 million states in 14 s.

## `genesis install`

It wrote "has never signed" for any keys whose directory lacked `genesis.json`. A mark of use would be missing from exactly the backups that matter, and from earlier releases. So `init` writes a mark of *no* use, `keys/unused`,
which the first installation or start removes. Keys without it are accepted only before the chain's start time. A copy of the whole directory from between `init` and the installation still passes.
