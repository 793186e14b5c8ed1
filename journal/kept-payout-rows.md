# Kept rows of weekly payouts to a nation

## Problem

The ledger recognises a repeated row only while it has the earlier payout's rows. It had pages for two closed payouts to 1.5 million households, and 2^21 kept rows at 16 B for one more. An edited copy of a file from
four weeks ago was paid again unless its rows equalled a later week's.

## Options

| option | rows in 32 MiB | |
|---|---|---|
| A higher limit on rows | | A quarter would take 310 MB |
| Rows on disk | | The system state is immutable and shared with the API's goroutines, and a second rebuildable file needs all the order file's failure paths |
| A Bloom filter of rows | 27 million | It gives false repeats, and the office lists the accounts |
| **A dictionary of amounts, and gaps** | 33 million with up to 64 amounts, 16 million with 8,000 | Chosen: 22 or 11 weeks, beside the two with pages |
| The same in bits | 60 million with 12 amounts | The byte limit would no longer bound the rows, and so the time of a closure |

A payout's digest and its proof keep the list of format 4, so only the snapshot changes, and it is accepted only in the one form that the rows give. Format 4 replays with its limit on rows.

A closure removes from earlier payouts the rows that it keeps itself. With amounts that vary, a few dozen rows of each payout are equal by chance, and all 22 would be packed and hashed again for nothing. Format 5 therefore
removes them only if they are over a sixteenth. Keeping a row too many can only report a repeat that the later payout reports anyway.

## Result

`BenchmarkCloseNationalPayout` closes the 53rd weekly payout to 1.5 million accounts, with 12 amounts that change each week: 33,000,000 rows remain, and the closure takes 0.9 s on one core of a busy machine.
It scans every kept row once.
