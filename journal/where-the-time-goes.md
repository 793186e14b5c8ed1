# Where the time goes

## Questions for separate machines

On one machine, 240 validators wait for each other's cores, so it cannot show which resource a one-core validator lacks in each step.

1. At the design point, is each step of a slot bound by the core, the uplink, the disk or a wait, and who is last?
2. What limits a validator that has the whole load of a million phones: 12,500 packets a slot in its layer and blocks of 100,000 payments, on one core?
   A relay uploads one block whatever the number of validators, so 60 validators with 250,000 phones answer that at a quarter of the cost.
3. Does the same hold with 240 validators, where each batch waits for the slowest of 80 mixes?
