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
