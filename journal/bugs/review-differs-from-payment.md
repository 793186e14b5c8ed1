# The review promised what the payment did not do

**Found by** a language-model tester in a browser.

**How it showed.** The review counted rows that got nothing, and the renamed file then paid its one new person twice. "Correct this row" paid an account of the same list again. A file without the page's correction called a paid person unpaid.
A changed account in a paid row was paid too, and a corrected first row lost the money to a retried later one.

**Cause.** The review and the payment had separate code, and neither looked at what an edit replaced. Signing put retried rows first, even if the balance did not cover the list.

**Fix.** Both use [one plan](../ask-by-recipient.md), and the form holds its digest. An edit that replaces a paid row or repeats a paid account is a question. The page refuses a correction to an account that the list has, and a file
whose default name has paid other amounts. Retried rows move to the front only if the order of rows cannot matter.

**Cost.** An edited list that the known balance does not cover can need more parts, of about 9 bytes each.

**Tests.** `TestReviewShowsWhatYesPays`, `TestPlanHasOnlyTheRowsThatAreSent`, `TestConsentAppliesOnlyToItsPlan`, `TestEditThatPaysMoreThanTheListIsQuestioned`, `TestCorrectedFirstRowGetsTheMoneyBeforeARetriedLaterRow`.
