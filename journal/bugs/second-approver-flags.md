# The second approver signed flags that they had not typed

**Found by** a language-model tester.

**Symptom.** A second `payout approve` without `--correct`, `--replaces`, `--known-block` or `--valid-for` signed the first approver's correction, known block or year of validity.

**Cause.** Only flags that were present were compared.

**Fix.** An absent flag means what it means to a first approver. A correction needs one of its two flags, unless the approver's own online command would have proposed it. Two offline approvers pass the same
`--known-block`. The default validity is a limit, with a day of tolerance for two clocks.

**Cost.** An offline second approver passes `--correct` also where an online first one needed no flag.

**Tests.** `TestSecondApproverIsRefusedIfTheirCommandDiffers`, whose case of 999 hours asserted acceptance before, and `TestSecondOnlineApproverMayRepeatTheFirstOnesReplacesFlag`.
