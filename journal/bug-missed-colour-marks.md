# Rows with a documented colour mark are paid

**Found by** a language-model tester, with `payout check`, `approve` and `run` on real validators. The second is open.

**A red cell in a pink column.** `checkColours` accepted a column in which every row has a red mark, and did not compare the marks. Pink counts as red, also in empty cells. So a bright red
"moved away" in a pink Notes column was paid. A column now passes only if all its marks are equal; otherwise its pink rows are refused too. `TestRedCellInAPinkColumnIsRefused`.

**A legend and an empty cell.** The worksheet reader drops an empty cell unless it is red, and `collectMarks` skips blank cells. So an empty yellow sample beside "= cancelled" makes no legend,
and an empty yellow cell is no mark under "Yellow = cancelled". Either row is paid. `TestKnownIssueColourOfAnEmptyCellIsIgnoredDespiteALegend`.
