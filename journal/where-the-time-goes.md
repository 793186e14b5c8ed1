# Where the time goes

## Questions for separate machines

On one machine, 240 validators wait for each other's cores, so it cannot show which resource a one-core validator lacks in each step.

1. At the design point, is each step of a slot bound by the core, the uplink, the disk or a wait, and who is last?
