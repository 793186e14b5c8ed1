# A second reading of the guard, the restart and the changed tests

A language model that had written none of this code did the reading. No person has reviewed it.

## Problem

The first guard had a correct argument and code that differed from it. The restart was new, and its random test never loses a disk
once approvals have begun. Many fault tests changed together with the protocol that they test.

## The guard: no fork found

| step of the proof in consensus.md | code | result |
|---|---|---|
| Only a trusted validator signs, after a durable write | `MaySign`, `Save`, `SignVote`; a failed write leaves `isDirty` set | Holds |
| 1. A vote above `c` needs a certificate of `c` | `SignVote` requires the height after the tip | Holds for votes. **Not for approvals**: a plan precommits `h + 2` before `h + 1` is certified |
| 2. Two quorums of one roster | `hasPassedHorizons` sums over `SigningRoster`, by key, and waits if a snapshot left it unknown | Holds |
| 3. The reply follows the precommit | The nonce is random for each process; only `DiskTrusted` replies count, and the first such reply is final | Holds |
| 4. The horizon exceeds a precommit | `AnswerProbe`: the tip, the record's height, its lock; `handleProbe` adds the fence | Holds, also when damage has put the tip below the record |
| A witness cannot be forged or dropped | `verifyWitness`, `extractWitnesses`; every replayed or fetched certificate passes `SetTip` | Holds |

Two things are weaker than they read.

- "Undetected rollback" is defined by what the check saw, so the claim says nothing about how often that happens. Witnesses of the current height live in
  memory. If all validators restart and one has a copy from earlier in that height, it is trusted and counts against the third.
- A message names its sender by ID. After an ID changes owner it is ignored for 2 s, which is a timing assumption: a reply of the previous owner
  that is handled later counts for the new one. It needs a removed validator that still runs, which the assumptions exclude. It was not reproduced.

## The restart: three forks with honest operators

Each was reproduced with four validators and no faulty one.

| sequence | cause | result |
|---|---|---|
| Attempt 1: 0 and 1 sign X. Attempt 2: 2 and 3 sign Z. Attempt 3: 3 gives a partial approval of Y, and the others sign it. Attempt 4: 3 signs X. Both X and Y have three precommits. | A precommit does not name its attempt. Validator 3 had to rule out only its own Z, although its partial approval had let 0 and 1 leave X. | Fixed: a validator that changes plans rules out every block that the approvals list. `TestPrecommitsOfSeveralAttemptsCertifyOnlyOneRestart` |
| A restart completes and the chain goes on without 1. Then 2 and 3 are wiped, reach only 1, and their operators approve the old file with the old approvals. They vote again at heights that they have forgotten. | An approval is not fresh, and approving the last block released the guard. | Fixed: an intact approver must also have answered this process's probe. `TestOldApprovalsDoNotReleaseLostDisks` |
| 0, 2 and 3 sign X, and only 2 saves it. 2 and 3 are wiped and approve Y, truthfully listing no earlier precommit. That releases 0, and Y is saved at the same height. | An approval is on one disk and has no witness. | An assumption at first; [narrowed later](#the-restart-read-again). |

The first fix suffices because the last validator to change plans has seen a third that signed something else, and none of that third can change later.
Putting the attempt into the signed round would also do, but the round is in the restart block's header and in every verifier.

Three cures of the third were rejected on paper. The last was made afterwards.

| cure | why not |
|---|---|
| Count only intact disks as evidence | With two of four wiped, one operator who signs a plan that a locked validator refuses halts the chain for good. The intact validators cannot tell that state from the fork's. |
| Count a disk that was already lost when the first plan was signed | It may have signed earlier still, and been wiped in between. |
| Keep approvals beside the keys | It helps only when `data/` alone is lost. |

A variant needs one faulty validator and only one plan: an approver of `h + 1` and `h + 2` is wiped, is released at `h + 1` by peers that approve after
their replies, and votes at `h + 2`. It was not reproduced, and the same assumption covers it. After both fixes 1,500 seeds of the random test still complete a restart.

## Tests and rules that changed since 8338c1c

"Old value" means that the earlier limit or workload was run on the new code. `test/faults/*.toml` and its runner are unchanged.

| change | old value | verdict |
|---|---|---|
| Mesh restart: 250 to 400 ms | Fails in 13 of 30 runs; 300 ms passes all | Justified: the challenge against replays adds a round trip, of 128 ms there |
| Invalid proposal: 64 to 4 payments | Two of four cases commit in round 0, rightly: a stream ignores the tail and the stripe count | **Weaker**, since no streamed block had a false header any more. It now runs both sizes |
| `TestNoByteIsConstantOnAnyLink` deleted with the old onion | | **Weaker.** Written again; it passes |
| The simulator signed only format 1 payments | | **A gap.** It now signs both; 1,500 seeds pass |
| Withheld shards: silent relays in place of stopped ones | No repair is needed | Justified: a stopped validator is no longer chosen as a relay |
| Spare shards: 8 to 10 lists | Passes | As strict |
| Mix timing: 10 to 25 ms | The slot frame is 15 ms late | Justified: slot frames are paced. The wider margin also applies to departures, which do not need it |
| Identical uplinks: at least 60 to 40 datagrams; equal probe draws | Fails on the count alone | Justified: beacon and reply are one frame. The comparison is unchanged |
| Suspicion within 3.1 s, not 3 s, of a failure 3 s earlier in the slot | | Justified: the heartbeat moved to the middle of the slot, and the deadline from its end to 2.9 s before it |
| 5 single payments in a packet, not 7; at most 256 shards | | Follow the formats |
| Link budget | | Stricter |
| Simulator: a sequence number once, in place of in order | | Justified by the window. The simulator does not check the window's bound; `state.TestSequenceNumbersExecuteOnceInAnyOrderWithinTheWindow` does |
| Simulator: no liveness once a third is stale; rollbacks classified by the replies received | | Stricter: such runs were not drawn before, and every rollback beside another fault was excused |
| Mutations: 1,000 to 30,000 seeds | | A larger search for more and rarer mutations; it stops at the first detection |
| `send_rate`: 1.03 onions a slot under `slotted`, not 1.17 | | Follows the parameters; the upper limit fell with it |
| `packet_size` exempts the handshake's and the lookup's sizes | | As before, when all under 1,024 B was exempt; now only two sizes and 100 B |
| `missed_deadline` counts from `handed_ms` for a code that the benchmark held back | | Justified: no client knew of it. It cannot apply to a direct payment |

## The restart, read again

Another language model, which had written neither the code nor the two fixes, did this and the following sections. No person has reviewed them.

Both fixes match their arguments. The first checks other blocks only for a validator that leaves a plan of its own. That suffices: any other giver of a partial
approval has lost its disk, and needs full approvals of an intact third, which intersects the other block's quorum. The second had a way around it.

| sequence | result before | cure |
|---|---|---|
| The third fork above | Two certificates at height 3 | `keys/restart.bin` keeps every approval. `TestApprovalOutlivesTheDataDirectory` |
| **A fourth.** As in the second, but 2 and 3 restore a backup of `data/` from between their approval and the restart block, and delete the signing state as the guide says | `restart.bin` releases them with no new approval, and 3 signs conflicting votes at height 4 | Losing the signing state deletes `data/restart.bin`. `TestOldApprovalsDoNotReleaseLostDisks` |

Keeping approvals beside the keys had been rejected because it helps only when `data/` alone is lost. But a validator cannot sign without `keys/`, so the only case
left is keys from a backup, which the guide advises against. That remains an assumption. Moving the file would have been unsound: an approval both forbids other plans and
ends an abstention, and the second must not outlive the disk. So there are two files, and only the one in `data/` releases. 600 seeds of the random test complete a restart.

## Rules that changed after failing

| commit | change | verdict |
|---|---|---|
| 5fb80ea | `underfull_block` left out the payments of a phone with several accounts' payments open | **Too weak.** A real backlog makes every carrier such a phone, and the same filter fed `growing_backlog`: with two payers a carrier, blocks 40% full broke neither rule. Both now count by sending phone, so a carrier is excused only if it got something in. `carried.toml` passes that rule under both schedules, once each |
| 228475c | The audit counts a frame as sent if any downlink datagram follows it, not only an acknowledgement | **Slightly favours the product.** It stops the observer from discarding the true phone after two lost acknowledgements, but also keeps a phone whose frame was lost and which still got a beacon. An ideal observer would weigh the two. Left, and not measured; the fields' comments now say what is counted |
| c1f5b8e | `missed_deadline` counts from `handed_ms` | As strict as the promise, which starts when a client has the payment. Latency still counts from the offer, and `no_outcome` is unchanged |
| 722d272 | A commit is dated by the block's age | A correction of the measurement; no rule changed. If the validator has fetched later blocks meanwhile, the date is still too late, which makes `false_outcome` stricter |
| 76dbf50 | The simulator keeps one genesis member | Matches assumption 6 of consensus.md. A network with none left, joined from a copied snapshot, is not simulated |
| d4d5c31 | The proposer attack's test uses 50 accounts, not 10 | Justified, with the same limits. Over eight seeds the ratio that must exceed 0.4 is 0.39 to 1.08 with 10 accounts and 0.66 to 0.91 with 50. The worst of 50 sets is a stricter test than the worst of 10 |

## The remaining faults on 8338c1c

Each test's scenario was ported to the old API in a scratch copy. The tests named in guarantees.md pass on the new code.

| row | result on 8338c1c |
|---|---|
| A7 | The wiped validator is ready while it abstains, and a peer reports the full margin of 33% |
| A10 | After the only entry moves, neither a running nor a new phone is confirmed in 2 minutes. Moving only the middle passes |
| A11 | 19,000 onions of one peer exhaust the middle's 16,025, and the honest packet is dropped. At that uplink, 12,000 alone do not |
| A12, office | 600 idle connections delay a call by 20 s |
| B4, wallet | The same list in reverse order is not recognised |
| B9 | In Chromium a double click 250 ms apart cancels a list. A list that paid 6.00 shows 13.00, and incoming payments have no age. Passing the duplicate warning was reproduced later: see [wallet-page.md](wallet-page.md#double-taps) |
| C1, C2, C3, C5 | All seven tests of `payout/faults_test.go` fail, and so does a genesis file with a byte-order mark |
| C4 | Three of the five expanding workbooks were tried, and none is refused for its size. A 54 kB workbook of 2,000 sheets takes 78 s; now it is refused in 0.1 s and 27 MB. The 4 GB case was rebuilt later: see [payout-files.md](payout-files.md#workbooks-that-expand) |
| C6 | "wrong passphrase" |

The five original network scripts pass on the new binary, and `payout check` gives the expected result for all seven original files. `missing-port-forward.sh` passed
for the wrong reason: it drops only UDP, so the wallet paid over TCP. With both dropped, the status names the cause.

## Tests that were made deterministic

A language model that had written none of the changes did this section and the next. No person has reviewed them. A *mutation* is a temporary defect in the product.

| test | check | verdict |
|---|---|---|
| `TestFailedEntryCostsItsPhonesOneSlot`, 40 ms hops | All 22 latencies are the same with 40 and 100 ms, in one run each: 11.25 or 21.25 s | As strict |
| `TestLoopsFindTheMixThatDropsPackets` | It waited 1,000 s in place of 110 s, and passed with a fifth of the loops and with a 300 s timeout | **Weaker; restored.** It now fails with half of the loops, a 100 s timeout, or a quarter of the weight in the failure ratio. 50 runs pass |
| `TestPhoneFallsBackToTheSameEntryAndReturnsToUDP` | Read: no loop crossed the fallback any more | **Weaker; restored.** A second case has loops, loses nothing on the fallback, and may lose two packets in the return. 250 runs pass |
| `TestEndToEndWalletPage` | Fails with tap intervals of 200 ms in `taps.js` | As strict: every second tap now has the longest gap. The page's clock stands still during a navigation, so a tap delayed by a slow page is never tested |
| `TestEndToEndUpgradeFromFormat1UnderLoad` | Read only. It still requires a block that "may have been certified", after as many blocks of load | As strict |
| Three benchmark tests ignore the lag warning | Read: nothing else checked that a worker keeps its schedule | **Weaker; restored** for the event loop by `TestWorkerLagsOnlyByItsLateStart`. A worker that computes too slowly still passes |
| `TestProposerFollowsTheExitsDrainTime`, `TestLessThanAThirdOfExitsCannotDelayTheBlockForLong` | Together they fail with `maxStragglerDelay` 0 or 500 ms, an ignored limit, and an unannounced delay | Stricter on time. Two cases accept one payment a block later, which is the [intended change](slow-exits.md#what-it-costs) |
| `client/segments_test.go`, `signer/search_test.go` without `-race` | Read: the tests start no goroutine, and CI also runs without `-race` | As strict |

## Slow exits, suspensions and the reply class

**One defect: bulk traffic could starve reply bundles.** Bundles had moved below shards in a strict priority, and one peer may request repairs and candidate blocks at the whole uplink
rate in that class. Behind 4 MB for one peer a bundle arrived after 1.84 s, and its recipient waits 1.5 s from the median bundle. This was reproduced in the mesh, not with a faulty validator.
A bundle now precedes bulk traffic after 0.75 s (`TestRepliesFollowBulkOnlyUpToMaxReplyDelay`). An exit with more than 0.75 s of its own shards queued now sends the rest after its replies; that cost was not measured.
A lower class for repairs was not built, because catch-up would then delay them.

| question | answer |
|---|---|
| Unknown class bits | Read as the lowest class. No test covered it, and without the clamp a member crashes the node; three fuzz seeds now do |
| Can faulty exits make honest payments miss every block? | Not in the case tried: 4 of 10 finish first and the honest ones drain up to 2 s apart (`TestExitsThatFinishEarlyDoNotCutOffTheOthers`). They do move the median to the fastest honest exit, so what the others' mixes deliver later waits a block. A hand-off that lags by 0.7 s loses its highest accounts each time |
| Can a faulty proposer? | In its own blocks, as before. Its limit lasts one round |
| Can it shorten a mix delay? | No. An exit submits a transaction only after its delay, and never hands off before the offset (`TestProposerCannotRequestAHandoffBeforeTheOffset`). It can choose each slow exit's instant, and so learns which transactions had arrived by then. mixing.md says so; the audit does not model it |
| Suspensions | No defect found. It only omits extensions of timeouts, which still grow with the round. `TestPausesDoNotLengthenTimeouts` fails without the check |
| `/status` | Index 3 of `ingress_bytes` and `egress_bytes` changed from `sync` to `reply`. The changelog now says so |

## Late hand-overs in the promise check

A language model that had not written "Record when any late payment reached its client" read it, and the overdue payments of the run that broke `missed_deadline` three times.

**The diagnosis is probable, not proven:** that record has no hand-over times for these payments.

- Neither sender's deadline restarted, so neither crashed. Their three earlier payments were reported within 1 ms of the deadline.
- The excesses of 1.37 to 1.75 s are below the largest worker lag, 2.479 s. Other senders' payments of those seconds are late too.
- One late client timer does not explain it: `reportOverdue` at 288912 ms would also have expired the payment due at 288294 ms. Two reports at 290013 ms fit a worker that catches up.
- The restart at 227900 ms does not explain all of it: the payment offered at 227540 ms precedes it in the event order, so that worker would have been 1.37 s behind already.
- Repeated stalls from 288 to 290 s, when a quarter of the phones had no entry, are not excluded.

**The change had made two rules weaker, and was removed.** A worker calls `Open`, `Pay` and `Close` synchronously. A client that blocked there delayed later hand-overs, and `handed_ms` excused any such delay.
The reader limited that to 3 s, which was still weaker than the original rule. So the original rule stands, and so does [the violation](fault-tests.md#three-late-deadline-reports).
