# The page could not correct a corrected row again

**Found by** a language-model tester, in a browser.

**How it showed.** A row's correction had another wrong account. Its page offered only a retry to that account.

**Cause.** The page listed rows, and with them "Correct this row", only for a payment of several.

**Fix.** It lists them for every payment of a list. **Test.** `TestRejectedRowOfAListCanBeCorrectedAlthoughItIsAlone`.
