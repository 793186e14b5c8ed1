# Staged upgrades

## Problem

Two releases do not link. So payments stopped when the 80th of 240 operators had replaced its binary, and resumed when the 161st had approved the restart.
Volunteers in different time zones take hours for that.

## Options

Only the last was built.

| option | why not |
|---|---|
| One binary that votes in both formats | Every release would carry two consensus paths, and the tests would cover their product ([restart.md](restart.md)) |
| A supervisor process, like Cosmovisor | A second program to install and upgrade, and a changed service. `exec` keeps the process ID, the sandbox and the capability for port 443 |
| Switch at the height of the quorum plus a constant, with no roster change | A member that misses those blocks has no link to the new release, and so never learns why it is alone |
| The old program writes the restart block | It cannot compute a roster or a state in a format that it does not know |
| **A roster change ends the format, and the new program restarts** | |

The last needed one condition in the replica and no new message. A transition is already found outside the links, so an absent member switches, or tells its operator what to do.
The restart rounds already let unchecked disks continue, which all disks are after the switch. Without them, the [rule for a blackout](supermajority.md) would add a minute
whenever one member is absent, and a network of fewer than 20 would wait for all.

## Decisions

- **Four-fifths, not two-thirds.** Only approvers run the new release. With a bare quorum the network would come back without any margin and without a third of its entries.
  Faulty members with a fifth of the stake can therefore block a staged upgrade, and the upgrade by a restart remains for that case.
- **Whether the approvers run is no rule of the chain.** At first the live ones had to be a quorum. Distant members on standby vote and are not live, so a third of them would have prevented every upgrade.
  Each validator now checks the voters that it sees. A faulty proposer can skip that check, and could as well approve and then not switch.
- **The validator stores the binary, not the command.** Operators run commands as root, which would leave a file that the service cannot read. The test run inside the validator also meets its real
  sandbox, so a wrong architecture, a `noexec` mount or a refused `config.toml` fails at staging, and not on all members at the switch.
- **Activation is a rename.** The first plan had a marker file beside the binary, and so two states to keep consistent. The name now holds the format and the hash.
  An installed program of that format or a later one ignores the file, which is how a corrected build or a patch release takes over.
- **Commands are not forwarded to the new binary.** That would have root run a file that the service can write. They name the release to install.
- **The automatic approval is narrower than an operator's.** A stale disk votes safely only if nobody lies, so it is never approved. An unchecked disk is approved only for ten minutes.
  The first version had no such limit. Operators are most likely to take a snapshot just before an upgrade, and two-thirds that returned to theirs would then have resumed
  by themselves, where a blackout needs four-fifths.
- **The format is part of the mesh's network ID.** That two releases do not link rested on a constant that each release had to remember to change.

## Measurements

`TestEndToEndStagedUpgrade` runs real processes on four cores of a busy machine. The build tag `nextformat` gives the further format. A tenth of the operators stages nothing, one approver is down,
one is killed after the last block and one after its activation. Each wallet pays again as soon as it has a confirmation, so the slowest payment spans the whole pause.

| validators | wallets | slot | slowest payment |
|---|---|---|---|
| 10 | 3 | 2 s | 12 to 16 s in 14 runs, 30 to 32 s in three |
| 10 | 3 | 10 s | 29.7 s |
| 30 | 3 | 10 s | 29.8 s |
| 30 | 10 | 10 s | 39.1 s, 30.1 s, 30.1 s |

With slots of 10 s a payment of this load takes one slot otherwise, so the switch costs two or three. The three slow runs with short slots ran at the same time, beside a network of 30 on the same cores; their cause was not traced.

The service's restrictions were reproduced with `setpriv` and a read-only mount namespace: an unprivileged user, no new privileges, only `CAP_NET_BIND_SERVICE`, port 443, and commands run as root.
Four validators switched, kept their process IDs and the capability, and were ready again. systemd itself was not run.

## What remains

- The test build has the rules of format 5 under another number, so it exercises the switch and no conversion of state. The upgrades from the four releases cover conversions, through the same restart block.
- Wallets do not update themselves. The pause is short only for a wallet that pays in both formats, which each staged release must provide.
- The pause includes a start, which replays up to 60 blocks. It was measured with a small state, and with at most 30 validators.
