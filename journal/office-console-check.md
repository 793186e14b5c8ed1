# What a check of the console found

## Problem

[The console](office-console.md) had only the tests that were written with it. Its code was read beside the guide, with one question: where can a
status be false, or money move twice or not at all? Then a script used `localnet` in every role, and sent each post 4 to 12 times at once.

## Faults

Each has a test in `internal/office/console`.

| fault | cause | rule now |
|---|---|---|
| After a restore, a row that was paid since showed as "Removed", which permits cash. | The start read only payouts with payable rows. | A restore reads every open payout. |
| A payout was not read again if its latest job had failed, as each stopped job has after a restore. | A later job would have hidden the button that retries. | A refresh is a kind of job that pages skip. |
| After a restore, a file that the bank had received showed as "Not downloaded". | The absence of a record was shown as a fact. | It says "Ask the bank". |
| After a restore, an executed request was in the inboxes again. | New signatures make new transactions. | A restore withdraws unsigned requests. |
| A workbook's bank account `00111` was read as `111`, and `+254…` would reach the bank as `'+254…`. | It was read like a reference, and escaped like any text. | It must be text, of a fixed alphabet. |
| A changed bank account got no warning if a waiting settlement had it too. That one could then be withdrawn. | The comparison was with any earlier row. | It is with the last redeemed row. |
| If an approver was revoked midway through a settlement, its redeemed rows never reached the bank. | One error stood for all rows. | Each row has its outcome. |
| Eight progress pages could deadlock the console. | Pages took a connection and then the runner's mutex, and the runner the reverse. | No page takes the mutex in a transaction. |
| Eight waiting writers blocked every page. | They waited inside SQLite, each with a connection. | They wait before they take one. |
| The API's `household` was empty after a correction without references. | It came from the file. | It comes from the register. |
| The API acknowledged a submission whose name finance had used for other rows. | Any call after the approval counted as a replay. | A replay must match a request. |
| The download of a review's differences, and a payout's page with rows, were not logged. | | They are. |

The browser test expected an unsigned request to wait after its restore. It plays the same steps, and now expects it to be withdrawn.

These suspicions were wrong: concurrent uploads, signatures and API calls each took effect once; no file under the network's directory or the
temporary directory held a name; markup and formulas stayed text; a registrar saw no amount. `kin-openapi` 0.154.0 (`cmd/validate`) accepts the
OpenAPI description. It is not a dependency, since the project's own client already checks each response against that description.

## Options

**Requests in an old backup.** Keeping all lets an issue or a settlement execute twice. Withdrawing all loses the only copy of a settlement's
transactions, and with it the bank's file. A request with a first signature has fixed transactions, which the ledger executes once, so exactly those are kept.

**Signing bank accounts.** A notes digest is part of a payout's revision, and a redemption has none, so that needs a new encoding. The 8-byte salt
could hold a digest, but 64 bits are too few. Neither would help yet, because the console writes the bank's file and the bank checks no signature.
The file would have to come from an approver's computer. The guide states the limit.

## Speed

This is the process's CPU time for one request with 60,000 households, in package `web`'s test harness on four cores of a busy machine.
The imports alternated three times, and the rest ran once or twice.

| step | before | after |
|---|---|---|
| Importing a new register | 2.19 to 2.56 s | 0.88 to 1.04 s |
| Importing it again | 1.83 to 2.11 s | 0.51 to 0.52 s |
| Uploading a corrected file | 0.83 to 0.86 s | unchanged |
| An approver's review of a correction | 0.28 to 0.35 s | unchanged |

An import ran an insert and a query for each row, which was 1.4 of 1.6 s in its handler's profile. One join with `json_each` now finds the known
households, and only new ones are inserted. The upload's largest parts are the parser (0.22 s) and reading the approved rows (0.18 s). The review's
elapsed time is its wait for a current block, which no less work would shorten.
