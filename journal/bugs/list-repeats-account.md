# A new list paid an account again without a warning

**Found by** a model's reading, in the round before; both cases had an expected-failure test.

**How it showed.** A changed file was paid as a new list once 50 later lists had pruned the first. A list also paid an account that had just got a single payment of another amount.

**Cause.** Of a pruned list the wallet kept only a digest of all its rows. A single payment of another amount was guessed to be a purchase.

**Fix.** The wallet keeps the accounts of its pruned lists, each once and without amounts, and a new list with one of them needs `--repeat`. The guess is deleted, also for other copies'
payments. It remains for a list under a payout, whose rows the office has approved.

**Cost.** A seized, unlocked wallet discloses whom its lists have ever paid, also after a key replacement. Keyed hashes would hide nothing, since there are only 2^21 accounts. A list with a
shop that the wallet has recently paid needs `--repeat`.

**Limits.** Lists that 0.3.0 has pruned are known by their digest alone. Single payments are not kept beyond the history, because every buyer's wallet would then hold all its shops for ever.

**Tests.** internal/wallet/repeated_accounts_test.go.
