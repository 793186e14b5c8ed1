# "Check if this code is paid" paid it

**Found by** language-model testers, in Chromium and with the commands (page 2 and 4, wallet 7, money 11 and 15; known-money 9 and 15 by reading).

**Symptom.** The button paid another shop. A scan in a sale of 12.50 took 125.00 for a closed one. New money read "Already paid", and its sale
could not accept it. `collect` exited 0 for an unpaid sale with `--further-buyer` or `--wait 0`. One request took two amounts from one buyer.

**Cause.** Every code that did not fit fell through to `Carry`, and the result was described afterwards.

**Fix.** A code moves money only for the sale that the seller named.

- `CheckCode` reads and sends nothing. A scan in a sale shows any other code with it, and a button that takes the code names its amount.
- `Scan` refuses a code for a closed, unknown or paid sale of this account. An equal order is no exception, because an older wallet or a new key can give it another tag.
- A sale refuses a second amount while the buyer's first code is open.
- A code without a sale reads "Money moved", and its payment is an arrival.
- `collect` exits 0 only for a paid sale. A rescan's address names the payment that it calls old.

**Cost.** One more tap for the code of another open sale. A seller's second phone no longer carries the first phone's sales. A seller cannot learn whether
another shop's code is paid: an exit answers only a submission, which executes.

**Tests.** internal/wallet/sales_history_test.go, walletweb/other_code_test.go, `TestCollectSucceedsOnlyForAPaidSale`,
`TestEndToEndSalePageMovesMoneyOnlyWhenAsked`.
