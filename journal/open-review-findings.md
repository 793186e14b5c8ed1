# Proven findings without a fix on main

Language models found these in the latest review passes, each with a failing test. No fix was merged, because none had been reviewed or
had passed every check.

| subsystem | finding | candidate fix |
|---|---|---|
| Mix | Nine of ten exits made an honest path lose 12 of 12 replies. | Delete the exception for stragglers; its latency is unmeasured |
