# The full-size promise check breaks its rules about time (open)

**Found by** a language model's run of `promise-check.toml` with 0.3.0, and repeated at 6053d1e on an otherwise idle 32-core machine.

**How it showed.** All 991,424 payments got a true outcome, without a fork or a duplicate, and paying phones did not differ from idle ones.

| rule | result |
|---|---|
| `missed_deadline` | 20,171 of 737,213 `unconfirmed` reports came late |
| `send_rate` | No onion in 3.7% of the checked slots |
| `slow_recovery` | 40 s after 110 validators were started again |
| `underfull_block` | 22 runs of four blocks |

**Cause, as far as it is known.** The load average was about 190, and a phone worker, which runs 4,000 phones on three threads, was up to 11 s late.
In the capture, a worker's phones leave together at arbitrary phases of the slot, which no phone's schedule does. They then take the late
acknowledgements for dead entries, and their handshakes keep the worker behind. Most of the 110 processes logged their start 10 to 20 s after it.
A higher priority for the workers did not cure it (below).

**Against 0.3.0.** A third of all frames were late, so I suspected a regression. The scenario's first eight faults, with 100 s of load, 60 s of drain and
110 validators killed at 82.6 s, ran alternately on a second machine of that size. In each pair 0.3.0 ran first.

| | 0.3.0 | 6053d1e |
|---|---|---|
| late frames (%) | 28, 13, 14 | 37, 19, 36 |
| first block after the restart (s) | 14.2, 14.4, 13.7 | 16.8, 15.7, 18.7 |
| payments still open after 60 s, of 299,936 | 106, 194, 23 | 1,663, 61, 45,987 |
| cores that the host withheld | 2.4, 0.7, 0.4 | 1.9, 0.8, 1.9 |

Both versions have the symptom, but 6053d1e has more of it, and recovers 1 to 5 s later in every pair. It needs 6% more CPU time. Three more pairs, with
008f56f and workers at priority -10, left 8,607, 7,311 and 500 payments open with 0.3.0, and 918, 49 and 180,936 with 008f56f. Their first blocks took 30, 38 and 22 s,
against 25, 21 and 50 s.

**Both versions collapse when a worker lacks CPU time.** The short scenario ran with 30 validators and 7,500 phones on fixed cores, beside other work. Cells are
the payments left open of 38,011:

| cores | 0.3.0 | 2c01b63 |
|---|---|---|
| 1 | 37,492; 35,216; 35,174 | 35,593; 36,884; 37,540 |
| 2 | 34,116; 1,061; 11; 0 | 36,428; 17; 13,928; one run never became ready |

In the collapsed run that I read, the worker accepted no reply at all while blocks continued. So the collapse is not new. The later code needs more CPU time, and
was worse in each pair on two cores, so it probably reaches that point sooner. On an idle machine, 008f56f left 47 payments of the full-size short scenario open.

**A second cause was the disk.** In the whole scenario at 008f56f, restarted validators [waited minutes to delete a file](order-file-deletion.md), and `slow_recovery` measured 33 s.
That run also broke `false_outcome`, for 223 payments, whose outcomes, from 415 s on, all precede the time of block 28. That is the median validator's estimate, 478 s, and the progress log
shows the block saved at 406 s, before those outcomes. It broke `no_outcome` for 774, after other work had begun to share the machine.

**With that fixed,** a18b39e had the machine to itself. The processors averaged 88% busy and no longer waited for the disk, and workers were up to 7.9 s late. There was no fork,
duplicate or false outcome. It broke `missed_deadline` (20,607 of 708,060), `send_rate` (no onion in 5.9% of the slots), `slow_recovery` (17 and 41 s), `underfull_block` (31)
and `no_outcome` (56 of 991,424, while the backlog was still draining).

**Test.** None runs in CI, since the scenario needs the whole machine for 14 minutes.
