# Rows that a clerk had cancelled were paid

The word lists of this entry, and their tests, end with commit 406d9f0; stated-totals.md has what replaced them.

**Found by** language-model testers. A row with a struck-through name was paid. Hidden rows, comments and conditional formats were known cases.

**Cause.** Only the fonts of the account and the amount were read.

**Fix.** A row is refused if it is hidden, has struck-through text or a comment, or lies in a conditional format that strikes through. Conditions are not
evaluated, since that needs a formula engine.

The same fill marks a cancelled row in one office and a priority in another, so the reader does not interpret colours: it refuses each row that stands out. The usual
colours of the account and the amount are the most frequent ones, or two fills that alternate. In other columns only red counts, so highlighted notes pass. A legend such as
"Red rows are cancelled" ends both exceptions. A mark in a column with a name such as "Cancelled?" is refused too.

The first fix refused a phrase such as "cancelled" only between listed words, so a language-model tester got "Do not pay yet" and "Cancelled for fraud" paid. The default is now
reversed: a phrase counts anywhere, unless it is negated or describes a card or a deceased relative. Red was also missed in empty cells, text runs, themes and number formats.
The same tester's clean files were refused for "Unique" under "Duplicate?", a pink column with empty cells, and a title's font that no payment has, which was taken for a legend.

A later tester's "don´t pay" and "Nao pagar" were accepted, because spellings were listed. Phrases, headers, legends and cells now pass through one folding (`foldRemark`), and the
alternative spellings are deleted (`TestSpellingOfARemarkDoesNotMatter`).

**Cost.** A harmless note with a listed phrase, such as "removed from the waiting list", must be deleted. A list that is filtered, or has comments or highlighted rows, must be cleaned first. So must bands that were sorted, that span several rows, or that cover under four rows.

**Open, and why no reader can fix it.** A remark in other words is paid, and so are rows whose fill looks like bands. "Left the camp" cancels the row in an office that pays only residents,
and is a new address in one that pays by phone. Every second row in yellow is a banded list in one office and two cancelled rows in another. The bytes are equal and the right results differ, so any
reader pays the marked file or refuses the clean one. 0.3.0 documents that notes and colours are accepted.

Only a person knows the meaning, so `List.Uninterpreted` quotes what the reader passed over, to each person who decides with the file (`TestCheckShowsWhatItCannotInterpret`). It is not a fix: with `--yes` nobody reads it,
and a remark inside one of thousands of names is only counted. The text is not stored in the proposal, since it can name people; a signed note says that it exists.

**Tests.** `payout/cells_test.go` and `marks_test.go`; `TestKnownIssueRowCancelledByAnUnknownMarkIsPaid` is expected to fail.
