# Short outages put a dead validator back into the live set

**Found by** a language-model tester, on seven real validators.

**How it showed.** One exit was dead and excluded. After two network outages of 1.5 s, 25 s apart, four blocks listed it as live, and 17 of 128 payments took up to 50 s.

**Cause.** A validator whose own link fails its test suspected nobody, which was meant as "no opinion". Its liveness report then counted as reaching everybody.

**Fix.** Such a validator suspects no live member, and keeps its suspicion of the excluded ones that still fail.

**Rerun.** None of 174 payments lost a slot.

**Cost.** Its stake can help to keep an excluded member out while its own link is faulty.

**Test.** `TestOwnOutageKeepsOnlyTheExcludedSuspects`.
