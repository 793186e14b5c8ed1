# The client's structure, and the time of its tests

## Problem

`client.wallet` had 206 methods in one namespace, and each could change any field. A balance, an incoming payment, a
carried code and a fork search all wrote to one `accountState`, so a reader could not tell what a change might affect.
`client` also imported the office's spreadsheet reader, for two functions.

## Imports

`ParseAccount` and `DerivePayoutID` moved to `internal/ledger/identifier`. They could not go into `ledger`, because they
need `ledger/amount` and Unicode tables, which a validator's formats do not. `test/imports` asserts the directions.
`mobile` and `internal/wallet/walletweb` still import `internal/office/payout`, because they read list files.

## Components

| Option | Result |
|---|---|
| Types that embed the wallet | Not built. Every method would still reach every field. |
| One package for each job | Only the file store (`client/internal/filestore`, 8eafa055). The others, and the record upgrades, use `Payment`, `Carried` and `Balance`, whose definitions and comments would have to leave the public package. |
| Types in one package, each with named dependencies | Chosen (f19501cc). |

The wallet keeps 30 methods: the mutex, the commit, loading and the locked entry points. The largest components are
`outageTracker` (30 methods), `paymentHistory` (21) and `queryPlanner` (19). `wiring.go` creates each component from
earlier ones only. The connection is split into four small interfaces.

Three cycles had to be cut:

- Carried codes need the incoming payments for their dates, and the reading of those needs the codes. The data
  (`incomingList`, `codeCarrier`) is now below the protocols that fill it (`accountReader`, `carriedScanner`).
- The end of an outage reset the queries. `advanceOnlineTime` now returns that event, and `queryPlanner` handles it.
- A fork set the wallet's failure from deep inside a proof. `forkDetector` holds its own error, which the wallet reads.

A few calls still go upwards, as functions or as the `committer` interface, and all are set in `wiring.go`. Components in
one package can still write each other's fields, and `answerProcessor`, which dispatches proofs, does so in a few places.

A script moved the methods and rewrote their field accesses from a table of owners, so that conditions were not typed
again. The `account` record is still one flat JSON object. The old and the new code opened each wallet in `test/fixtures`
and queued a payment: all 353 records were equal byte for byte, apart from the measured commit time. A test fills every
number, flag and time of the record, and expects it back from the components.

**Cost.** The code has 690 more lines (8,020 against 7,331), mostly declarations. An idle offline client takes 9.2 KB of
heap against 7.6 KB, which matters only to a load generator. `Open` takes 36 µs before and after. One run each.

## Test time

The guess was that the simulated network woke too often. The profile showed BLS: the harness signed each block once for
every member in constant time (27% of `client`, 45% of `client/connection`), and phones verified it (14% and 17%).

CPU seconds on three cores of a busy machine, one run each. Each column includes the steps before it.

| Package | Start | One signature, cached result | Fewer default seeds, shared keys | Heap ballast |
|---|---|---|---|---|
| `client` and its file store | 134 | 83 | 59 | 56 |
| `client/connection` | 135 | 49 | not run | 37 |
| `internal/wallet` | 100 | 74 | 60 | 49 |
| `internal/wallet/walletweb` | 30 | 25 | 25 | 19 |
| `mobile` | 12 | 12 | 11 | 10 |

- `chaintest.Network.Sign` signs once with the sum of the secrets, which gives the same bytes.
- `chaintest.CachedScheme` skips the pairing only for a signature that the harness made for the same keys and message. A
  forged one is still verified. The tests of `chain`, and the phones in those of `mobile` and `internal/wallet`, use the real scheme.
- The default suite runs half of the cases of the random models, and omits the test that queues 10,000 payments in a file
  store. The tag `long` runs all of them, as before.

Argon2id still takes about 20 s. A cheaper cost for tests would need a public switch that weakens wallets, so there is none.
