# Running a payout

## Problem

A run can die at any point and be repeated from another machine with the rows in another order. Everyone must be paid
once, and the office must not rely on one validator's word that they were.

## Where progress lives

| option | verdict |
|---|---|
| A local progress file | Lost with the machine, and blind to field workers. Not built. |
| Ask a validator which rows are paid, and send the rest | No double payment, but a lying validator makes the office skip people and report success. |
| Read certified blocks | Proven, but only auditors may read blocks. |
| **Send every row, and read outcomes from the payer's own history** | Chosen. "Already paid" is then a proven outcome like any other. |

The validator's answer is still used, as a hint: it puts unpaid rows first and gives the remainder to compare with the
balance. The balance is read before the rows, since in the other order a dead run's last transactions would lower the
balance after their rows were counted as unpaid. The price is that a repeated run puts all rows on the chain again.
Three 60,000-row payouts, approvals included, made about 1.8 MB of chain: 5 B each time that a row is approved or sent.

A dead run's pending transactions compete with the new run's for sequence numbers. The new run does not wait for them.
If the proven history shows another id at its sequence number, it queues those rows again. In one end-to-end run, killed
with 20,000 rows proven and 20,000 pending, the second run paid 31,051 rows and found 28,949 paid.

## A bug that the passing test hid

The first version sent 4,096 rows per transaction, the ledger's limit. The account history keeps a run-length summary of
outcomes, and only its hash beyond 320 bytes. With outcomes scattered through a transaction, as when two runs in
different orders interleave, the run stopped with "outcome summary is a hash". No money was at risk, but no row of that
transaction could be proven.

The end-to-end test passed because it killed the process just after a block, before the next rows were submitted. The
bug was found by reading the ledger's error messages. A unit test with alternating outcomes reproduced it; transactions
now hold at most 320 rows, and the end-to-end test waits until a validator holds pending transactions before it kills.
The undisturbed run took 18.5 s before the change and 19.0 s after, one run each.

## Measured

Default parameters, no phones, on a shared 32-core EPYC VM. A run covers putting the approval on the ledger, paying and
verifying. These runs began just after a block, which is the longest wait for the next.

| rows | network | load average | `payout run` |
|---|---|---|---|
| 60,000 | 12 validators, loopback | 28 | 19.0 s |
| 60,000 | 240 validators, emulated home links | 24 to 29 | 20.4, 19.4, 19.0 s |
| 1,000,000 | 6 validators, emulated home links | 42 to 53 | 154 s |

That is one block for the approval and one for the payments. Both could share a block and save 10 s, but the run could
then not refuse a wrong file or a short balance before paying. The million rows are paced at 100,000 a block, so that
one validator's hand-off stays under 1 MiB. (The pace is [now set in bytes](console-speed.md).) Not measured: a payout during the phones' peak load.

Each approver needs about 0.2 s for 60,000 rows and 3.4 s for a million. Enrolling 60,000 request codes took 49 s at a
load average of 104.

## Approvals

Approvers sign the rows sorted by account, each from their own copy of the file, so neither signs a digest that someone
else computed. A test found that a proposal file could carry a field that its kind does not encode, such as a payout
name on an issue: it was shown to the second approver and covered by no signature. Decoding now compares the fields with
what survives encoding. Payout names ignore case and spacing, because `Week 2` and `week-2` as two payouts would pay twice.

## Mistakes on a running network

The guides' commands were run with ordinary mistakes against six local validators with 10 s blocks and 60,000 accounts. No
run paid a row twice or lost one. Times are single runs, and include the block of the approval.

| mistake | before | cause and change | after |
|---|---|---|---|
| Two machines run two payouts with one payer | 79 and 89 s | Both sign the same sequence numbers, and the greater salt wins each, so each run lost half of its transactions in every block. One salt for a round gives all to one run | 18 and 28 s |
| Two machines run one payout | 90 and 99 s, at 25,000 rows a block; every row was on the chain twice | The same. The loser now also reads the payout again before it resends | 18 s both, in one block |
| The payer's role is revoked in mid-run | Waited for the whole timeout, then blamed the API address | A 401 counted as an outage. It is final if no validator serves the call | Ends at the next poll |
| A correction executes in mid-run | "rejected", with 10,000 lines, although it took effect; `run` then refused the corrected file for good | Rows that were paid at the old amount counted as a wrong file | `submit` says that it took effect; `run` pays the others |
| A correction is approved as `2027-w2`, for `2027-w02` | A second payout, shown like any other | See below | Refused |
| An unset variable as the name | Approved, and could not be run | | Refused |
| A list of one row is paid twice from a wallet | Paid twice | Only lists of two or more rows were compared | Refused while the first is in the history |

Equal rows cannot tell a misspelt name from next week's payout, and a stronger normalisation would change the IDs of stored
payouts. The ledger has only the hashes of names, so the approver's command hashes the spellings of the typed name, at most 262,144,
and compares them with the proven list of IDs. That command takes 0.5 s for a name of nine parts. It needs the API, and a wrong
digit is still a new payout.

A payout file and two request files were also rewritten in 115 ways that people save files. No amount or account was misread. In a
request file, a title was taken for the header, and a household above the first code got no "no request code"; both are fixed.

## Format 5 has no salt

A run now hedges its signatures. Of two transactions with one sequence number the ledger takes the greater, which the payout's ID and the rows decide.
Two runs of one payer on 12,800 rows took these blocks, twice each on the test network, and paid each row once:

| lists | with the salt | now |
|---|---|---|
| equal | 1 | 1 |
| two halves | 2 | 2 |
| equal rows in different orders | 1 | 3 |

Sorting the rows would end the last difference, but pay a large file out of its order. That case needs two machines with differently sorted copies, so it was left.
