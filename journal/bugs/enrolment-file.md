# A register came back with other values or lines

**Found by** language-model testers. Dates became "a date or time", Windows-1256 names were garbled, a refusal or a wrapped quoted code shifted later lines, a household became the header, and one damaged code left all lines unanswered.

**Cause.** The output copied the payout reader's diagnostics and its guess of an encoding, printed joined errors unchanged, and took the widest row for the header. Reading also showed that texts were cut at 1,024 bytes and padded numbers lost their zeros.

**Fix.** Each cell returns its value or refuses the file. Labels that are not UTF-8 need `--encoding`. A bad code refuses its own line, in one line; a phone under two names refuses both. The header must have a text in the codes' column.

**Cost.** A Windows-1252 register now needs `--encoding` too.

**Tests.** `office.TestRegisterKeepsItsValues`, `TestRefusalTakesOneLine`, `TestEachOutputLineAnswersItsInputLine`.
