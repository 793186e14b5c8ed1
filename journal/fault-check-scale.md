# A fault check of cohorts, the outcome tree and the shorter formats

A language model that wrote none of the code made this check, in half an hour, between e3b56413 and c7f8473d. It recorded what phones sent and
showed while validators failed, and compared that with the ledger. Other tests used the machine throughout, at a load average of up to 200
on 32 cores, so the runs say nothing about latency.

## Promises

| promise | source | what was compared |
|---|---|---|
| One block for each height, with a quorum | Promise 1 | Every disk, or every validator's export |
| A transaction and an order ID are paid once | Promise 2, invariant 8 | The paid rows, also across copies, restores and resends |
| Every shown outcome is true | Invariant 9 | Rows, receipts and carried codes against the ledger |
| Every shown balance is true | Invariant 9 | Its amount against the ledger's at its height |
| Arrivals are true, dated and complete | client.md | Index, sender, amount, height and time; no gap up to `IncomingHeight` |
| One rate for all phones | Promise 3, invariant 1 | Captures: payers against others, and sellers against others |
| Blocks stop without a quorum, and resume in 15 s | Promise 4 | Commit times, and the 60 s of `unconfirmed` |
| Nothing stalls | Promise 4 | Open payments, codes and queries after a drain, and while an account stays busy |

## Method

- **Benchmark runs** used both of the benchmark's checkers. All had balance checks, and lists or sellers.
- **Wallet runs** used the driver and checker of [the previous check](fault-check-format-5.md#method), with new rules for balances and arrivals.
  They had 11 validators, 36 accounts with wallets among 4,037, 13 sellers that kept asking, and slots of 2 or 3 s. Roster changes set the cohort count at random, under load.
- **Simulated wallets** used the `client` tests' network of 5,000 accounts, with up to 35% of the answers lost. In 60 seeds a seller also paid and restarted.
  In 36 more it paid lists and codes, and closed for up to 220 blocks with outcomes unread. All ended with the ledger's balance, and the 36 with its arrivals.

The driver, the checker and the scenarios are not in the repository.

## Benchmark runs

No run had a fork, a duplicate, a false outcome or a payment without an outcome, and none broke a rule about rate or time. Three broke `wrong_balance` through find 2, and pass with its fix.

| commit | cohorts | accounts | faults | payments |
|---|---|---|---|---|
| e3b56413 | 16 | 6,200 | Each layer and the proposer killed, paused or cut off; phone crashes | 15,053 |
| e3b56413 | 4 | 300,700 | Kills, a wiped disk, an old disk, all killed | 16,796 |
| e3b56413 | 4 | 3,900 | A halt of 72 s, phone crashes, lossy exits; carried payments | 8,223 |
| 0e7a29e3 | 16 | 3,300 | None; 300 sellers | 6,062 |
| 0e7a29e3 | 16 | 3,300 | One exit dead and another paused; 300 sellers | 6,062 |
| 0e7a29e3 | 4 | 700,500 | Kills, a wiped disk, an old disk, all killed | 24,022 |
| bdf6b4e5 | 1, 16, 4, 64, 1 | 3,900 | Four changes of the count, and a dead middle | 7,013 |
| bdf6b4e5 | 64 | 3,900 | Delay, slow disks, stalls, a halt; rotating keys, wrong clocks | 10,914 |
| bdf6b4e5 | `poisson` | 3,500 | A dead exit, and a halt | 2,055 |
| bdf6b4e5 | 4 | 300,300 | Slots of 3 s; a wiped disk, an old disk, six kills, all killed twice | 20,770 |
| b64337a5 | 16, 4 | as above | The first, third, fourth, fifth and tenth run again | 56,170 |
| c7f8473d | 16 | 5,900 | An exit and the proposer killed, a wiped entry, a paused middle, phone crashes | 4,167 |

Only the runs with slots of 3 s made a validator install a snapshot, which had 37 MB and so five steps. Across the four changes of the cohort count,
none of 14,400 phone slots lacked its packet. With the dead exits, the sellers' datagrams and bytes differed from the other phones' by at most 1.7 standard errors, on each link and in each direction.

## Wallet runs

| commit | changes of the cohort count | rows paid or refused | balances | arrivals | copies, restores and new keys |
|---|---|---|---|---|---|
| e3b56413 | 4 | 7,446 | 764 | 1,132 | 13 |
| 0e7a29e3 | 7 | 5,532 | 1,540 | 2,044 | 32 |
| bdf6b4e5 | 8 | 5,839 | 1,178 | 1,609 | 16 |
| b64337a5 | 11 | 6,002 | 1,408 | 1,735 | 19 |

The faults were kills, pauses, one-way links, loss, wiped and old disks, halts, a power cut, two restarts after lost disks, and killed or disconnected wallet hosts.
No run had a fork, a second payment, a false outcome or a false arrival. The first run's drain of 23 slots ended with backlogs on 13 phones; the others drained within 31 slots.
The checker's other reports were accounts whose file copies had all stopped, which is a known limit, wallets that had sent nothing since they were replaced, and key replacements that the driver left unfinished or raced.

## Finds

| | find | kind | state |
|---|---|---|---|
| 1 | Arrivals advanced a balance past another wallet's payments | Bug: wrong result | Fixed in b64337a5 |
| 2 | `bench invariants` debited a payout from its field worker | Bug in the checker | Fixed in 60fb56a6 |
| 3 | A wallet that kept paying never completed a query | Bug: stall | Fixed in b64337a5 |
| 4 | In very large blocks, such a wallet completes it with its old balance | Bug: stale result | [Fixed](bugs/stale-balance.md) |
| 5 | A seller who pays and checks its balance sees some arrivals 11 slots late | Slow | Open, under the README's wait of 20 s or more |

**1** came from reading `creditArrivals`. The wallet runs then showed it: 161 balances of accounts with a second wallet were above the ledger's at their height, such as 43.59 for 16.72.
So were 8 of sole wallets, each by an own payment whose outcome was still unread. After the fix, none of 1,408 was.

**3** came from the run without any fault, in which sellers had not seen 27 of 406 payments at the end, one after 17 slots. Both checkers passed that run, since no rule reads `seller_wait`.
The random seeds missed it too, because their load stopped before the last check. A statement takes two parts, an own confirmation came between them, and the wallet dropped the statement as outdated.
With a payment in every one, two or three slots, `RequestBalance` did not end in 90 slots. It now ends within 8. Nine other tasks of a busy account, such as a lost outcome, a carried code or a restore, ended within 10 slots before and after.

**4** remains of 3. The outdated statement ends the request, and its balance is not adopted. A confirmation's sealed balance makes up for that, except in blocks of over about 20,000 payments.
With sealed balances ignored in the wallet, which imitates such blocks, six completed requests left 999,940 at height 2, while the ledger had 1,049,940 at height 65. A payment in every fourth slot gave the right amount.
`TestBalanceQueryOfABusyWalletInLargeBlocksGetsTheNewBalance` showed it with the wallet unchanged, in simulated blocks with 23,500 further payments, whose signatures are not checked.
A test exit cannot imitate these by removing the sealed balance, since the item's digest covers it. Without the further payments, the same test gets the right balance.
That control exposed a first version of the test, which was stale with small blocks too: its only earlier statement was of height 0, after which the wallet opens no sealed balance.
The wallet could adopt any statement above its balance's height, less the own payments that it has proven after that statement.

**5**: after the fix, the same run left 6 of 405 payments unseen, for up to 11 slots. Simulated sellers with 0.37 own payments a slot saw every arrival,
within 5 slots without balance checks, and within 11 with one a minute. So this looks slow and not stalled.

## Not covered

- Byzantine validators, faulty guards that answer falsely, and the timing of packets within a slot.
- The rate while entries are down. The checker skips those slots, which left it only 1 to 4 slots in four of the first ten runs.
- Snapshots above 64 MiB as a source of catching up, and a power loss that drops unsynced writes. Only processes were killed.
- Blocks of over 20,000 payments, with real validators. The simulated network imitates the size of their answers.
- The office's debits and freezes among a seller's arrivals, an upgrade from 0.4.0, and more than 15 validators.
- The benchmark compares no balance that a phone shows, so that was checked only with up to 5,000 accounts.
