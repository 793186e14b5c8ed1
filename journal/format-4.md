# Format 4

Release 0.3.0 wrote format 3, so every change to the ledger's rules since then is collected here. Until format 4 is released, it can be extended without another upgrade.
After that, `generate.sh` must record its fixtures.

## Upgrade

One restart moves a network from format 1, 2 or 3. The roster gains `Format3Height`, and `upgradeFormat` gives each skipped format an empty range. The old function would have
overwritten `Format2Height` when leaving format 3, and so have called all earlier blocks format 1. No state is converted: each new field is zero, and left out of its digest, until a
block of format 4 sets it. test/upgrade runs from all three releases, and through all of them in turn.

## What it holds

| change | reason |
|---|---|
| Proposals and freezes can sign a known height: first byte + 64 | [Delayed instructions](bugs/delayed-instructions.md), [equal issues](bugs/expired-proposal.md) |
| The slot peaks in the counters; a block's slot precedes the expiry of its proposals | [Expiry](bugs/expired-proposal.md) |
| A payout's revision height; the digest of an incomplete approval is no base | [Delayed instructions](bugs/delayed-instructions.md) |
| No office transaction in the block that adopts the stake's roles; no row from a revoked payer | The same |
| A correction with a new source refunds the earlier one, and its record says so | A worker who had funded a payout by mistake lost that money to the office |
| A base that binds the source, which a new source needs; the source of paid rows; no refund to a revoked payer (outcome 31) | [Corrections](bugs/office-corrections.md) |
| One equal row repeats a payout. First byte 59 names several; a payout stores its names, the heights of corrected rows, and its paid rows once its pages are deleted | [Shared rows](bugs/shared-rows.md) |
| The order of payouts that are not funded, and the inferred names of those from before format 4 | [Old payouts](bugs/old-payout-order.md) |
| A later row at another amount is covered if a named payout pays its account | [Week before last](bugs/week-before-last.md) |
| The salt of a payout's latest approval, which an offline correction signs in first byte 59; the heights of restored roles (outcome 32) | [Delayed instructions](bugs/delayed-instructions.md) |
| Outcome 28 | [Already paid](bugs/already-paid-amount.md) |
| Outcome 33 | [Equal issues](bugs/expired-proposal.md) |
| A mix key announcement also signs the mix key of its roster entry | A replayed one restored a replaced key |
| Durations of at most two years | [Parameters](bugs/parameter-limits.md) |
| Order IDs, with first bytes 12 and 13, section `0xa2` and outcome 44; a known count in every part of a list, with first bytes 14 and 15; row and tag records | [Copies paid twice](bugs/copies-pay-twice.md) |
| The repeat of a rejected payout row says if the payout is closed or has paid the recipient | [Mismatched rows](bugs/mismatched-row.md) |
| A received entry has the order ID of its part | Nothing else ties a direct payment to its sale. It costs 7 B of ID and up to 3 B of sender in a page |
| `alternative_mixes` | Release 0.3.0 cannot decode it. It needs no rule, since validators now build only blocks of format 4 |

## Decisions

**Expiry.** A block is executed while its lanes arrive, before its slot is proposed.

| option | result |
|---|---|
| The slot as an input of execution | It would have to be fixed with the plan, before the hand-offs, and could then be untimely |
| The parent's slot | Leaves the first block after a halt |
| The highest slot ever | One forward jump of a majority's clocks voids every proposal until real time catches up |
| **The highest slot from the known height on, and a validity rule for the block's own slot** | Chosen. The state keeps one pair per step back that time has not yet made up. A language-model tester set three clocks 15 days ahead for 6 s, which voided every open proposal, and later offline ones without `--known-block` |
| The same, but a jump of over 360 slots is remembered only at 2 slots a block | Landed for that tester's case, and withdrawn: it revived a proposal that had expired in a long halt |

A long halt that is soon followed by a step back gives the same blocks as that tester's case, so no rule gets both right. A rejection costs two signatures, and an execution moves money.

A block that was built before the expiry can still be committed after it, if a halt falls between the two. Its certified time precedes the expiry, and no rule can withdraw a locked block.

**Offline signers** know no height.

| option | result |
|---|---|
| Their clock, with the next block's slot as the bound of a commit | Fixes the halt, but neither a fast clock nor network time that is behind |
| A margin of a day | Another guess |
| **Height 0, or `--known-block`** | Chosen. Any earlier equal issue rejects theirs, and the message names the flag |

Height 0 would also reject every offline correction, and every offline weekly payout once an earlier week was corrected. So a correction then signs the salt of the approval that it replaces, and `--repeats`
counts as knowledge of the named payout's first approval. With a known height, the salt still counts, and a name [only up to that height](bugs/offline-known-block.md). A redemption keeps its repeat slot for the six-day rule, where a wrong clock can only reject too much or skip that extra check.

**A superseded freeze is signed again** by the waiting command. Otherwise a validator could prevent a freeze by showing a block from before the last unfreeze.
At first any unfreeze superseded any freeze, and a tester's registrar kept an approver on a slow link from freezing. An unfreeze now supersedes only what it could have lifted.

**Open issues of format 3** have no known height. At first they were rejected after any equal one, which voided an approved weekly issue in a tester's upgrade. They now keep
format 3's verdict on format 3's records, for which the state stores the slot of the upgrade.

## Not built

| change | design | closes |
|---|---|---|
| The sent count at the last key replacement | One varint in the private half of the account, which must still fit its 80 B | A restored wallet guessing which entries carry its own tags |
| Retired keys of format 1 in the state | The restart block cannot derive them from its parent, so they would need a transaction. Nothing could show that all were submitted: those records have no kind, and a lost block's contents are gone | Enrolment needing old blocks |

No format can repair two gaps of the older ones, because the evidence was never certified. A proposer's false slot at the end of a report's period gives the same blocks as an honest
chain that ran a slot late. The certificate of a format 1 transition is also one that a minority of the grown roster could give a later, unsaved block.
