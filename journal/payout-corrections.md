# Correcting a payout, and forgetting its name

## Problem

Approvals under one name added up. On the released build a removed payer paid a removed row, an unpaid 90.00 could not
become 9.00, and a field worker who left out `--payout` paid everyone again while the reports showed one payment.
`TestEndToEndOfficeMistakes` reproduces each with the commands, and all its cases fail on that build.

## Replacing an approval

An approval of 600,000 rows is 147 transactions in several blocks, and approvers may sign offline, days apart. The options were
compared on paper; only the last was built.

| option | why not |
|---|---|
| Each transaction replaces its range of accounts | Not atomic: between blocks, half of a list is the old one |
| A "clear" transaction, then the additive approval | Transactions of one kind execute in ID order, and an interrupted submission leaves an empty payout |
| A revision number or a signed time; the highest wins | A wrong clock blocks all later corrections. Nothing shows that the approvers knew what they replaced |
| **Rows collect in a draft; the last transaction swaps it in, if the signed base digest is the current approval** | Chosen. The first approver of a correction needs the API or the earlier proposal file |

The base digest does two jobs. The second approver sees a difference that the ledger will enforce, without being online. And an
older proposal that surfaces after its correction cannot undo it.

Two wrong turns, both found on paper:

- Dropping the other drafts when one completes. If the winner has the same rows, the loser's remaining transactions are all
  confirmed and never complete, so the command would print "Executed" of nothing. A draft now ends only with its last
  transaction, a rejection or the closure.
- Making a reversed row payable under the next approval. Any later correction of the same file would then pay the wrong 90.00 again.
  It stays reversed until its amount changes.

Every transaction signs its index, the count and the digest of all rows. In format 1 a transaction could be cut from the file
together with its signatures, and the rest still verified. Such files stay valid until they expire; a cut can only remove rows.

## The forgotten name

Format 3 keeps this rule only for payouts that were open at the upgrade: see [payout-funding.md](payout-funding.md).

| option | why not |
|---|---|
| The wallet warns of a list that it has sent before | A second worker's wallet has not seen it. The wallet does this as well |
| The ledger books a matching payment to the payout | With two open weeks of equal amounts it must guess, and may pay next week's row early |
| Reject every payment from a payer to a recipient of the payout | Blocks a refund or a second list for as long as the payout is open |
| **Reject a payer's row whose recipient and amount equal an approved row** | Chosen. One map lookup per row; its cost was not measured alone |

### After the closure

The first version of the rule ended when the payout was closed, because the rows were deleted. With the real commands, one worker
paid under the name, the office closed the payout, and a second worker's `pay-list` without the name was "Confirmed". The wallet's
check for an earlier list cannot help: that wallet had never seen the list. Reading the rule showed a second hole, a payer whom a
correction had removed. The options were compared on paper.

| option | memory | why not |
|---|---|---|
| `pay-list` requires `--payout` or an explicit opposite | none | Breaks a documented command for everybody, and the opposite flag becomes a habit |
| A payer never pays a list without a name | none | The ledger sees transactions, and a list of 1 or 87 rows ends in a single payment |
| Keep the rows for 90 days | not bounded | The double payment returns on day 91 |
| The last four amounts of each account | 32 B per account | A new structure, hash and proof; with varying amounts it forgets after four weeks |
| **Keep the rows within a limit, and then apply the second option** | at most 38 MB | Chosen |

Closing now changes no page, so it hashes none. The limit of 65,536 pages holds 69 payouts of 60,000 consecutive accounts, or 6 of
600,000. The limit of 256 payouts bounds the lookups for one row of a payer; other senders still cost one lookup. The second option
also covers payouts that format 1 closed, whose rows are gone.

The price: a payer cannot send a recipient exactly an earlier payout's amount, except under a new payout or in two parts, and a
long-serving payer's account pays no lists of its own. What remains: a single payment after the rows are deleted, which
`export payout` lists as `paid outside`; an outdated file's row whose amount a correction has changed; and a list that is paid without
a name before its approval, or by an account that was never a payer. The ledger cannot tell those from ordinary payments.

## A repeated run

The run used to submit paid rows again, because only the ledger's rejection was proven. The payout now has a proof of its own, so
a repeat submits nothing. At 600,000 rows it takes 2.7 s, where the first run takes 58 s.
