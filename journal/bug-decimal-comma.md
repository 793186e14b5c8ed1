# A decimal comma changed the amount

**Found by** language-model testers. An unquoted `12,50` before the column `signature` paid 12.00. Typed `12,500 د.ت` paid 12,500 dinars.

**Cause.** Any next column counted as numeric unless its header was on a list of optional ones. `ParseTyped` looked for a point in the raw text, and found the symbol's.

**Fix.** The file must show that the next column holds short numbers: by one that cannot be decimals, by numbering the rows, or by a count's header
with a single digit other than 0 and 5. Refusing without that last exception would refuse most `amount,members` exports. So `12,3` typed for 12.30
under `amount,members` is still two cells: it has the same bytes as such an export. `ParseTyped` examines the number alone.

**Cost.** Some small files with whole amounts need `12.00` or `--commas-separate-columns`.

**Tests.** `payout.TestTextFiles`, `amount.TestPointInASymbolIsNoDecimalPoint`; `payout.TestKnownIssueDecimalCommaBeforeACountColumn` is expected to fail.
