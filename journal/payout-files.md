# Reading payout files

## Problem

A payout file comes from a spreadsheet in an unknown locale. A refusal costs a minute; a misread pays someone 100 or
1,000 times the amount. `payout check` must take under 1 s for 60,000 rows and under 10 s for 600,000.

## What a separator means

| option | result |
|---|---|
| Guess per cell | `1,250` has two readings. Taking the one that fits the currency's decimals turns a typed `1.005` into 1,005. Not built. |
| Guess from the delimiter (semicolon means decimal comma) | Wrong for any file that was edited by hand. Not built. |
| Always require a flag | Safe, but a clerk would paste the same flag for every file, including the one where it is wrong. Not built. |
| **Parse under both conventions** | Chosen. A cell that is valid under only one is evidence for the whole file. Contradicting evidence names both rows; no evidence refuses the ambiguous cells. |

Evidence is a set, so re-sorting the file cannot change an amount. A fuzz target asserts that text accepted without a
known separator has no other value under either one. The check, approval, run, reports and wallet page call one
function, and the page confirms the parsed minor units and not the text.

In a comma-delimited file, the unquoted `ACCOUNT,12,50` under the header `account,amount,reference` is also a correct
row with the reference 50. The first reader caught it only when the row had a surplus cell, and otherwise paid 12.
The second refused every row whose amount, comma and next cell formed a number, and with it ordinary exports such as
`7000,100` (an amount and its dollar value).

| rule for such a row | `amount,usd`: `7000,100` | `amount,reference`: `12,50` and `7,25` |
|---|---|---|
| always refuse | refused | refused |
| accept if every row has the header's width | accepted | **pays 12 and 7** |
| **that, and the next column holds no text; a reference or note column must also count upwards or hold a number that cannot continue an amount** | accepted | refused |

What remains: a hand-typed file in which every row has the header's width only because split amounts fill a numeric
column is read as two columns. `--decimal-separator point` could not replace `--commas-separate-columns`, because it
leaves `1,250` ambiguous.

Wrong guess: that evidence from other rows always settles a separator. Beside `75,50`, the cell `1,250` was read as
1.25, because its trailing zero made it fit two decimals. Three digits after the file's decimal separator are now refused
unless the currency has three decimals, or the user chose the separator and no amount has one or two.

Quoting is strict. With Go's lazy quotes, one unclosed quote in an ignored column absorbs the following rows silently.

## XLSX

The plan was excelize. Its streaming reader returns strings without the cell's type or format, and both matter:

- A number cell is stored with a point in every locale, while a text cell follows the author's. `1.250` is 1.25 in the
  first and may be 1,250 in the second.
- A spreadsheet can turn a typed `12.5` into 12 May and store a serial number near 46,000, which is a valid amount.
- Numbers are stored with 17 digits (`8.1999999999999993`). They are rounded to the 15 that a spreadsheet shows, as
  decimals. That is not enough after a subtraction: `=100-91.10` is 8.90000000000001 at 15 digits. A number of 12 or more
  digits within a ten-thousandth of a minor unit is therefore rounded, in CSV too. Rounding to the cell's displayed
  format was rejected, since it would also accept a third of 100.

Four columns, two of them shared strings. Times are wall seconds on a shared 32-core EPYC VM with a load average of 150
to 170, so they are pessimistic; three runs each unless one figure is given.

| reader | 60,000 rows | 600,000 rows |
|---|---|---|
| excelize `Rows`, raw strings only, no validation | 1.23 to 1.57 | 17.6 |
| excelize `GetCellType`, first call alone (it loads the sheet) | 1.21 to 1.32 | 11.4 |
| own cell logic on `encoding/xml`, whole command | 0.90 to 1.00 | 8.3 to 9.7 |
| **own cell logic on the gosax tokenizer**, whole command, `GOMAXPROCS=2` | 0.39 to 0.48 | 3.7 to 4.7 |
| CSV, whole command, `GOMAXPROCS=2` | 0.20 to 0.27 | 2.3 to 2.4 |

Wrong guess: that `encoding/xml`'s raw tokens would take about 0.35 s. They were 63% of the profile and left no margin.
Replacing only the tokenizer took `BenchmarkReadList/xlsx` from 932 to 327 ms; the CSV case, which did not change, went
from 122 to 92 ms between the same two runs, so the gain is about 2 times and not 2.9. I expected gosax to panic on
truncated markup; fuzzing it directly and through the reader, 20 s each, found no such input. excelize remains in the tests, as an independent writer.

A file over 200 MB is refused from its size. A CSV file over 1,000,000 rows was refused when the reader reached that
row, after 1.4 to 1.9 s and 350 MB. Counting the lines that hold a digit and start outside quotes takes 0.16 s and 54 MB
for the whole command, and ignores empty and multi-line rows. A workbook is still read up to the limit, because its
declared dimension includes formatted empty rows.

## Which cells are the list

The reader used to take the only worksheet with the expected header. That paid last week's sheet when this week's had
another header.

| option | verdict |
|---|---|
| Read the active sheet | It is whichever was clicked last, and other lists are still dropped. Not built. |
| Refuse every workbook with two sheets | Refuses the empty default sheets and instruction sheets, so `--sheet` becomes a habit. Not built. |
| **Refuse if two visible sheets hold a number, or the active one holds an empty list** | Chosen. The sheets that are not read are named. |

A hidden account or amount column is likewise used only if the user names it. A currency can stand in the amount's text,
its number format, its header or another column; each is compared with the network's. Symbols come from CLDR in x/text.

Rows are skipped only at the end of the list, only without an account number in any cell, and only if their amount is
the correct total, the row count or no number. A name with empty cells directly below the list stays a problem.

## Workbooks that expand

A limit for each part did not bound the work: 2,000 sheets can name one part, one run of text grows the tokenizer's
buffer, and a few bytes of XML can refer to a long shared string or to column 16,384. All of these now draw on one budget of
64 MB plus 60 times the file's size. `encoding/xml` is gone from the metadata parts too, since its stack grows with nesting.

Wrong guess: that bounding bytes bounds time. The first footer detection ran regular expressions on every row without
an account, and two workbooks inside the budget took 16 and 21 s. It now examines only the last 50 rows.

One run each of the whole command, `GOMAXPROCS=2`, load average about 9 on 32 cores:

| input | before | now |
|---|---|---|
| 600,000 rows, CSV | 1.4 s, 250 MB | 1.7 s, 400 MB |
| 600,000 rows, XLSX with 17-digit numbers | 4.5 s, 290 MB | 2.5 s, 370 MB |
| 875 kB that expand to one string of 900 MB | not run | refused, 0.02 s |
| 2,000 / 400 sheets that name one 20 MB part | not run | refused, 0.02 / 0.6 s |
| 350 kB with 2.8 million shared-string cells | not run | refused, 1.1 s, 82 MB |

The XLSX change replaced `big.Rat` by a round trip through a double, which is exact for 15 digits; it was not timed
apart from the others. CSV pays for the currency and footer checks with a larger record.

`TestGigabyteOfTextIsRefusedInLittleMemory` builds the 4 GB case by repeating one compressed block. It counts the bytes that
opening the workbook allocates:

| input | 8338c1c | with the budget | and the string table allocated once |
|---|---|---|---|
| 1 MB, one string of 1,000 MB | accepted, 4,048 MB | refused | refused |
| the same with a 20 MB picture | accepted, 4,048 MB | refused | refused |
| a million strings of 1 kB, with the picture | accepted, 1,084 MB | refused, 1,150 MB | refused, under 256 MB |

The third input passes the budget and stops at the 200 MB limit on strings. The table had grown there by `append`.

## Generated variants

Three small files were rewritten in 153 ways that people and spreadsheets save them. 112 gave the expected result, none
was misread, none crashed, and 41 were refused with a message. Two messages missed the cause, and those forms are now
read: a total row that also sums the account column, and a closing code fence. Scientific notation in CSV stays refused,
because a spreadsheet writes it after dropping digits.

A later run rewrote a payout as CSV and XLSX in 114 ways, and a register of request codes as CSV, text and XLSX in 106. None was misread or crashed. One message
missed the cause: a row of units below the header was taken for a payment, and is now read as the amounts' label. The other refusals were for scientific notation, a NUL byte, or a missing value.
A payout with names and notes gave the same result in 114 variants after the last changes to marks and titles: 96 as expected, and 18 refused for those reasons or for having no rows.

## Writing XLSX

`export payout` of 600,000 rows took 21 CPU-seconds as XLSX and 6.6 as CSV; on a quieter machine, 14.5 and 6.2. In a profile of
`BenchmarkWorkbook` (60,000 rows of 11 columns), excelize's `SetRow` took 50% and deflate 29%, with 83 allocations a row.

| writer | `BenchmarkWorkbook`, three runs | whole command at 600,000 rows, one run |
|---|---|---|
| excelize's stream writer | 1.22 to 1.30 s | 14.5 s |
| the same at `flate.BestSpeed` | 0.80 to 1.07 s | not run |
| **rows appended to `archive/zip`, at `flate.BestSpeed`** | 0.22 to 0.26 s | 8.6 s, against 5.7 for CSV |

I expected compression to dominate, and the library's hook for it to suffice. It gained about a quarter. The direct writer costs 150 lines
that a library would maintain. It was chosen because it also streams, where excelize builds the archive in memory, and because the binary
then no longer links excelize: 39 MB in place of 45, and 20 ms less initialisation in every command. The same trace showed 40 ms for
parsing the wallet's templates, which now happens at the first page.

The tests read the result with excelize and with the project's own reader. It has not been opened in Excel or LibreOffice.
