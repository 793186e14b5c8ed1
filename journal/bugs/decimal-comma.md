# A decimal comma changed the amount

**Found by** language-model testers. An unquoted `12,50` before the column `signature` paid 12.00. Typed `12,500 د.ت` paid 12,500 dinars.

**Cause.** Any next column counted as numeric unless its header was on a list of optional ones. `ParseTyped` looked for a point in the raw text, and found the symbol's.

**Fix.** The file must show that the next column holds short numbers: by one that cannot be decimals, by numbering the rows, or by a count's header
and digits other than 0 and 5. At first one such digit sufficed, so `12,3` alone under `amount,members` was its own evidence and paid 12.00. It now takes two among
three rows, or another row with an empty cell there. Beside an amount with fixed decimals, such as `12.50`, no evidence counts. Before, correcting one
refused row to `12.00` made the others pass. `ParseTyped` examines the number alone.

**Cost.** Some small files with whole amounts need `12.00` or `--commas-separate-columns`.

**Open.** One row typed as `12,3` among exported rows of `amount,members` has the same bytes as an exported one, so no reader can accept the export and refuse it.
A note, which both approvers sign, now says in how many rows the comma was taken for a delimiter (`TestCheckShowsWhatItCannotInterpret`).

**Tests.** `payout.TestTextFiles`, `TestDecimalCommaBeforeACountColumnIsRefused`, `amount.TestPointInASymbolIsNoDecimalPoint`; `payout.TestKnownIssueDecimalCommaAmongRowsWithACount` is expected to fail.
