# Review of one active wallet

A language model that had not written [the design](one-active-wallet.md) reviewed its first version (commit 7dd9a990), by reasoning and with
the exhaustive models in `internal/lab/walletmodel`. No person took part. It reviewed the rules, and not their code. The design file says
which of the proposed rules were adopted.

## Findings

"Model" means that the search gives the schedule when the proposed rule is removed, and finds no violation with it.

| | schedule | proposed rule | shown by |
|---|---|---|---|
| 1 | The original pays K in format 4. A stale copy is upgraded and signs K without `Since`. The upgrade has forgotten K, so it pays twice. | Carry `Since` until the first accounted proof of format 5. | model |
| 2 | Nothing marks a list's first entry, so a wallet may read only its end. After a key replacement, the continued list repays the rest. | A key replacement drops no record, and a continued list has `Since` = 0. | model |
| 3 | W2 is unsound if its `end` covers entries that the wallet has not identified, and lost replies alone cause an accumulator mismatch. | Only an accounted prefix moves the limit, and only a foreign entry stops a wallet. | reasoning |
| 4 | A queued order is copied, and cancelled locally on one copy. The other pays it. | Only the ledger cancels or rejects. | model |
| 5 | Refusing at once by the sent count also refuses the two retained lists. | Refuse only single payments at once. | model |
| 6 | The old phone pays once more after the user's confirmation. `Since` stays below `UnknownEnd`, and 192 entries later every key is forgotten. An offline till's old height has the same effect on a sale. | After the confirmation, every key and sale counts as a new random key. | reasoning |
| 7 | Of (A,10), (A,10), only the second is paid. The user deletes the duplicate, and the remaining row pays: A has 20. Separately, one paid row answers "paid before" to two rows if only amounts are compared. | A retry sends rows only up to the file's total less what is known to be paid. Equal rows have equal offsets. | model |
| 8 | A row that a payout paid with another amount counts as paid, so its repetition reads "paid before". | Record it so that it gives a conflict. | reasoning |
| 9 | A replaced wallet's open payments stay unconfirmed for ever, and the user pays them again under new keys. | It still reads their outcomes. | reasoning |
| 10 | A wallet prunes a key, and omits `Since` when that key is entered again. | Keep every used key. | model |
| 11 | A renamed list pays again if the latest list is older than the entries read, or on a stale copy before its first proof. | Ask if no list is found. Sign a list only after a proof since the store was opened. | model; reasoning |
| 12 | A takeover does not close the numbers of an earlier restore with a greater jump, nor of an old phone that first uses more than 385 numbers. The newer wallet may then stop. | None. `Since` and W3 keep it safe, so it is a limit. | reasoning |
| 13 | A list's early parts are forgotten. A late part of the same first attempt has `After` = 0, so it begins a "whole list", and a restored wallet repays the early rows. | A part may begin a list only if its signer knows no outcome under that ID. | model |
| 14 | With rule 1, a caller's key has `Since` = 0, which is forgotten for any account with a history. | Use the accounted count, unless the order's index is below `UnknownEnd`. | reasoning |
| 15 | With rule 2, a continued list of formats 2 to 4 is always forgotten. | If the read reached its start, send only the rows that it did not pay. Otherwise refuse. | reasoning |

For a flag that meets rule 13, a bit of its own is better than `After` = 1, which would hide a refusal in entry 0.

## Arithmetic

With a proven end `E`, a wallet signs at most `E + 63`, which is open until `E + 127` or a greater number is used. So other entries can have
the numbers `E - 64` to `E + 126` while it stays open. Without `E - 1` and its own, those are 189, and 192 suffices. In general it is
limit + 2 × window - 3. The model has a window and a limit of 2: it holds with 3 remembered entries, and pays twice with 2.

The greatest number of a takeover is `end` + 4,031 + 63, and `end` + 4,095 is open. The least jump, 512, closes all numbers of an old
phone that has moved `end` by at most 512 - 127 = 385.

## Models

| model | bounds | states | with `-search.large` | states |
|---|---|---|---|---|
| original and copy | 5 numbers | 492,839 | 7 numbers | 2,801,537 |
| the same, with the upgrade | 3 numbers | 492,714 | 5 numbers | 8,712,173 |
| original and restored | 5 numbers | 157,756 | 7 numbers | 6,365,329 |
| the same, after a key replacement | 9 numbers | 23,731 | | |
| original, copy and restored | | | 6 numbers, 2 for the first two | 1,947,949 |
| original, restored and its copy | | | 6 numbers, 1 for the original | 864,751 |
| six versions of a list, one wallet | 3 attempts | 97,738 | 5 attempts | 18,778,034 |
| the same, two wallets | 2 attempts | 56,679 | 3 attempts | 5,644,569 |
| retention of a list of 3 rows | 8 entries | 67,527 | 16 entries | 1,898,495 |

None of these has a violation. Each of 30 removals of a rule gives the expected one, and `go test -v` prints its shortest schedule. The default tests took 5 s on three cores.

Two attempts failed. Three wallets with 5 numbers each did not finish in two minutes. And the first model found no double payment with 2
remembered entries, because its copies signed equal bytes only before they were copied. The worst case needs them to do so afterwards too.

## What the models do not cover

- The three models are separate. No search combines lists with sequence numbers, or edited lists with forgetting.
- Payouts, sales' heights, one ID for both a single payment and a list, hash collisions, crashes and what packets disclose.
- Liveness, except that a retained list is not refused. In particular, nothing shows that a wallet never stops wrongly.
- Two separate restores, the upper end of the window, and a memory that varies from 192 to 384 entries.
- A proof accounts for the whole chain at once, so paging, lost replies and finding 3 are outside them.
- The ledger and all wallets upgrade in one step, and format 4 is assumed to obey the new rules until then.
- The retention model states W6 and the user's truthful answers directly, so its counterexamples for findings 5 and 11 only illustrate them.
- A wallet that does not know what is paid can still exceed its own file's total as in finding 7, up to the greatest total of any version.
