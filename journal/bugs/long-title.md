# A long title was slow to read, and searched only in part

**Found by** a language model.

**How it showed.** A payout file with a title of 800 kB was reported to take 12 s to read. The slowest shape that was tried, 98 title rows of 8 kB, took 1.1 s alone and up to 5 s on a loaded machine. A currency after the first 8,192 B of a row was ignored.

**Cause.** Each title and footer row was cut to 8,192 B and then searched, and their total had no limit.

**Fix.** A row above 8,192 B, or a total above 32,768 B, refuses the file before it is searched. That file then took 0.08 s.

**Cost.** Such a file must be shortened. The header has no such limit: one of 800 kB takes 2.4 s.

**Test.** `TestTitleAndFooterBeyondTheirLimitAreRefused`.
