# `resolve pay` pays a row again if the file has become much shorter

**Found by** a language-model tester, on real processes.

**How it showed.** A list lacked row 161 of 170. A restored wallet paid that row from the complete file, under the same ID. After another restore, a file with five of the rows was held, and
`resolve pay` paid that row again. With a sorted file of 500 rows and then 20 of them, 13 were paid twice.

**Cause.** The wallet computed tags only for first rows below twice the order's length plus 128. A later part was found only if it started where a known one ended, which the parts of a
[resolved list](resolved-edited-list.md) rarely do. The bound came from the new file, and not from the parts that the key has paid.

**Fix.** [The rule for a resolved list](resolved-edited-list.md) no longer searches positions. **Test.** `TestShortenedListSkipsAPartBeyondItsLength`.
