# The office with 60,000 and 1.5 million households

## Problem

With 60,000 households three pages missed one second: an import (1.2 s), an upload (0.9 to 1.2 s) and the review of a correction (1.8 s). Nobody had
tried 1.5 million in the console. The first try ended in a panic: the upload's rows, twice as JSON, exceeded the 256 MiB that the SQLite library allows a connection.

## Roofline

A payout of 60,000 rows is 1.3 MB of CSV and 0.2 MB of accounts and amounts, so neither the disk nor encryption can explain a second. What remains is
the cost of a row: about 3 µs to read it under the file's rules, and about 5 µs to insert it into three B-trees in SQLite, which is translated from
WebAssembly. That gives 0.2 s for an upload and 0.4 s for an import, and 25 times that for 1.5 million. A second is out of reach there, on any number of cores,
since SQLite has one writer.

## Each change's own gain

CPU seconds with 60,000 rows, in one process with the test ledger. The three builds ran side by side, three times, at a load average of 50 to 60.

| step | before | rows in binary | and batched inserts |
|---|---|---|---|
| import | 0.93, 0.82, 0.75 | 0.92, 0.86, 0.87 | 0.59, 0.61, 0.62 |
| upload | 0.60, 0.56, 0.52 | 0.43, 0.43, 0.35 | 0.39, 0.37, 0.28 |
| upload of a correction | 0.92, 0.87, 0.67 | 0.61, 0.64, 0.46 | 0.45, 0.39, 0.40 |
| second review of a correction | 0.38, 0.37, 0.30 | 0.13, 0.12, 0.11 | 0.11, 0.12, 0.12 |
| second signature | 0.56, 0.54, 0.46 | 0.06, 0.07, 0.07 | 0.13, 0.13, 0.12 |

- **Rows in binary.** A request's rows were JSON in the records and on the way to the approvers, in base64 inside more JSON. `encoding/gob` was the first idea,
  but it omits a pointer to zero, and a correction funded by account 0 would then have lost a signed field. The proposal file of the commands is unchanged.
- **Batched inserts** are 64 rows in a statement, statements compiled once, narrower queries, and pages of 16 KiB. They were one commit, so their gains are not separated.
  The second signature became slower with it; the cause was not found.
- **Request codes** are verified in batches, and their grants inserted in batches. Importing 60,000 took 8.8, 9.8 and 8.8 CPU seconds before, and 3.7, 3.6 and 3.1 after.
  The wrong guess was that signatures would still dominate: finding and decoding the text now takes five times as long as verifying it.
- **Blind signatures** were the worst item at 1.5 million: 2.3 hours of one core. The library's signer exponentiates modulo the whole key with `math/big`. With the Chinese
  remainder theorem on `filippo.io/bigmod` a signature takes 1.6, 1.8 and 1.9 ms in place of 5.0, 5.4 and 6.2, in constant time. OpenSSL's 0.55 ms would need cgo or assembly.
- **The pace of a run** was 100,000 rows a block, although the reason for it was a hand-off of 1 MiB. Paced by bytes, 1.5 million rows took 137 s in place of 183 s. That is
  one run each, and the second shared its three cores with another network. The floor is about 90 s, so some rounds still take two blocks; where they lose one was not measured.
  The effect of such a block on one-core validators at the phones' peak load was not measured either.

## The review of a correction

Its time was the wait for a current block, up to 10 s with the default interval, and no faster code can shorten that.

| option | verdict |
|---|---|
| Start the wait when the inbox opens | It hides the wait from a slow reader only. |
| Wait before signing | It moves the wait to the next page. |
| **Use the latest block if it is under two intervals old** | Chosen. A validator can hide one block at most. |

A signature stays valid for a week, so rows can be paid after any review, and the ledger keeps them and rejects a correction of another approval. The wait added
nothing to that. It remains for a refusal, for an overdue block, and for a file that is not declared a correction, where one block decides between a refusal and a
week that is never paid.

## Files that cannot fit a second

A file over 3 MiB is stored with its form, and a job passes both to the same handler. The transaction that stores the rows also answers the upload and deletes the
file, so a restart repeats nothing. Deferring every file would be one path fewer, but would put a progress page before each typing error. A refusal is kept as
its page, in the encrypted records, until the user's next large upload.

## What stands in the way at 1.5 million

[The guide](../docs/console.md#speed) has the figures.

- The one writer is held for most of an import, and for the comparison of an upload. A freeze waits that long.
- A search scans all names. A trigram index would end that, and slow every import.
- An approver's pages for a correction, a report's download and the API's `submit` take seconds without showing progress. They change nothing until they end.
- Each job reads all rows into memory, so the console needs gigabytes.
- The report's 5 µs a row are 60% SQLite and 30% CSV, and an approver's pages have a flat profile. Neither was changed.

## A payout is downloaded once

`payout approve --repeats` took 72 s for 14 s of CPU. It fetched the earlier payout twice from each validator and once more for the comparison, and a validator sends those 6 MB in 3.5 s.
The client now names the digest that it has, and the response then holds only the proof. A cache without a call would be faster still, but each validator's answer must be of a current block.

| 1.5 million rows, both builds side by side on a busy machine | before | now |
|---|---|---|
| `payout approve --repeats`, s | 39, 53, 56 | 23, 24, 40 |
| A repeated `payout run`, s | 20 | 13 |

What remains is 11 s of CPU for the file, one download, and up to 10 s for a current block.

## An enrolment of 1.5 million

`TestEnrolmentTime` ran once with a signer that returns its input, on four cores of a busy machine. All 1,500,000 lines got a grant after 749 s and 149 s of CPU: 105 s to read the file and look up its keys,
461 s for 46 blocks of 33,000 keys, and 183 s to prove the new accounts and write the output. Nothing grew faster than the rows. The real signatures add 45 minutes of one core, so they remain the limit.

## An import of 59,500 request codes

Its progress page had come after 3.8 s beside two other networks. With the cores' priority it came after 1.5, 1.7 and 1.3 s, still on a busy machine, of which all but 0.06 s are the upload's request.
Storing its 37 MB takes 0.65 to 0.79 s, and 0.35 to 0.51 s without SQLite's checkpoint. A checkpoint in the background was not built: the page would still miss a second, and the upload alone takes 3 s at 100 Mbit/s.
