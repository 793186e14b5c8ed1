# A confirmation in 480 B that a carrier can verify

## Problem

Each byte of an answer costs 360 B per phone-hour and lies on the critical path three times. The 836 B answer of
[the first design](ledger-confirmation.md) had 672 B of Merkle path at 2^21 accounts and was sealed to the account's key, at two
X25519 operations each. A carrier could not read it, and could not have been allowed to, since it held the balance. The new answer
must have one form for owners and carriers. These are byte counts, known before any code ran.

## Which tree

Both candidates use 16 B nodes under a salt that changes with every block. Only the second was built; the first's figures are arithmetic.

| | outcome tree per block, and an account tree for queries | one account tree with split leaves |
|---|---|---|
| path | 304 B at 300,000 transactions | 336 B at 2^21 accounts |
| hashes per block at the design point | 60,000 more, since balances need the salted account tree too | 120,000 for the nodes, 4 blocks per changed leaf |
| one reply lost, and a new payment in the next packet | Two blocks' trees, so two paths, which do not fit. About 40% of lost replies cost two slots | One path covers both |
| resend after weeks | The old tree must be rebuilt from disk, and the old header sent | The owner needs no history |
| balance after paying | A second path | The same path |
| payer with many transactions | No effect | Each later one costs 34 B |

The third row decided it. With a quarter of a slot's replies lost, a tenth of that slot's payments would take two more slots, which
alone breaks the 25 s target for faults.

A 16 B salt would have fitted the header's root beside the top node. It is not enough: a proposer can prepare one collision for each
of its accounts, each under another salt, and then grind blocks until one salt matches, in 2^128 / 2^21 tries. The salt has 20 B,
which with a 3 B position and two nodes still makes one SHA-256 block; 4 B of it travel in the path. Salting only the changed nodes
fails, because a path would need one salt per ancestor. The hash is the tweakable hash of SPHINCS+ (Bernstein and others, 2019);
deriving its parameter from the leaves is this project's step, and the argument is in docs/protocol/proofs.md.

## The balance

A private half that is only hashed can be guessed: a carrier knows nearly all of it. It needs a secret, and the owner needs a way to read it.

| option | why not |
|---|---|
| Subtract confirmed payments from the last known balance | Misses incoming money, and a new wallet knows nothing. Kept as the fallback when the private half does not fit |
| Seal the private half to the account's key in every answer | About 110 B and a key exchange per answer |
| Use the account's public key as the secret | The registrar knows it, and so does the carrier of a balance code |
| A Diffie-Hellman secret per account in the state | Every validator would compute one per account |
| The encrypted balance as part of the leaf | Three more hash blocks per changed account, on every validator |
| A view key from the ledger's secret seed, sent sealed once (chosen) | |

The first seed of an empty allocation is public, which the first version overlooked: the carrier of a balance code could derive the
view keys of the first enrolment block. Signed office transactions now enter the seed. The same review, by another model, found that
a carrier could add an unsigned transaction with sequence number 0 and page through a payer's whole history.

## Wrong guess: few transactions follow a carried one

At 0.5 transactions per account and slot, four later entries seemed plenty, and paging was to be the rare fallback. Then a benchmark
had a payer with Zipf exponent 0.9 (9 validators, 1,000 phones, 30 payments a second, 60% carried). It had up to 48 codes in one
block. Its carriers paged 13 entries per two slots, and an exit built only one page per chain and slot.

| change, cumulative | payments without an outcome after 200 s | note |
|---|---|---|
| 32 pages per chain; the owner scans only when it must, in every other packet | 25 | A carrier needed up to 65 s after the block, and the payer's later codes waited for it |
| recent leaves | 0 | Carried p50 9.9 s. Every code is proven by its first answer in the tests |

The p99 of that run is still 82 s, from this one payer, whose codes the benchmark holds back to stay inside the sequence window.
Considered in place of recent leaves, and not built: a tree per block inside the sent chain, which breaks the owner's paging and
inference, and a skip list, which needs several accumulators per account. Recent leaves are the outcome tree of the first candidate,
for the few transactions that need it.

## Cost

One thread, on a machine with a load of 17 to 35 on 32 cores, so the ranges are wide. Old and new alternated three times
(`BenchmarkPeakBlock`).

| | 8338c1c | now |
|---|---|---|
| execute 30,000 payments, 60,000 accounts | 19 to 34 ms | 20 to 25 ms |
| execute 150,000 payments, 300,000 accounts | 102 to 149 ms | 138 to 222 ms |
| 375 confirmations | 5.8 to 7.8 ms | 1.0 to 1.5 ms |
| 1,875 confirmations | 24 to 32 ms | 10 to 14 ms |
| 375 first confirmations, with a sealed view key | | 5.7 to 6.4 ms |
| allocated per block of 30,000 | 4.0 MB | 3.3 MB; 7.0 MB before the buffers were reused |

The aim was to execute well under the old time, and it was missed. The salted nodes take about a tenth of the time, and the split
leaf doubles the leaf hashing. At 150,000 payments the hash kernel is a fifth of the profile; the rest is mostly cache misses in five
passes over 184 B accounts. A dense array of only the changing fields is the next step. First confirmations cost 29 to 42 ms per 1,875,
so an exit now seals at most 512 a slot.

## Rotating the view keys

A reader of the ledger knows every view key, and holds a signed transaction of nearly every account. After it had left, it could
send that transaction again and decrypt the current balance, for as long as the account kept its key. The options were compared on paper.

| option | why not |
|---|---|
| Leave the private half out of the answer to an old transaction | Free, but a logged query can be replayed too, and the private digest still confirms guesses of the balance |
| Seal every answer to the account's key | 48 B and a key exchange per answer, and the same digest |
| Rotate all keys at each roster or role change | Every leaf changes in one block, and all phones ask for sealed keys at once, against a limit of 512 per exit and slot |
| Rotate when an account first changes in a period | A test for every changed account, and redemptions and freezes leave no height to test |
| **Each block rotates the accounts whose number is its height modulo 2^18** | Chosen. No new state, and at most eight leaves a block |

The new key comes from the seed, which has absorbed the IDs of transactions that the former reader never saw. Rotation starts at height
2^18, when the oldest key has that age, so stored chains of format 2 keep their roots. The answer does not change.

One core, 60,000 accounts, medians of 21 executions, alternating three times on a machine with a load of about 60:

| block | without a rotation | with one |
|---|---|---|
| 30,000 payments | 47.4, 45.3, 43.5 ms | 43.8, 43.1, 42.8 ms |
| empty, which now rebuilds the tree | under 0.01 ms | 3.3, 3.0, 2.8 ms |

The phone pays once in 30 days: one more round trip for a balance, a second balance code, or a payment whose balance is found by
subtraction. It cannot tell a rotation from a damaged answer, so it keeps the old key while it asks; dropping it would let a wrongly
scanned reply make its own pending reply unreadable. A shorter period would cost a weekly user that round trip every time. A former
reader still has up to 30 days.

No test chain is that high, so the client's tests were also run once with one rotation at heights from 4 to 60. Two failed, both by
these delays: a balance code needed its repeat, and a history scan in 30 s sessions took 14 sessions where the test allows 12. With a
rotation every 8 blocks, the week of `TestEndToEndWeek` still passed on real processes.

## 124 bits against a proposer

The root holds 128 of the salt's 160 bits. A proposer that hashes `q` candidate blocks and keeps the `k` whose salts agree there can
test one false tree against `k` roots. The same holds for inner nodes under equal whole salts. The work below is `q` plus the expected
guesses, minimised over `q` with `k` from the Poisson distribution. It is arithmetic, and nothing was built.

| salt | of it in the root | root attack | node attack | cost |
|---|---|---|---|---|
| 20 B (now) | 16 B | 2^124.4, `k` = 14 | 2^126, `k` = 4 | |
| 20 B | 15 B | 2^128 | 2^126 | 1 B of each path |
| 24 B | 14 B | 2^128 | 2^127 | 6 B of each path; a node no longer fits one SHA-256 block, unless the salt gets its own, precomputed one |
| 32 B | 14 B | 2^128 | 2^128 | 14 B of each path, and new hash kernels that start from that precomputed block |
| 32 B, in the header | none; the root is a whole hash | 2^128 | 2^128 | The kernels, and 32 B per phone and slot: 0.012 MB an hour, where 0.595 of the 0.6 MB are used |

Bytes of the path come out of the page. At 2^21 leaves that has room for one opaque entry, and the private half is already cut off.

It was left as it is. Every row changes `AccountRoot`, so stored blocks of format 2 would need the present construction for ever, in
validators, phones and receipts, beside the new one. The gain would be two bits, not four: a forged aggregate signature takes 2^126
attempts, and that search needs no proposer's turn. This one must fit between the previous block and the proposal, because the salt
depends on that block. The design's 128 bits therefore hold for a saved block, and are missed by 3.6 against a proposer. A later format
that changes the tree anyway should take the 32 B salt.
