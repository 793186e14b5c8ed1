# Short outages put a deaf validator back into the live set

**Found by** a language-model tester, on seven real validators.

**How it showed.** One exit received nothing and was excluded. After two outages of all links, of 1.5 s and 25 s apart, four blocks listed it as live. 20 of 129 payments took over 15 s, and up to 49 s.
A deaf middle cost 14 of 138. Without the outages it was 0 of 144.

**Cause.** After the second outage every validator says that it stalls. With over half of the stake degraded, `removeCommonFaults` clears every degraded member, and a deaf one is among those.
[The fix for a dead member](dead-member-readmitted.md) applies only to the suspects that remain.

**Fix.** A deaf member that is already excluded stays suspected.

**Rerun.** None of 160 payments was slow.

**Test.** `TestOutagesOfAllLinksKeepTheSuspicionOfAnExcludedDeafMember`.
