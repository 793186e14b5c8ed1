# Payments of phones with short sessions

## Problem

In `test/faults/combined/carried-churn.toml` (sessions of 30 s on average, crashes and a halt), 6 payments under `slotted` and 75 under
`poisson`, of 3,762, had no outcome 200 s after the load. Storing the history scan had not helped ([wallet-copies.md](wallet-copies.md#resuming-the-history-scan)).

Exponential sessions hide a livelock, because a long one comes in the end. A throwaway test on the client's harness with sessions of a *fixed*
length showed it in 7 s: with 18 s, nine in ten payments never settled.

## Causes

Each has a test in `client/resume_test.go`, or `mix/mixer_test.go` for the last, that failed before the change.

| cause | fix |
|---|---|
| A queued row made the account check take a session's first two packets. Its result was lost at `Close`, so signing needed a third packet in the same session. | The rows are signed when the answer arrives, and wait in the outbox for the usual two packets. |
| That check also kept signed transactions and carried codes from being sent. | Queries and the outbox alternate. |
| A scan starts from a query, two packets after the confirmation that shows the need. The need was not stored. | It is stored. |
| A carrier's scan was not stored. | It shares the wallet's record format. |
| Every session started with the same account, so one void code could take all short sessions. | The turn is stored while requests compete. |
| Under `poisson` an entry sent the beacon at execution, with the previous header. Every answer waited 10 s for its proof. | It waits for the commit. |

The last one could not show in the harness, whose blocks have no separate execution. It was found because the time from execution to the outcome had a
10th percentile of 10 s on real sockets; it is now under 1 s. A scan's timeout now counts unanswered requests and not sessions, since each offline
`Open` to sign a code had counted as one. Storing the need for a scan first made an idle wallet query for ever if no exit had the blocks; a timeout now clears it.

| rejected | why |
|---|---|
| Store that the check has passed | A snapshot would restore that too. |
| Start each session with a random request | Needs no write, but has no bound. |

## Results

Harness: 30 phones on 4G, 3G and 2G, offline for 25 s on average, about 960 payments over three seeds, a third carried by phones that go offline too.
Payments without an outcome 800 s after the load, and the longest online time that any needed:

| sessions | `slotted` before | after | `poisson` before | after |
|---|---|---|---|---|
| exponential, mean 30 s | 0; 360 s | 0; 170 s | 7 | 0; 250 s |
| 30 s | 53 | 0; 153 s | 105 | 0; 248 s |
| 18 s | 866 | 0; 182 s | 639 | 0; 483 s |

Real sockets, the scenario above, on a machine that other jobs loaded heavily. Payments without an outcome 200 s after the load, one figure per run:

| | `slotted` | `poisson` | `poisson`: median of carried payments |
|---|---|---|---|
| before | 6 | 75 | 60 s |
| the client's fixes | 0 | 38 | 55 s |
| and the beacon | 0, 0 | 7, 9, 78 | 33 s |

The last two `poisson` runs went on, and every payment had its outcome 293 and 352 s after the load. In the worse one, 65 of the 78 rows were one phone's.
`test/faults/phones.toml` under `poisson`, which had left 3 of 7,135 after 400 s, finished after 252 s.

What remains is the count of answered packets. A payment needs one, or two if a session ended before it was signed, and one per page if its outcome
must be read from the history, each shared with the phone's other work. Under `poisson` an answer takes up to 12 s, and a session may have no packet at all, so time has no hard bound there.
