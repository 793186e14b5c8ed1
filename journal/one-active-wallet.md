# One active wallet, and format 5's transaction

## Problem

In 0.4.0 any number of copies of a wallet could pay. That took order tags, order IDs, three kinds of check, list starts, history
comparisons, held orders and four flags, and the README still listed nine ways to pay twice or to stall. Two rounds of fixes had
each left another case. The wallet guessed from the history what the ledger could have decided.

## The rules

### The ledger

A transaction divides its rows into *order parts*. A part has an order ID (7 B), and is a single payment or a piece of a list.

**Row identity.** A single payment is identified by its ID alone. A row of a list is identified by the ID, its recipient and an
interval. The rows of one recipient, sorted by amount, are laid end to end from 0, so a row covers `[offset, offset + amount)`. A
recipient that occurs once has offset 0. Two rows with one ID *overlap* if either is a single payment, or if they have one recipient
and their intervals intersect. Neither the packet size nor the file's order changes that, and no set of edited files can pay a
recipient more than the greatest total that one of them has for it.

The first case that applies to a row decides, whether own money or a payout pays it:

| | case | outcome | recorded |
|---|---|---|---|
| L1 | An overlapping row is paid | paid before if it is equal, else order conflict | no |
| L2 | The transaction has `Since`, and the ledger does not remember every ID from that sent entry on, nor this whole list | forgotten | no |
| L3 | The part is cancelled | cancelled | as unpaid |
| L4 | An overlapping row was unpaid in a sent entry whose index is at least the part's `After` | cancelled, or rejected before | as unpaid |
| L5 | Otherwise it executes | confirmed, or the reason | as paid or unpaid |

`After` is 0 in a first attempt. In a retry it is 1 + the index of the last sent entry with an outcome of the previous attempt, so a
row pays only if its signer has seen every refusal of it. L4 records too: whoever is shown Rejected may pay cash, even if the
rejection only repeats an earlier one.

**Memory.** The ledger keeps the records of an account's latest 192 to 384 sent entries, and those of its latest two lists. A key
replacement and the upgrade to format 5 count as forgetting, since IDs are keyed by the account's secret, although a
replacement drops no record. The ledger remembers a
*whole list* while it has the record that began it: a part of a first attempt that is no continuation, when the ID had no record.

**Admission.** Format 5 admits only its own four first bytes. An earlier transaction that has not executed below the first block of
format 5 is therefore void, and any proof from such a block that lacks it shows that.

### The wallet

- **W1. IDs.** An order's ID is a keyed hash of its key, or comes from the sale. It is stored with the order, and a wallet keeps a
  digest of every key that it has used. Only the ledger makes a row Cancelled or Rejected, also one that was never signed.
- **W2. Limit.** A prefix of the sent chain is *accounted* if each entry is the wallet's own or tolerated. A wallet signs only numbers
  below the `end` of that prefix + 64. At most 191 other entries can then execute between the prefix and that transaction, so the
  ledger remembers all that the signer did not know.
- **W3. Stop.** An active wallet that sees a sent entry which it did not sign stops for good, and says that it is replaced. It signs no
  further transaction, and still reads the outcomes of those that it has signed. It dismisses each row without an open transaction.
- **W4. Takeover.** A restored wallet reads one statement, and numbers its transactions from `end` + a random 512 to 4,031. The first
  of them to execute closes the numbers that the old phone can have signed, and makes this wallet active. That can be a purchase, so
  the wallet can sign a code at once. It tolerates the entries before that one, and stops if another wallet closes its numbers first.
  If nothing else leaves, it sends a cancel. That waits like a payment after an outage, because a transaction at a new device's
  first connection would identify it. Of two wallets that are restored together, either may be the one that stops.
- **W5. Since.** `UnknownEnd` is the index after the last entry that the wallet did not sign. Each order stores the index from which
  another wallet may have paid it. That is the accounted count at its entry for a new random key, for a sale that is newer than the last
  unknown entry, and for any key once the user has confirmed that no old ID will be reused. Otherwise it is 0. A transaction carries
  that as `Since`, unless it is at least `UnknownEnd` and the wallet is active and has accounted for a proof of format 5. Until that proof
  it carries at least its accounted count. So the ledger,
  which knows what it has forgotten, decides. The wallet refuses a single payment at once when it knows that outcome.
- **W6. Latest list.** A list under a new name that pays an account of the latest list is refused until the user says that it is a new
  list, or that it continues that one. A wallet with unknown entries first takes over, and reads back until it has that list or has
  passed 192 entries without one; it then asks in any case. A continued list takes the ID that was read, a name that spells it, and `Since` = 0, so the ledger
  decides about the rows that were not read. A list of an earlier format has no records, so it can be continued only if it was read to
  its start. A list without that answer is signed only after an accounted proof since the store was
  opened, so a stale copy stops first.
- **W7. Partial lists.** A wallet that knows any outcome of a list marks its further parts as continuations, so the ledger does not
  take them for the whole list. It sends no rows that would raise what it knows the list to have paid a
  recipient above the new file's total for that recipient.

## Options

| question | option | why not |
|---|---|---|
| A recipient twice | One ledger row with the sum | Each output must have its own outcome, and the benchmark's record lists every row |
| | An occurrence index, by sorted amount | With (A,10) paid and (A,20) rejected, the correction (A,5), (A,10) makes 10 the second occurrence and pays it again |
| | An index among equal rows, and the file's total as a cap | As safe as intervals, with two numbers in place of one |
| Attempts | A counter | A restored wallet does not know it, and needs one round trip for each earlier attempt |
| | The signer's known count in every transaction | It shows whether a payment was signed offline |
| Takeover | A separate cancel that must be proven first, as in the study | An offline wallet needs two carried codes before it can buy |
| | A transaction without a sequence number | It can be replayed, unless the ledger keeps every nonce for ever |
| | Purchases at ordinary numbers until a later takeover | The takeover voids the wallet's own codes, and a wallet that never connects never arms W3 |
| | A jump without `Since` | A code signed 4,000 ahead stays open while the old phone pays the same ID and the ledger forgets it |
| Forgotten IDs | A field in the account's leaf | A statement at 2 million accounts has no room, and a queued order can outlast the check |
| Latest list | The ledger refuses rows that the latest list paid | It knows no list of formats 2 and 3, and a part of the list would be paid before the question |
| | A pointer to it in the leaf | 40 B in every statement, for a read that is rare |

## Cost in the ledger

`BenchmarkPeakBlock/60000` has 30,000 single payments. These are the fastest of twenty executions in each of three alternating runs, on one
core of a busy machine.

| | 0.4.0 | format 5 |
|---|---|---|
| `ExecuteChunks` | 73, 73, 74 ms | 47, 43, 48 ms |
| Signed body | 2.50 MB | 2.41 MB |
| Snapshot | 13.5 MB | 14.1 MB |

An order has one entry and one hash, where it had two records and eight hashes. The snapshot grows by each account's horizon entry.

The first version compared each row with every recorded row of its ID and recipient. A payer who fills the log with one recipient then
cost 40 ms for each transaction (`BenchmarkWorstOrder`), so 100 phones could have stalled the rounds. A cap on the compared rows would
have refused honest lists too. Now a row that overlaps another of its own transaction is refused, which no wallet signs. The remaining rows
are disjoint, so one binary search for each record finds its matches, and the same case takes 4.4 ms.

## The smaller request and the confirmation

Nothing above depends on the size of a packet or on the form of a proof. The wallet packs rows until `ComputeSize` reaches the
request's size, and settles transactions of earlier releases with queries, so a part of 399 B never has to fit a request again. It needs
three things from a confirmation: the transaction's entry with its outcomes, that entry's index (for `After`), and the account's
sent count and accumulator (for W3). During a takeover it also needs the accumulator before its first entry. A leaf in a tree of one
block's outcomes can hold all four.

## Found on the finished code

The random test of the wallet, a separate fault check and a second reading found four gaps that the models lack.

| gap | rule |
|---|---|
| A payout's "already paid" for a recipient's second row left no refusal, so a copy could pay that row from own money | The ledger records the row as rejected, beside what the payout paid |
| `After` was one value for the order. It also overrode the refusals of rows that a corrected file had dropped, or that this wallet had never shown | `After` belongs to the row, and only a row that the previous attempt shows as refused gets one |
| The user's confirmation raised `Since` of a continued list, and its forgotten rows were paid again | An ID that another wallet is known to have used is never new |
| Each transaction reads its account's log, so 4,000 single payments under the ID of a long list took 9.3 s on a busy machine | A block holds at most 128 transactions with orders of one account, which W2 never exceeds |

That cap alone let 30 such accounts fill a slot. It now also falls with the size of the log, to 5 transactions at 420 kB, while a list of 10,000
rows keeps about 30. A thousand prepared accounts can still slow a block, which is a known issue. An index of each log would end it.
