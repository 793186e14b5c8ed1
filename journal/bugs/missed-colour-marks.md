# Rows with a documented colour mark are paid

**Found by** a language-model tester, with `payout check`, `approve` and `run` on real validators.

**A red cell in a pink column.** `checkColours` accepted a column in which every row has a red mark, and did not compare the marks. Pink counts as red, also in empty cells. So a bright red
"moved away" in a pink Notes column was paid. A column now passes only if all its marks are equal; otherwise its pink rows are refused too. `TestRedCellInAPinkColumnIsRefused`.

**A legend and an empty cell.** The worksheet reader drops an empty cell unless it is red, and `collectMarks` skips blank cells. So an empty yellow sample beside "= cancelled" makes no legend,
and an empty yellow cell is no mark under "Yellow = cancelled". Either row was paid. The reader now reports the fill of every empty cell, and of the row's
own style, apart from the cells (`Row.EmptyFills`), and one function takes every colour of a row. `TestColourOfAnEmptyCellCountsWithALegend`.

That fix refused a language-model tester's clean files: one with an empty grey signature column under "Red Crescent week 2, duplicates removed", and bands above "Void unless signed:" beside a grey box. An empty
cell now counts only if its fill distinguishes a row, and an empty sample is a legend only if a payment has its fill. `TestEmptyCellsThatDistinguishNoRowAreAccepted`.

**Number formats.** Only `[Red]` in the first section was read, so `[Red]@` on a name and `[Color3]` on an amount were paid. The colour is now that of the section which formats the cell. A red pattern fill counts as red.
`TestColourOfANumberFormatOrARowStyleIsSeen`.

**A false refusal.** A pink note that is merged over several rows, with an empty column between it and the list, refused those rows. It now marks none, and its text is shown. A bright red one still marks its rows: a language-model tester's "left camp" passed while every red was exempt. `TestPinkSideNoteMarksNoRow`.

**A legend's empty sample in another shade than the row's cell was ignored** (a language-model tester), since the fills had to be equal. Any fill that distinguishes a cell of some rows now makes it a legend, and so does a text that is only a word such as "cancelled".
A filled signature field beside such a word counts too: [its exemption paid a cancelled row](title-and-legend-rules.md). `TestColourOfAnEmptyCellCountsWithALegend`.
