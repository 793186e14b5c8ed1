# Proven findings without a fix on main

Language models found these in the latest review passes, each with a failing test. No fix was merged, because none had been reviewed or
had passed every check.

| subsystem | finding | candidate fix |
|---|---|---|
| Transport | The overhead of 79 peers fills 5 Mbit/s, with no vote in 10 s. Their onion retransmissions fill 20 Mbit/s, with none in 6 s. | Bound the sum: 1.92 Mbit/s, and a vote within 200 ms |
| Transport | Answers to TLS key updates bypass the scheduler. | Write credit for each connection |
| Mix | Nine of ten exits made an honest path lose 12 of 12 replies. | Delete the exception for stragglers; its latency is unmeasured |
