# Every validator checks a change when it applies

## Problem

A proposal can wait for 14 days. Until 0.5.0 its checks ran when it was proposed or approved, or on one validator. Language-model testers then [halted the chain](bugs/change-halts-the-chain.md) with an ordinary removal,
[lost old blocks](bugs/reboot-ends-removal-wait.md) through a reboot, and [switched releases](bugs/approver-without-binary.md) with too few binaries. The cause was the same each time: what had been checked was not the situation in which the change applied.

## Options

Compared on paper; only the last was built.

| option | why not |
|---|---|
| A rule of block validity on the live set | A live mix is not a voter, the live set lags by a block, and it knows neither candidates, binaries nor old blocks |
| Only the validator that offers the change checks it | One faulty proposer skips that |
| Voters refuse, and any proposer includes | While views differ, each honest proposer loses its round |
| A quorum signs each change for one height and round, in the block | As strong as the last, but it changes the block's encoding, and is older than a prevote by a slot |
| **Voters refuse, and tell the proposer beforehand what they would accept** | |

A prevote is already a signature of a quorum on a fresh view, and a slot's time is checked in the same way. The unsigned `Readiness` only keeps honest proposers from trying in vain.
A faulty member can claim readiness and vote against. That costs the rounds that may hold a change, and only while the honest validators that are ready hold between a third and two-thirds.

## Decisions within it

| question | choice | why |
|---|---|---|
| Do candidates count as running? | Yes, if they answer a lookup with the right chain, format and key | Otherwise a network of three could replace nobody, and no layer could replace its only member |
| May blocks pause while candidates catch up? | Yes, after the proposal's warning | Catching up before joining needs links to non-members, which is a feature |
| Does a growing network get an exemption from the rule for unchecked disks? | No. Present members must keep a third of the stake | New members that hold two-thirds can certify blocks alone, and then return to copies that have never signed |
| When is a leaving member dead? | After `absence_period_ns`, or by `--skip-history-check` | It is the network's own definition, and it matters only while too few copies remain |
| Who checks the old blocks? | Every member | Each reads its own once, and answers all. The queue for those requests now holds one from each peer, and its waiting time counts towards a request's slot |
| Can a thief of two approvers' keys block `--roles` by changing a role in each block? | Not with `--ignore-role-changes` | Superseding only for some changes failed on paper: the thief can add and revoke any key that the proposal names |

## Wrong guess: below a third, it suffices that every member runs

That confirms the new disks, and was built first. A language-model tester then replaced all members of a network whose founders had left, and the chain halted although all ran.
A new validator links only to the members of genesis and of the latest roster, and none of those had a block. So the exception remains only for present members that change their addresses.

## Cost

- One proposal can no longer replace every member, or more than triple the stake.
- Every member surveys all others for a removal, which is 57,360 requests for each group of segments with 240 members. It repeats that while it waits for a quorum, and for a third of the time after a refusal. It was not measured at that size.
  A language-model tester saw by reading that results, then valid for 14 slots at most, might never overlap in a long history. They now last until the next check ends.
- A change applies only if a quorum is ready at once, in round 0 or every second later one. At first only round 0 could hold it. The simulator then found a run in which wrong clocks made every round 0 fail.
- A member behind a provider's NAT answers no lookup, so it does not count until it has joined.

## What remains

A member that fails after the start of the block's round is like one that fails just after the change. If it was needed, blocks stop until it returns.
A candidate that answers, but cannot link or catch up, halts a chain that needs it until its operator repairs that. Its keys exist, so that halt is not permanent.

## Simulation

One seed in 16 is a *departure*: after an approval, under a third of the stake and some candidates stop for good, and one proposer skips every check. Blocks must continue, and the change must apply if an independent rule finds it safe.

At 425eb2de the first 8,000 seeds passed, and so did 2,000 with `--departures`. The first 100,000 were not repeated.
Departures detect the removal of the check of the quorum, of the voters' check, and of that of stale newcomers. They rarely reach a growth beyond a third, so that rule has only `TestGrowthWaitsUntilAThirdOfTheNewStakeHoldsTheChain`.
