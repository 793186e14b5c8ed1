# Late exits cost an honest path its replies

**Found by** `TestRandomRosterChangesAndRestarts`, which had been changed to exempt it; a language model listed that exemption. Without it, 3 of
1,500 seeds failed. In a direct test with 5 of 18 validators faulty, the honest path had 1 answer in 10 slots. One late exit did not
reproduce it; it takes two, so that they are no stragglers.

**Cause.** Unless most entries asked a middle to release, it served the asking ones only a whole timeout after its execution. Their
allowance for it had ended by then.

**Fix.** It serves them at the time at which a majority's request would release the batch. Other entries' replies still wait. 3,000 seeds pass.

**Cost.** An entry that asks gets no reply of the exits that are later than that.

**Tests.** `TestLateExitsAndSilentEntriesCostAnHonestPathNoReply`, and the random test without its exemption.
