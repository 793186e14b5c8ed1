# "Leave this row out" dropped later rows, and the list turned green

**Found by** a language model, in Chromium and with a script on real processes.

**How it showed.** A CSV list had a stray quote in row 4 of 9. The user left that row out, and rows 5 to 9 were on no screen and got nothing.

**Cause.** The quote makes one record of all lines up to the next quote. The reader refuses such a record, but the page's editor ran first and replaced it by an empty one.

**Fix.** The editor gets no record that may hold other rows, so the file stays refused, with the row's number and the remedy.

**Dropped.** Splitting the record into its lines would guess which quote is the stray one.

**Cost.** Such a file must be corrected outside the page, or pasted as rows.

**Test.** `TestRowWithAStrayQuoteCannotBeLeftOutWithTheRowsAfterIt` in walletweb fails without the fix.
