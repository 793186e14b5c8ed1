# Proving the office's results, and reports without a replay

## Problem

Freeze, submit, enrol and `payout report` printed one validator's word. Their only proof was a block's results, which disclose every
other transaction. Every report executed the chain from genesis.

## Proofs

| option, on paper | why not |
|---|---|
| Ask several validators | A third of the stake is 80 of 240 validators, and few expose the API |
| The account's Merkle path | The leaf holds the balance, and a registrar must not learn amounts. A hash of it can be guessed for a new account |
| A tree over each block's results | Hashing in every block, and the proof needs that block's roster and body |
| **Split the system root into parts that open alone** | Chosen. An idle block hashes the role list and a few digests |

The lists are two-level hashes with pages of 256, not binary trees: the office asks for thousands of keys at once, and a page is one
copy-on-write allocation. A proof holds all page digests, 256 KB at the account limit. The account keys are held twice, 32 B an account.
A payout is sent whole, so its rows are from one height; for 600,000 rows `payout report` takes 3.3 s.

What is not proven is an omission: that a transaction has not executed, or that a key has no account. Neither is printed as a result.

The state of format 1 kept no retired keys, and a validator that starts from a snapshot cannot recover them, so the conversion
cannot add them without a fork. The API reads those replacements from the blocks instead, and proves each by its office record.

## Reports

| option | why not |
|---|---|
| Periodic checkpoints, and a replay from the nearest | An account's whole history still replays everything |
| Store the results and scan every block | Still linear in the chain, which grows by about 1 GB a day at the design point |
| A local index of rows | A forged or damaged index would change a report unnoticed |
| **The last state, the results, and the links that phones' history already uses** | Chosen. Everything read is checked against a certificate |

4,320 blocks with 864,000 payments among 60,000 accounts (67 MB), two threads, CPU time of three runs on a shared machine:

| report | time |
|---|---|
| `supply` without the cache, which is a replay | 13.7 to 14.0 s |
| `supply` | 0.06 to 0.07 s |
| one account | 0.08 to 0.10 s |
| all balances, now / after block 1 | 0.07 to 0.09 s / 0.75 to 0.81 s |

The cost: another account's rejected payment no longer appears in the recipient's history, since no link leads to it. Balances at an
old date undo every later block.

The slowest new commands at 600,000 rows were `export payout` and the payer's `export account`, at 7 to 8 s. I expected block decoding.
A profile showed 28% in `strings.ContainsAny`, whose set of formula characters is not ASCII, and 14% in certificates of blocks that
lie close together. With a byte test first, and parent hashes across gaps under 128 KB, a 200,000-row account report fell from
0.82-1.14 s to 0.54-0.70 s of CPU, and a payout report from 0.92-1.14 s to 0.59-0.79 s (three alternating runs of three). The two
changes were not timed apart.
