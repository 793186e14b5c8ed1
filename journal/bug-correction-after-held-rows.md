# `pay-all` of a correction missed a list that began after held rows

**Found by** a language-model tester, on real processes. Open.

A restored phone paid only the new accounts at the end of a week's file (`resolve pay`), and corrected one of two mistyped ones. The next phone repeated the unchanged
command and corrected both. `pay-all` of that correction paid the first account again, and exited 0. With the new accounts at the start of the file, that row stayed held.

**Cause.** `holdAccountsPaidSinceList` searches for the list's key with the correction's rows, so `hasTagOfFirstRow` does not know the list's row indexes. No part has
the tag of row 0 either. Searching with the list's own rows could fix it, and was not attempted.

**Workaround.** Use `resolve pay`, which holds every account that another copy has paid.

**Test.** `TestKnownIssuePayAllOfACorrectionMissesAListBegunAfterHeldRows`. A fix will have to add the list's order to its book.
