# Proven findings without a fix on main

Language models found these in the latest review passes, each with a failing test. No fix was merged, because none had been reviewed or
had passed every check.

| subsystem | finding | candidate fix |
|---|---|---|
| Consensus | A `Status` delayed by 12 s waives the rule of ascending slots, so one faulty proposer of four repeats a slot. The cause is 488673d. No fork was shown. | Date no peer's clock before its earliest claim at that height |
| Money | The repeat check subtracts network time from phone time, so a phone over an hour fast accepts one `wallet pay` twice. | Compare times of one clock |
| Money | A rerun of `pay --repeat` pays again. | Require a new `--id`, as for lists |
| Money | A further buyer's sale with a void code cannot accept the direct payment. | List that buyer's arrivals |
| Money | A one-row list that has left the history is accepted again. | None; its digest would reveal the recipient on a seized phone |
| Transport | The overhead of 79 peers fills 5 Mbit/s, with no vote in 10 s. Their onion retransmissions fill 20 Mbit/s, with none in 6 s. | Bound the sum: 1.92 Mbit/s, and a vote within 200 ms |
| Transport | Answers to TLS key updates bypass the scheduler. | Write credit for each connection |
| Mix | Nine of ten exits made an honest path lose 12 of 12 replies. | Delete the exception for stragglers; its latency is unmeasured |
