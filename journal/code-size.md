# How much code the new rules removed

**Problem.** One active wallet, stated totals and the end of support for old programs were meant to remove a net 3,000 lines of product code. They removed 1,160, so the aim was missed.

The figures sum `git show --numstat` over the commits since 406d9f0 that made those three changes and the sale screens' fixes. They count Go files without tests, `apitest` and `internal/lab`.
The console, the resumption after a blackout, the hosts' changes and the guard exit are other work, and are not counted.

| area | net lines | cause |
|---|---|---|
| Payout reader (`payout`, `sheet`, `amount`) | −1,041 | Word lists, currency names and legends went; ambiguities and statements came |
| Wallet library (`client`, `orderbook`) | −835 | Held orders, checks and history comparisons went; the takeover and the latest list came |
| Wallet program, page and `mobile` | −313 | Linked retries and corrections went |
| Validators | −74 | `origin_v3.go` and mixed-version messages went; the check for volatile storage came |
| Office and its commands | +281 | The approver's statement and the comparison with the previous payout are new |
| Ledger | +861 | Format 5's order rules are new, and those of format 4 stay for replay |
| The search below | −39 | |

The job of the wallet's guesses moved into the ledger, which can delete no earlier rule.

## The search for more

| method | finding |
|---|---|
| Functions, fields and constants that no product code reads, by call graph and by type information | Seven functions, now deleted or in the tests. The rest are public API, JSON or template fields, map keys and a few accessors for tests |
| Catalogue keys that no source names | None: the remainder are composed from a status or an error's kind |
| Equal runs of four lines or more | Little but boilerplate. Reading found three sorts and three sums of outputs, now one of each |
| Reading `client`, `orderbook`, `internal/wallet`, `mobile`, the office and the payout reader for guesses that a rule now covers | None that could go without a feature or a guard |

## What stays

| code | lines | why |
|---|---|---|
| Ledger and chain, `*_v1.go` to `*_v4.go` | 1,540 | An auditor replays every block, and must compute the certified roots of formats 1 to 4 |
| Wallet, `*_v1.go` to `*_v4.go` | 418 | They convert stored records, and keep an old retry from being paid again |
| Consensus and office, `*_v1.go` and `*_v2.go` | 175 | An old vote still binds its signer, and an old payout's name must not be paid twice |
| The encoder of transactions of formats 1 to 4, within the first row | about 50 | No product code signs one, but `readIDPreimage` rebuilds those of old pages and receipts with it. The tests of replay would need a copy |
| `payout/separator.go` | 158 | It decides between refusing `12,50` and reading it as two cells under a stated total. Without it, either clean files or that refusal would go |
| `sheet/colour.go` | 135 | A fill that singles out rows must still be named |
| `inference.go` in `orderbook` | 126 | It proves the wallet's own outcomes without pages, which saves an offline buyer a code |
| The hidden `--timeout` of the approving commands | 1 | Removing it would break scripts, and nobody would gain |

Of these, only the code for earlier formats is large enough to close the gap, and stored data of every release needs it to open whole.
