# A mix that received nothing stayed in use beside a degraded one

**Found by** a language-model tester, on seven real validators.

**How it showed.** One of two exits lost all inbound packets, and the other paused for 1 s in every 25 s. Half of the packets went to the first, and payments took up to 70 s.

**Cause.** A layer without a healthy member keeps its degraded ones, and a deaf member counted as one of those.

**Fix.** A deaf member stays suspected while another member of its layer receives.

**Rerun.** All 80 payments took at most 10 s.

**Test.** `TestDeafMemberStaysSuspectedBesideADegradedOne`.
