# Three phones used up the exits' block reads

**Found by** a language-model tester, with signed queries from three enrolled tokens (mix 2).

**Symptom.** Other phones got no history page for 60 slots, so paid sales had no outcome.

**Cause.** An exit spent its 96 reads in the order of arrival, 16 for each page, and senders choose that order.

**Fix.** The order is random. Each hash chain gets its shortest page, at most 4 reads, before any gets a second or a longer one. Every second
prefetch of old blocks is random too; they went to the oldest heights that anyone named. A wallet that polls for a sale's payment asks for a
statement, and for a page only when the statement shows a new entry.

**Cost.** Pages are shorter under load. A watched sale lists a direct payment two slots later. Someone with many accounts still slows the
others in proportion to their share of the accounts that ask.

**Tests.** `state.TestEarlierRequestsDoNotUseUpTheBlockReads`, `client.TestPollingForIncomingPaymentsAsksForPagesOnlyAfterAChange`.
