# An exit withheld the entry that proves a code expired

**Found by** a language model, by reading `limitRange`. A test of the exit's pages confirmed it.

**How it showed.** A carried code had expired, and its payer had never used the sequence number that is 64 lower. If a page of the proof ended just after the newest entry below that number,
the next request got no answer. The carrier started again with the same pages, so the code stayed Unconfirmed until the payer's history grew.

**Cause.** An exit refuses such an entry at a cursor, since a carrier could otherwise read every old entry by choosing cursors. Its own pages produced that cursor.

**Fix.** A page whose preceding entry is that one, or is unread, leaves its oldest entry to the next page. A carrier sees no more than before.

**Cost.** Some pages hold one entry less.

**Test.** `state.TestPagesOfAnExpiredCodeReachTheEntryThatProvesIt`.
