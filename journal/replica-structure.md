# Splitting the replica without changing what it sends

## Problem

`Replica` had 146 methods, and each could reach all state. After every message it ran twelve poll functions, and repeated them until a shared flag stayed clear.
Nothing recorded which input a poll depended on, and a forgotten flag only showed as a delay until some unrelated message arrived.

## Options

| Option | Result |
|---|---|
| Parts with their own state, and a table of tasks with their triggering events | Chosen. `Replica` has 33 methods; the next largest type, `heightState`, has 23 |
| Each poll returns whether it changed anything | Not built. It is the same flag |
| One pass per call, and an immediate deadline for the rest | Not built. It moves the loop to the caller, and a vote would wait behind the queued shards |
| A package for each part | Not built. The compiler would enforce privacy, but the parts of a round share about ten read-only values, which would all be exported |

`Advance` still runs every task, as a second line of defence for conditions that depend on time. Block sync still runs after every message, because each one is a claim about its sender's height.
`schedule` and `roundInfo` are shared by the parts of a height and a round, which read their fields directly.

## How equality was checked

The simulator prints every message with its time, so old and new were compared trace by trace. Two differences had to be removed from the comparison first. Validators with equal deadlines woke in
the order of scheduling, which any extra `Advance` changes, so the comparison builds add the validator's index in nanoseconds. And the stale-disk warning now follows the commit's line, so warnings are left out.

| Version | Seeds with another trace |
|---|---|
| new parts, every task after every input | 0 of 3,000 |
| first table of triggers | 17 of 200 |
| after the corrections below | 0 of 3,000 |

The 17 were places where the old code depended on unrelated messages:

- A suspect's message overrides the suspicion for 2 s, and the proposer stops awaiting exits without a `Capacity` after 1 s. Neither had a deadline. Both got one, in a commit of their own before the split, which is the baseline of the last row.
- Block sync starts its snapshot fallback only in the poll after a failed download. It keeps the trigger "any message".

The test network now runs every other task after each message and fails if one had work or an earlier deadline. Six triggers were removed in turn, and it caught each.
With the change in [slow-exits.md](slow-exits.md), 30,000 seeds passed and all nine mutations were detected.

## Cost

The aim was no more lines, and it was missed: 3,775 against 3,288, or 2,100 against 1,868 without comments, imports, blank lines and closing braces. Type declarations, constructors and the scheduler account for most of that.

Fewer polls were expected to save CPU, and did not: signatures and execution dominate. `BenchmarkValidatorCount` ran on a loaded machine, so it was built to count process CPU time.
Six pairs on different cores still had the new code 1 to 22% slower. With both builds sharing one core at the same time, the pairs differ by 3% or less, in both directions:

| Validators | Before, ms per block | After |
|---|---|---|
| 60 | 21.4, 20.8, 23.4, 34.5 | 21.4, 21.5, 23.4, 34.7 |
| 240 | 30.7, 23.0, 23.9 | 31.1, 23.3, 23.1 |
