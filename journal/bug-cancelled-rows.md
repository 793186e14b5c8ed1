# Rows that a clerk had cancelled were paid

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

**Cost.** A harmless note with a listed phrase, such as "removed from the waiting list", must be deleted. A list that is filtered, or has comments or highlighted rows, must be cleaned first. So must bands that were sorted, that span several rows, or that cover under four rows.

**Open.** A remark in other words is paid, and so are rows whose fill looks like bands. Both have the form of a clean file with notes or bands, which would be refused with them.

**Tests.** `payout/cells_test.go` and `marks_test.go`; `TestKnownIssueRowCancelledByAnUnknownMarkIsPaid` is expected to fail.
