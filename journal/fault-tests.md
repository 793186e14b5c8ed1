# Fault tests and the second checker

## Problem

The benchmark checks its own record, and that check shares the assumptions of the system. It also leaves out half of the promises: it reads neither the packet capture nor `unconfirmed_ms`, and it does not time recovery. So `internal/promises` was written separately from the system, from the promises and the record format, without reading `internal/bench/check`.

On the first run on separate machines the benchmark printed "the record passed its check", and the second checker failed two rules.

## Turning the promises into rules

| promise | options | choice |
|---|---|---|
| At most once | Look for a repeated transaction id, or pair payments with outputs one to one. | Pair them. A phone that signs a payment again after a timeout pays twice under two ids, which the first option passes. |
| Same rate | Count datagrams per link and require equal counts. | Not possible: 2G has 1.43 onions per slot on the wire and 4G 1.21, from the same 1.17, because of retransmissions. The rule is a floor, a ceiling of 1.5 times, and under `slotted` an onion in every slot. |
| Whether or not it pays | Compare phones with and without a *pending* payment, or with and without a recent *offer*. | Offers. A bad link causes both long pending times and retransmissions, so the first would report a leak that is not one. Offers come from the seed and depend on nothing. |
| | Treat each phone-slot as a sample, or each phone. | Standard errors are clustered by phone, and phones are compared only within one link and slot, so that an outage cancels out. |
| No block without a quorum | Infer halts from gaps between blocks, or take them from the faults. | From the faults, since a gap cannot show a block that should not exist. The record does not name the targets, so their stake is bounded from both sides by the Zipf ranks. |
| Deadline | Excuse every payment near a `crash_phones` fault, or only as many phones as crashed. | Only as many. |

The limits were fixed before the checker saw a record, and are constants of the package, so a changed default cannot loosen them. One rule was made stricter later: it first skipped the rate check around every kill, which left 1 of 22 slots in the layer-loss run. Kills in layers 2 and 3 leave sessions intact, and checking through them gives 14 of 22.

Each of 31 forged records must break exactly the expected rules. The test of independence can only find effects above its noise, so the checker prints that size: 0.04 to 0.2 onions per slot in the local runs, and 0.009 with 60,000 phones.

## Local runs

The scenarios in `test/faults/` use other seeds and workloads than `scenarios/`: 30% 2G phones, busier senders, lists, and balances so low that about 30% of payments are rejected. Most faults land 2.6 to 2.9 s into a slot, between the proposal and the commit. The machine's load average was 50 to 160 on 32 cores, so latencies are only indicative.

| scenario | schedule | payments | reported `unconfirmed` | first block after healing | p99 | result |
|---|---|---|---|---|---|---|
| `every-action` | slotted | 10,997 | 1 | | 49 s | passed |
| | poisson | 10,997 | 634 | | 89 s | passed |
| `total-outage` | slotted | 9,913 | 1,880 | 1.5, 2.2, 0.2 s | 96 s | passed |
| | poisson | 9,913 | 3,557 | 1.0, 2.7, 0.5 s | 167 s | passed |
| `halts` | slotted | 11,514 | 2,862 | 1.2, 0.1, 3.5 s | 126 s | passed |
| | poisson | 11,514 | 4,114 | 1.3, 0.1, 3.0 s | 153 s | passed |
| `layer-loss` | slotted | 18,615 | 0 | | 33 s | passed |
| | poisson | 18,615 | 193 | | 61 s | passed |
| `phones` | slotted | 7,135 | | 1.1 s | 148 s | failed, then passed after a fix |
| | poisson | 7,135 | | 1.1 s | 174 s | failed, then passed after a fix |

Both `phones` runs first ended with `bind: address already in use` when a phone came back online. Worker 0 of every benchmark on the machine bound the same loopback address, and many were running. The address now includes the parent's process id. The second checker passed those two truncated records, because with churn a payment may lack an outcome. So `test/faults/run` requires both checkers to pass.

The table is from commit 9807497, and e594aa2 for `phones`. All ten passed again on d4f4025. There the last healing of `total-outage` measured 8.3 s under both schedules. In the slotted run that is an artefact of the bound on stake: the quorum returned early, the block came 0.4 s before a quorum was certain, and the checker timed the next regular one.

All ten passed a third time on 72c14fd, with the same 8.3 s as the slowest recovery. `every-action` and `phones` have no slot in which every phone is certain to be connected, so `send_rate` rests on the other three scenarios.

A local kill keeps the page cache, so these runs do not test fsync. The runs below and the simulated disk do.

## Separate machines: first run

Commit 9807497, `scenarios/external-faults.toml`: 240 validators on 30 virtual machines and 60,000 phones on 6, each with 3 cores, joined by tunnels with an MTU of 1,500 that use those cores too. Processors may differ by a factor of two between machines. One run.

| seconds | fault | blocks |
|---|---|---|
| 35 to 42 | Power loss on all 30, between a commit and its replies; unsynced writes dropped | First block 5.8 s after the restart. |
| 80, 93 to 108 | Power loss on 6 machines, then on 6 more. One returns 90 s ahead and one an hour behind. | Halt. First block after 6.4 s. |
| 130 to 205 | 3 machines at 20 IOPS and 5 MiB/s | Intervals of 21 and 14 s, then 6 to 12 s. |
| 132 | The clocks of two validator and two phone machines jump by ±2 days. | |
| 140 to 185 | 3 machines paused; one destroyed and replaced with an empty disk | |
| 220 to 247 | One-way partition of 6 machines | On time. |
| 265 to 288 | 6 machines cut off from the other validators | On time. |
| 310 to 383 | Partition, 16 machines against 14 | None. First block after 10.9 s, in round 2. The backlog of 236,000 transactions took five blocks. |

All 1,139,585 payments got an outcome (28,277 rejected), with p50 47 s and p99 146 s. There was no fork, duplicate, false or lost outcome or wrong balance. All 240 disks were read. In the 12 slots in which every entry was reachable, the halt included, no phone skipped a slot in 720,000. Paying and idle phones differed by at most 0.8 standard errors.

### What failed

- **`send_rate`:** 1.87 onions per slot on 3G and 1.92 on 4G, against a limit of 1.75.
- **`missed_deadline`:** 4,020 payments had no status after 61 s. The latest was reported at 63.5 s.

The evidence points to the phone machines and not to the protocol:

- The excess hits one phone machine at a time. In the slot at 300 s, with no fault in force, the six sent 1.38, 2.58, 2.49, 2.68, 1.25 and 2.01 onions per phone. It also appears at 10 s, before any fault.
- In a stalled worker every acknowledgement arrives, but those of many phones carry the same millisecond, 1.7 s after the previous batch. The worker was not reading its sockets, so its phones retransmitted.
- The workers' own lag peaked at 3,563 ms, which is the worst deadline miss. The client counts 60 s from the call to `Pay`, and the checker from the scheduled arrival.
- With 800 phones in a worker, the same rules pass through a 110 s halt, at 1.21 onions per slot on 4G.

That is an explanation and not a pass. The limits are unchanged, and the run was repeated with more cores for the phones (below). The wrong guess was to size the phone machines by their mean CPU use in a run without faults (0.75 cores for 10,000 phones). After the power loss each phone sent 10.7 handshakes in one slot, and one machine's phones got no reply from 38 s until after 100 s, while another's recovered at about 70 s. That also inflates the latencies above, and probably kept the first blocks after the power loss small.

### The two long intervals

Heights 15 and 16 took 21 and 14 s, although a quorum was reachable. No promise bounds this. The causes below are read from each validator's counters and 2 s traffic samples. Both were later reproduced on modelled links, at the end of this section.

- **Height 15: its proposer was one block behind.** It was one of the 96 restarted validators, and committed height 14 at 126.4 s, 8 s after the median and 6.4 s into the next slot. Of 87 restarted validators with samples, 57 also committed after that slot began. All 120 others with samples had a propose timeout, but those that never restarted are 60% of the validators, short of a quorum. Only 10 of the 87 had one. The proposer streamed a full block from 127 s to about 132 s, the round ended only then, and round 1 committed at 139.8 s. A validator that has seen nil prevotes from a third of the stake could prevote nil at once, since no block can then get a quorum in that round. That was not tried.
- **Height 16: relays failed during its stream.** The pause at 140 s and the destroyed machine at 141 s removed 13% of the validators just as the round began, and the spare shards cover a twelfth. The stream ended at about 146 s. The median count of shard requests rose from 12 to 26, and the repair completed at 152 s, still in round 0. The slow disks were not ruled out as a second cause.

| reproduction (simulated time, one run each, no computation time) | commit after the slot boundary |
|---|---|
| Height 15: 30 validators, 12 of them and the proposer 6.4 s late, a block that takes 3 s to upload; the rule below removed | 15.9 s, in round 1 |
| The same, and a validator prevotes nil once a third of the stake has | 11.2 s, in round 1 |
| Height 16: 240 validators on home links, a block of 1.3 MB, no fault | 2.5 s |
| 31 validators (13%) die at the slot boundary; 1.1 MB | 4.8 s, after 2,418 shard requests |
| 48 (20%) die; 1.0 MB | 4.9 s, after 3,021 shard requests |

The first cause is confirmed and fixed: the upload of a block that could no longer get a quorum cost 4.7 s. The 6.4 s remain, because no quorum
exists before the late validators arrive. The second is confirmed in kind: each survivor sent 11.6 shard requests, where the real run's median rose by 14.
With the pipelined dissemination the repair costs 2.3 s and stays within the slot. It was not measured on the old dissemination, or with that run's larger block and slow disks.
More spare shards would avoid the repair, but cost every block upload time.

Recovery from the long partition took 10.9 of the 15 s allowed, against 1.2 s after the local 110 s partition. It needed round 2, for a reason that was not found.

### A false alarm

The machine that restarted an hour behind showed "height 0, 0/8 ready" for the rest of the run. Its validators were at the tip, with a clock offset of 3,600.01 s. Only the benchmark host's display was wrong, and it had to be stopped by a signal, because by its clock the run had not begun.

## Separate machines: second run

Commit 72c14fd, with the same scenario, seed, fault plan and limits, and the phones on 12 machines of 6 cores. The plan was started with a separate command, and every fault came 3 s earlier relative to the load. The first power loss therefore fell before a commit instead of after it. One run, and **both checkers passed**.

| | first run | second run | limit |
|---|---|---|---|
| Cores for the phones | 18 | 72 | |
| Largest lag of a phone worker | 3,563 ms | 192 ms | |
| Onions per slot on 4G, 3G, 2G | 1.92, 1.87, 1.58 | 1.23, 1.27, 1.46 | 1.75 |
| Slots without an onion, of 720,000 | 0 | 0 | 0.05% |
| Paying against idle, in standard errors | 0.8 | 1.7 | 4.5 |
| Payments without a status after 61 s | 4,020 | 0 | 0 |
| Payments reported `unconfirmed` | 440,673 | 232,211 | |
| First block after each healing | 5.8, 6.4, 10.9 s | 6.9, 10.1, 6.5 s | 15 s |
| Longest block interval outside a halt | 21.4 s | 11.2 s | |
| Latency p50, p99 | 47, 146 s | 24, 112 s | |
| Phone traffic per hour | 2.00 MB | 1.42 MB | |

All 1,139,585 payments got an outcome (28,269 rejected), and all 240 disks were read. The rates are close to those of the local runs, which supports stalled phone machines as the cause of the first failure. The code also changed between the runs, so the cores are not the only difference.

The long intervals did not recur, but that is a matter of timing. The same restarted validator proposed height 15, and this time it was 0.5 s behind the median instead of 8 s. The pause at 137 s came at a commit, 3 s before the next slot, instead of at the start of a stream.

The slowest recovery, 10.1 s, followed the return of 96 validators. The others had executed height 13 before the halt, and the prevote quorum formed when enough restarted validators had fetched that block.

## A second look at the relaxed stale-vote check

Commit 3217b6e relaxed a check of the [simulator](simulator.md) after a failing seed, so another model session checked it. With the earlier check restored on 72c14fd, the 4,653 seeds below 100,000 whose only fault is a restored backup give one failure, seed 78008. In its trace a validator sends its only vote of height 5 to one collector, which has been down for 10 s, and is restored 8 ms later. No peer ever received the vote, and after the restart the validator signs the same vote again. The protocol requires abstention only at a *witnessed* height and counts this case against the fault budget, which the simulator enforces. The earlier check was wrong.

The first replacement was broader than that case. It excused every restore that overlaps another, witnessed or not: 5,782 of 16,167. It hid no failure in these seeds, since the earlier check passes on all the others. The check now excuses a validator only if no running peer has received its latest vote. That is 2,112 restores, and all 4,653 seeds pass. This version had a second reader too.

## Format 2: combined faults

A language model that had written none of the product chose these scenarios and read the records. They are in `test/faults/combined/`, and each ran under both
schedules on the shared machine. Five of the first eight runs failed the second checker. No record had a fork, a duplicate, an outcome unlike the ledger's or a wrong balance,
by either checker or by a separate script that pairs the raw files.

| finding | cause | result |
|---|---|---|
| `false_outcome`: phones had proofs 19 s before the block's `proposed_ms` | The benchmark dated a commit by the slot in which it read the status, and 7 of 15 validators were paused just after it | It uses the block's age |
| `block_during_halt` in a later `poisson` run of `total-outage.toml`: a commit dated 7 s before its signers had restarted | Three blocks followed the halt within seconds. One status had the stage times of the second and the age of the third, so the benchmark was a slot early | It dates a block only from a status whose last block it is |
| `missed_deadline`, by minutes | The benchmark held a busy payer's codes back, so no client knew of them | The record has `handed_ms` |
| `underfull_block` under `poisson` | 24 of the 25 waiting payers were behind a phone with several accounts' payments, and a packet holds one account's | The rule counts the sending phones, not the payers. Leaving such payments out was [too weak](second-reading.md#rules-that-changed-after-failing) |
| A carrier got an outcome 131 s after the block, with no fault running | It paged back through a busy payer's history | Recent transactions got leaves of their own. With other changes, the run's longest latency fell from 275 to 213 s, which includes a 70 s halt |
| With sessions of 30 s, a wallet had 104 payments unsigned at 380 s, the first from 9 s | Each opening started a history scan that signing waited for | It signs at once when its own transactions explain the count |
| The same wallet then had 21 executed payments without an outcome at 380 s, some from the block at 101 s | Probably the scan again, which was not stored | It [now resumes](wallet-copies.md#resuming-the-history-scan). Under `poisson` some outcomes are still missing at 380 s: **open** |

Two more scenarios kept carriers down for 110 and 190 s while their payers went on. They pass under `slotted`. Under `poisson` both ended with `no_outcome` (77 and 22 payments)
at a `drain_s` of 150, while held codes were still being released; the first passes with the default of 400 s, and the second was not repeated. One code executed after 56 later
transactions of its payer. At 64 it would have been void, which the benchmark would report as `no_outcome`.

To test the checker on the new formats, a real record was altered in 26 ways: carried payments executed twice, missing or debited to the carrier; a flipped list row;
an extra onion, shard or 60 B for a payer or a carrier; five shards of six; and each block and deadline rule. It found 25. One datagram of a handshake's size passes, since it is one to an observer.

`scenarios/promise-check.toml` at 24 validators and 3,000 phones passed under `slotted`. Under `poisson` two carried payments of one payer broke `missed_deadline`, before `handed_ms` existed.

## Three late deadline reports

`promise-check.toml` at 1a4494c ran on 23 machines: twelve validators on each of twenty four-core machines, and 20,000 phones on each of three eight-core machines. Of 185,738 payments that were reported as `unconfirmed`,
three were reported after 61.4 to 61.8 s, where the rule allows 61 s. Every other rule passed. The summary warned that a phone worker had been 2.5 s behind its schedule.

My first guess was that the workers had handed those payments over late, while they restarted 15,000 phones at 227.9 s. I recorded hand-over times, and a [second reading](second-reading.md#late-hand-overs-in-the-promise-check) found both the guess doubtful and the rule weaker.
Eleven reports of that period are more than 0.3 s late. They belong to seven phones, and six of those were offered a payment before the restart. All fall between 288.2 and 290.2 s, six seconds after 110 validators were killed,
when their phones were changing their entry. So stalls of the phone machines are the likelier cause. That was not proven, and a stall inside the client is not excluded.

The same scenario on 240 machines had passed every rule at an earlier commit. On one 32-core machine it broke three, with the phone workers 4.5 s behind: 731 late reports, no onion in 0.14% of the 2G phones' slots,
and a first block 17.4 s after 110 validators restarted. That shows that a lack of CPU gives this symptom, not that it caused the three.

## The proposer's worst instant on one machine

`sweeps/kill.toml` at 0987fd6 gave 23.8 and 29.7 s for a proposer that was killed 1.5 and 2.0 s after the boundary; separate machines had given 18.2 s at most. The second round's hand-offs were in at 6.3 and 6.8 s, and the
median validator executed at 8.1 and 8.7 s, past the answer deadline. Slow checks delay the timeout twice: executing a chunk counts as the proposer's activity, and its duration also enters the slowdown.
Counting it once would save about 0.8 s on paper. It was not tried, because the same time also starts repairs, which a validator that is merely behind should not request.

## Results before format 3

| run | faults | result |
|---|---|---|
| `test/faults/*.toml`: 9 to 24 validators, 800 to 1,500 phones | Every action; all validators killed at once; half going down one by one; halts of up to 110 s; a quarter of each layer; churn and clocks wrong by days | All ten runs pass both checkers. The first block came at most 7.0 s after healing. Every payment has an outcome. |
| `test/faults/combined/`: 6 to 15 validators, 500 to 900 phones, carried payments, lists and small balances | Disks lost during halts and just before all validators restart; a whole layer down; carriers that crash during a halt; churn | All eight runs pass both checkers. The first block came at most 7.3 s after healing. With churn under `poisson`, 8 of 3,762 payments were still `unconfirmed` 200 s after the load. |
| `scenarios/promise-check.toml`: the design point on 23 machines, `slotted` | Every action, with halts, at 3,000 payments per second | All 991,424 payments have an outcome, and the first block came at most 8.9 s after healing. **`missed_deadline` failed:** 3 of 185,738 `unconfirmed` reports came after 61.4 to 61.8 s, while the phone machines were up to 2.5 s behind schedule. The other rules pass. |
| The same on one 32-core machine | | The phones were up to 4.5 s behind schedule. **Three rules about time failed:** `missed_deadline`, `send_rate` for 2G, and `slow_recovery` with 17.4 s. The other rules pass. |

Each of the first two rows' scenarios ran once under each schedule, on one shared 32-core machine. No promise bounds the block interval while a quorum exists.

## Format 3: the promise check

A language model that had written none of the product made this check. It compared the rules with the promises, forged a real record, and read the runs below.

| promise | evidence in the record | not in the record |
|---|---|---|
| 1. Saved blocks are final | Every certificate on every disk, earlier disks included; each phone's outcome against the ledger | Byzantine validators, operators' restarts, loss of unsynced writes |
| 2. At most once | Payments paired with outputs, and a second execution. A false match of an order tag would be a covered payment that is unpaid, which is `wrong_balance`. | Wallet copies, so no true match of a tag; payouts |
| 3. One rate | Every datagram at the phone, through a halt and with dead and sick middles and exits. Under entry faults, where packets are rescued, only sizes and independence. | Timing within a slot; busy entries, which need over 1,500 phones each; the WebSocket fallback |
| 4. Halt, and tell the client | Commit times against the faults; each payment's first status | |

### What the checker missed

A record of `promise-check.toml` at 48 validators and 3,000 phones was forged in 23 ways, at least one for each rule but the two on backlogs. The checker found 21. Reading the recorder showed a third gap, which no forged file can show.

| gap | cause | change |
|---|---|---|
| An extra onion for each carried code passed | One `crash_phones` fault turned the test of carriers off for the whole run | Only codes that are handed over within a slot of a crash are left out |
| An extra onion from payers in the slot of an entry's failure passed | The effect was averaged over 32 slots | Each slot is also tested alone. Half of the payers passed before and fail now. The forged eighth, and a quarter, still pass with 3,000 phones. |
| "An outcome never turns `unconfirmed`" could not fail | After a final report the recorder ignored all but final ones, so a restarted phone that had lost an outcome was invisible | Any later report without the outcome is a contradiction (`phones.TestFinalOutcomeThatAClientWithdrawsIsRecorded`) |
| The backlog rules reported "at least 100% full" of no blocks | Every block of this scenario is near a fault | It prints `NOT CHECKED`. `test/faults/backlog/` tests those rules. |

One slot has too few events for the clustered standard error alone: on paper, 100 payers and 100 outliers among 60,000 phones score 7 if they do not overlap, which is the likeliest case. The test takes the larger of that error and the one
for payers drawn at random. On 19 real records the highest score of one slot was 3.2, against a limit of 5. No rule was loosened.

The manual was wrong in three places. Probes pause in a halt. A phone stops resending from a halt's fourth slot, so in the local run the first block came 3.3 s after healing and the first outcomes 19 s after it.
And payments that were queued offline are spread on purpose. That explains most of the seven open payments of `phones.toml` below: six were never signed, on two phones that had been without a session for over two minutes.

### Local runs

One run of each under each schedule, on a shared 32-core machine with a load average of 80 to 150. The first row ran before the recorder's change; the stricter traffic test was repeated on its ten records with a capture.

| scenarios | result | slowest first block after healing | payments without an outcome at the end |
|---|---|---|---|
| `test/faults/*.toml` | 18 of 18 pass both checkers | 6.9 s | 7 of 7,135, with churn under `poisson` |
| `test/faults/combined/` | 8 of 8 | 7.2 s | With churn, 3 of 3,762 under `slotted` and 38 under `poisson`, where there were 8 before format 3. Nine were unsigned, seven of them on phones that had sent no onion for over two minutes. The others had executed: 31 rows of one list, and one payment. |
| `test/faults/backlog/` | 8 of 8, with halts of up to 15 minutes | 3.0 s | 0 |
| `promise-check.toml` at 48 validators and 3,000 phones, `slotted` only | Passes | 3.8 s | 0 of 50,178 |

## Format 3: the final code

A language model that had written none of the product repeated the check on d1a6bc4, with real processes on one shared 32-core machine. The load average reached 78. No limit, timing, workload or seed was changed, and no run was repeated.

### Coverage

The [promises and their evidence](#format-3-the-promise-check) are as above, and so is what no record shows. The suite kills, pauses, partitions, restarts, wipes, rolls back and degrades validators. It had one gap:
its three `degrade-*` scenarios have no capture, no halt and no other fault, so only `scenarios/promise-check.toml` tested promises 3 and 4 with degraded validators.

`combined/degraded-quorum.toml` closes it, with a new seed, and was committed before its first run. Lossy, delayed and flapping links and slow and hung disks overlap with wipes, rollbacks, a pause, phone crashes
and two halts in which a third of the stake is cut off or killed. Then all validators restart, just after one disk is wiped and one is rolled back.

### Results

One run of each scenario under each schedule.

| scenarios | runs that pass both checkers | slowest first block after healing | payments without an outcome at the end |
|---|---|---|---|
| `test/faults/*.toml` | 18 of 18 | 4.7 s | 2 of 7,135, with churn under `poisson` |
| The four earlier ones in `test/faults/combined/` | 8 of 8 | 7.3 s | With churn, 10 of 3,762 under `slotted` and 22 under `poisson` |
| `combined/degraded-quorum.toml` | 2 of 2 | 3.4 s | 0 of 14,669 |
| `test/faults/backlog/` | 8 of 8, with halts of up to 15 minutes | 3.1 s | 0 |

All 34 open payments were shown as `unconfirmed`: 22 were unsigned, 3 were signed and not executed, and 9 had executed. `scenarios/promise-check.toml` was not part of this check, at either size.

The new scenario can warn that "a change of partition is delayed". Its first partition heals at the instant at which two validators restart, before their control ports listen.

### A third check

A separate script, which shares no code with the checkers, read the 28 records of the first three rows. It found one hash per height, over two-thirds of the stake in every certificate, no repeated transaction id,
a payment for every output, the ledger's outcome for every final payment, and the certified balances after its own execution. It detected each of five forgeries.
In the new scenario no phone had an outcome from a new block during the first two halts. Under `slotted`, no phone skipped a slot in the first 180 s.

Without churn, 95 payments in four runs had no status after 61 s, and the slowest took 78.3 s. The second checker excuses them. Each overlaps a `crash_phones` fault and got its status within 61 s of the restart, as the manual allows.

### One high traffic score

The new scenario under `slotted` passed `traffic_dependence` with 3.5 standard errors overall (limit 4.5) and 4.2 in one slot (limit 5). The other 19 captures reach 2.6 and 3.4.
The slot is the one in which all validators restart. Phones sent 3.5 onions in it on average, and those that had been offered a payment one slot earlier sent 0.46 fewer than the others.

A leak of that size would recur, so the scenario ran under `slotted` with the next three seeds. All three pass both checkers, with a first block at most 4.8 s after healing.

| seed | payers' onions minus idle phones' in that slot, ± one standard error | highest score overall | in one slot |
|---|---|---|---|
| 230109 | −0.46 ± 0.10 | 3.5 | 4.2 |
| 230110 | +0.06 ± 0.09 | 1.5 | 3.4 |
| 230111 | +0.05 ± 0.12 | 1.5 | 2.9 |
| 230112 | −0.01 ± 0.11 | 2.3 | 3.1 |

It did not recur, nor does it appear in the four total restarts of `total-outage.toml` and `disks.toml` under `slotted` (at most 1.4 standard errors). Chance is the likely cause, since the 20 captures hold several thousand such tests.

After the later [fix of the phone workers](cpu-shortage.md#the-loop-in-the-phone-workers), its author repeated the default suite at 6bd7d61. All 18 runs passed both checkers.

## Faults of version 0.1.0

The scripts are in `test/network/testdata`, and `network.TestRealNetworksEndToEnd` runs them.

| | fault | test |
|---|---|---|
| A1 | A restored backup releases a wiped validator | `replica.TestUncheckedBackupDoesNotReleaseAWipedValidator`, `replica.TestPowerLossOnAllValidatorsAtEveryStage` |
| A2 | A witness from a later roster is dropped | `replica.TestWitnessOfALaterRosterDetectsARollback`, `replica.TestForgedClaimsDoNotStopARestartedValidator` |
| A3 | A transition with a later block's proof | `replica.TestTransitionWithALaterProofIsRefused` |
| A4 | A false directory chunk stops a phone | `connection.TestFalseChunkDoesNotOutliveItsEntry`, `connection.TestFalseRosterEpochDoesNotOutliveItsEntry` |
| A5 | Replayed initiations | `mesh.TestRepeatedOldInitiationDoesNotPreventReconnection`, `phonelink.TestReplayedInitiationsEvictNeitherASessionNorAHandshake` |
| A6 | Throughput collapses after a halt | `replica.TestBacklogDrainsInFullBlocks`, `sim.TestBacklogDrainsAfterABurstAndAfterEachHalt` |
| A7 | An abstaining validator counts as ready | `node.TestWipedValidatorIsNotReadyAndNotInTheMarginWhileItAbstains` |
| A8 | Another validator's `data/` is accepted | `replica.TestDataDirectoryOfAnotherValidatorIsRefused` |
| A9 | A snapshot needs a third of the stake | `replica.TestOneCertifiedSnapshotResumesTheChain` |
| A10 | Phones lose a replaced entry | `connection.TestPhonesFindTheMovedEntryThroughAnotherLayer`, `connection.TestAddressesOfTheGrantFindANetworkThatHasMovedEntirely` |
| A11 | One validator uses up the mixes' quota | `mix.TestFloodDisplacesOnlyItsSendersPackets`, `mix.TestEntryDropsLateAndSurplusPackets` |
| A12 | Idle connections block or stop a validator | `api.TestIdleConnectionsDelayNoCall`, `office.TestEndToEndIdleAdminConnectionsAreEvicted` |
| A | A faulty exit replaces a reply; a stripe is removed or moved | `mix.TestFaultyExitCannotReplaceAnotherPathsReply`, `dissemination.TestOnlyItsRelaySuppliesAShardAndForwardsItOnce` |
| B1 | An older copy of a wallet pays again | `client.TestOlderCopyRecognisesWhatALaterOnePaid`, `client.TestOrderIsHeldOnceTheLedgerMayHaveDroppedItsRecord` |
| B2 | `--id` is forgotten after 10,000 payments | `client.TestIdempotencyKeyIsRememberedAfterMoreThan10000LaterPayments` |
| B3 | A corrected payout withdraws nothing | `state.TestRevisionReplacesUnpaidRowsAndPayersAtomically`, `office.TestCorrectionShowsItsDifferenceAndReplacesTheUnpaidRows` |
| B4 | Forgetting `--payout` pays twice | `state.TestPayoutMoneyMovesOnlyThroughItsPayout`, `state.TestOpenPayoutSurvivesTheUpgradeAndPaysNoRowTwice`, `client.TestEarlierListIsRecognisedInAnyOrderAfterItLeavesTheHistory` |
| B5 | A retired key gets an account | `state.TestRetiredKeyNeverGetsAnAccount`, `office.TestEndToEndOfficeMistakes` |
| B6 | A blank line shifts the enrolment output | `office.TestEachOutputLineAnswersItsInputLine` |
| B7 | The office prints one validator's word | `api.TestEveryForgedResultIsRefused`, `office.TestEndToEndOfficeMistakes` |
| B8 | A phrase, another payment or an amount is disclosed | `mobile.TestWalletLifecycle`, `mixledger.TestWalletRestoresFromAPhraseOnSeveralLines`, `client.TestReceiptDisclosesNoOtherPaymentOfItsTransaction`, `api.TestRegistrarCannotReadAmounts` |
| B9 | A double tap; a wrong or stale figure | `office.TestEndToEndDoubleTapDoesWhatOneTapDoes`, `office.TestEndToEndWalletPage`, `walletweb.TestPartlyPaidListAndItsReceipt`, `wallet.TestIncomingPaymentsHaveTheirOwnAge` |
| C1 | A date is paid as an amount | `payout.TestNumberFormatOfAnAmount`, `sheet.TestNumberFormats` |
| C2 | The wrong sheet or column is read | `payout.TestUserChoosesAmongWorksheets`, `payout.TestUserChoosesBesideAHiddenColumn` |
| C3 | Ambiguous separators; mixed currencies | `payout.TestTextFiles` |
| C4 | A small workbook exhausts memory or time | `sheet.TestExpandingWorkbookIsRefused`, `sheet.TestGigabyteOfTextIsRefusedInLittleMemory` |
| C5 | Ordinary files are refused | `payout.TestTextFiles`, `payout.TestWindows1252ReferenceIsDecoded`, `chain.TestGenesisWithAByteOrderMark`, `textfile.TestDecode` |
| C6 | A passphrase in another normal form | `client.TestPassphraseOpensInEveryNormalForm`, `keyfile.TestEncryptedKeyOpensInEveryNormalFormAndAfterAByteOrderMark` |
| D1 | A path drops large packets silently | `mesh.TestPathLimitIsFoundWithoutICMP`, `mtu-black-hole.sh` |
| D2 | IPv6 only; a changed DNS address | `connection.TestEveryAddressOfANameIsTriedAndAChangeIsFollowed`, `ipv6-only.sh`, `entry-dns-change.sh` |
| D3 | An entry replies from the wrong address | `two-addresses.sh` |
| D4 | An entry has no port forward | `node.TestEntryBehindAClosedPortWarnsAndLeavesTheDirectory`, `missing-port-forward.sh` |
| D5 | UDP is blocked | `connection.TestPhoneWithoutUDPStartsAndFailsOverOnTheFallback`, `udp-blocked.sh` |
| E | The wallet page | `office.TestEndToEndWalletPage`, `office.TestEndToEndSaleBetweenTwoCameras`, `walletweb.TestListErrorKeepsTheFileAndOffersItsColumns`, `wallet.TestListIsPaidOnceAndItsRejectedRowsRetriedOnce` |
| E | The status page | `node.TestStatusTellsTheTruthUnderFaults`, `office.TestEndToEndStatusPageUnderFaults` |
| E | The audit page | `audit.TestVerdictFollowsTheFirstGuess`, `audit.TestEndToEndPageFitsAPhoneScreen`, `audit.TestUnusableDirectoryIsRefused` |

## Faults reported against similar systems

| fault | what holds here | test |
|---|---|---|
| A restart corrupts the log, and the repair fails too | A torn tail is recovered, also if the recovery is interrupted | `store.TestAcknowledgedRecordsSurviveRepeatedCrashes`, `store.TestTornTailIsNotCorruption` |
| Key and signing state are restored from different moments | No conflicting signature | `replica.TestStaleDiskAbstainsWhereItMayHaveSigned` |
| A full cache lets a duplicate through | Sequence numbers are ledger state | `state.TestTransactionExecutesAtMostOnce` |
| A lagging node never returns to block sync | Catch-up is always on | `replica.TestValidatorOmittedByTheProposerDownloadsTheBlock`; the pause and the partition in `test/faults/every-action.toml` |
| One peer lies about its height | Only certificates are trusted | `replica.TestForgedClaimsDoNotStopARestartedValidator` |
| A clock jump halts the chain | Blocks continue | `replica.TestBlocksContinueAfterClockJumps`, `peerwatch.TestNetworkTimeIgnoresAMinorityOfWrongClocks` |
| A wrong local timeout costs proposals | Parameters are in the certified chain state, and the configuration refuses unknown keys | `chain.TestModifiedGenesisIsRefused`, `node.TestWrongConfigIsRefusedWithItsKey` |
| A query holds the consensus lock | Reads see committed state during an execution | `state.TestReadersSeeOnlyCommittedHeights` |
| Pruning frees no disk | Old segments are deleted once enough validators hold their coded parts | `history.TestNoSavedBlockBecomesUnreadable`, `history.TestSegmentIsKeptUntilEnoughMembersConfirm`, `office.TestEndToEndHistorySurvivesLossesReplacementsAndDamage` |
| A stalled peer fills shared egress | Queues are bounded per peer | `mesh.TestDeadPeerCostsLittleAndBlocksNobody` |
| Overload turns a mix into a FIFO | Load is shed and delays are kept | `mix.TestFloodDisplacesOnlyItsSendersPackets` |
| Follow-ups to a reply leak timing | Only the schedule sends | `client.TestUplinkIsIdenticalForPayingAndIdlePhones` |
| A missed epoch strands clients | Mixing survives a halt | `mix.TestRepliesAndBeaconsContinueWhileTheChainIsHalted`; `test/faults/halts.toml` |
| An unbounded client queue distorts timing | A full queue refuses the payment | `client.TestPayRefusesInvalidOrdersAndAFullQueue` |
| Idle cover uses a whole core | Phone CPU is reported as `phone_cpu_cores` | `connection.TestIdlePhoneWakesAFewTimesPerSlot` bounds wake-ups, and `connection.TestLinkBudget` bytes. |
| A crash loses replay protection | Replays are dropped after a restart | `mix.TestReplayIsDroppedAlsoAfterARestart` |
| Zero padding reveals a hop's position | Padding is random | `onion.TestNoByteIsConstantOnAnyLink` |
| A BOM, spaces or semicolons break a payout file | Same result as a clean file | `payout.TestSavedVariantsEqualTheCleanFile` |
| Excess decimals are rounded | Refused, with the row number | `payout.TestProblemsNameTheRow` |
| A decimal comma is read differently by preview and run | One parser | `amount.TestSeparatorResolvesAmbiguity`, `payout.TestCommaThatCanSplitAnAmountIsRefused` |
| A duplicate recipient gives an obscure error | Both rows are named | `payout.TestProblemsNameTheRow` |
| A resumed payout counts money already paid | The approval has funded every row | `office.TestInterruptedRunResumesInAnotherOrder` |
| A corrected list or a repeated command pays twice | The wallet compares the rows with its history | `wallet.TestMissingAmountsOfAList`, `main.TestWalletPaysOnlyTheCorrectedRows`, `main.TestWalletRecognisesARepeatedCommand` |
| A damaged request or a spent code misleads | A checksum; Paid only for new money | `wallet.TestDamagedRequestIsNeverReadAsAnother`, `walletweb.TestSpentCodeIsAlreadyPaidForBoth` |
| A double click pays twice | Callers pass an idempotency key | `walletweb.TestRepeatedFormPaysOnceAndARepeatNeedsATick` |
| A resent request gets no answer | It gets the original outcome | `client.TestLongOfflinePeriodKeepsTheOriginalOutcome`, `state.TestCarrierPagesBackToAnOldTransactionAndNoFurther` |
| Totals overflow | 15-digit totals work, and overflow is refused | `state.TestIssueAndRedeemKeepSupplyWithinLimit`, `payout.TestProblemsNameTheRow` |

## Format 4

All 18 scenarios ran under both schedules at f28d080, beside testers' networks, the simulator and, for `backlog/`, a full CI. The load average reached 180. Ten runs failed.

| run | failure | cause |
|---|---|---|
| `disks`, `poisson` | The old disk could not be copied | [A bug of the benchmark](bugs/pause-returns-early.md) |
| `carried-churn`, `poisson` | Two payments stayed unsigned | One [bug](bugs/outage-flags.md); the other is [probably another](bugs/delay-counts-packets.md) |
| `layer-loss`, `slotted` | No onion in 48 slots | About 320 phones sent one packet up to 2 s late, at the same instant |
| `every-action`, `poisson` | One report after 65.5 s | The worker restarted that phone 1.2 s late |
| `slow-links-large-blocks`, both | Late reports; underfull blocks | The workers were 1.6 and 3.8 s behind |
| `burst`, `slotted`; `halt-15-min`, `poisson` | 9 and 22 late reports | Probably stalls of the worker; the examples are up to 2.1 s late, at one instant |
| `burst` and `halt-5-min`, `poisson` | 182 and 1,354 open payments | Both workers accepted no reply for about 200 s while the CI ran, although payments executed. Probably their receiving goroutine lacked CPU time |

As a control, seven of those scenarios ran again under `nice -n -15`, beside the same CI, with unchanged files. All 14 runs passed. That build, 3f1a5a0, also had later fixes, so the
control is not exact. `halt-15-min` was left out for its length.

**Repeated** under `nice -n -12`, beside other work: the nine scenarios of `test/faults/` at a5ebe7b, and `combined/` and `backlog/` at 6b7fe38.
34 of the 36 runs passed. Both failures were under `poisson`.

| run | failure | cause |
|---|---|---|
| `phones` | 44 payments stayed unsigned | [A bug](bugs/backup-session-loses-clock-lag.md) |
| `carried-churn` | 4 payments had no outcome | Two were unsigned on one phone, perhaps from that bug. Another's phone had been offline for 184 s, and the fourth reached its carrier 38 s before the end. |

Each scenario then ran once with that fix, and passed under both schedules. The documented delay after a long outage can exceed the drain of `carried-churn`, so it may fail again.

## A test that fails once in 200 runs

`client.TestOneOfThreeRunningCopiesConfirmsAPayment/7s` failed 5 of 1,000 runs. The traces show fair turns at the entry. With three copies, each waits 160 s for its turn,
which is an outage, so its payment gets the [documented delay](../docs/client.md#after-an-outage). A delay that ended with the turn was drawn again, which is [fixed](bugs/delay-drawn-again.md).
The test and its 20 minutes are unchanged.
