# Status: two meanings of "ready"

## Problem

Under faults the status said "ready" on a halted chain, on a validator that was cut off, and on a wiped one that abstained. Following
the rolling-restart rule on that word halted a network for good. One flag served both the validator's own decision to mix and the
operator's decision to stop the next machine.

## Decisions

| Question | Options | Choice |
|---|---|---|
| What is ready | Tighten the one flag, or split it | Split. Mixing must go on during a halt, or phones' traffic would show it and payments would not be waiting at the exits |
| Who can vote | A bit in heartbeats, or the replica's own announcements | Both were built at once. The heartbeat bit was removed as the duplicate |
| The margin | A share of stake, or a count | A count, taking the largest stakes first, and a yes or no for this validator |
| A block's age after a restart | Store the commit time, or use the header's slot | The slot, for blocks that this process did not vote on: no extra write. For the others the local time, since a proposer can claim any slot |
| A frozen validator on an open page | Reload, or fetch with a timeout | Fetch. A reload hangs and keeps the old rows, and after an error page it never resumes |
| Idle admin connections | An idle timeout, a limit that blocks, or eviction | Eviction at 64. A blocking limit lets the leak lock out `/readyz`. With 1,200 idle connections the validator has 85 descriptors; before, it reached its limit of 1,024 and exited |

## Wrong guesses

- Suspected mixes were first hidden for 12 slots after any outage. At 80 mixes a layer a mix is on one loop in 40, so its average takes
  minutes to decay and the blame would have outlasted the window. A loop through a member that is known to be down is now not counted.
- Removing the heartbeat bit also removed the heartbeat that its change sent. Validators that started together then still suspected
  each other at block 1, which took every mix out of the directory for a slot. An in-process test of whole nodes caught it, and a
  validator now announces that it has begun to serve.
