# A paid ID was said to have moved no money

**Found by** a language-model tester on real processes.

**How it showed.** A restored wallet repeated an ID with another amount, which read Mismatched. Once that payment was pruned, the wallet said "moved no money; to pay it, use a new ID".

**Cause.** Pruning called a payment unpaid unless it knew a paid row.

**Fix.** It now needs the ledger's plain refusal of every row. The status that 0.5.0 stored counts only in a wallet that has seen no other wallet's entry.

**Test.** `TestPrunedKeyThatAnotherWalletPaidIsNotCalledUnpaid`.
