# The simulator avoided or excused failing schedules

**Found by** a language model that read the history.

| before | now |
|---|---|
| The generator kept an honest genesis member. | It does not, and some runs replace them all. |
| A run ended without a verdict once a third was faulty. | It continues. Only a halt, conflicting votes and a fork are excused, and the new `rollback` check fails a validator that could have known. |
| After seed 23579, any exposed block that no member held was exempt. | Removals pass a model of the node's check, and only a block of the departed disk is exempt. That seed no longer draws the schedule, as a language-model review noticed, so its test scripts it. |
| Any difference of clocks disabled the 15 s check. | Only one above 5 s does. |

New incidents restore most members at once, abandon a restart, and lose a locked block. In 15,000 seeds, 1,337 runs had a third faulty, 543
of them forked, and no run ended with the exemption of lost blocks. Among 3,000 seeds, 39 such forks had no lying validator. Each had replaced the
disks of at least four validators, mostly of all (bugs/restored-disks-fork.md).
