# Restored keys from the `init` of 0.3.0 started the chain again

**Found by** a language-model tester, on real processes.

**How it showed.** A quorum lost its disks, unpacked the backups that it had taken after `init`, and ran `genesis install`. Plain approvals then certified a second chain from height 1.

**Cause.** That release's directory has no `keys/origin`, so nothing marked it as a copy, and the installation recorded it as the original.

**Fix.** After the genesis time, such a directory is installed as a copy. It votes once a trusted third has confirmed it, as a new member of a running chain does anyway.

**Cost.** A network with keys of 0.3.0 whose quorum installs the genesis after its time needs `--disk-is-current`.

**Test.** `TestKeysOfAnEarlierInitAreACopyOnceTheChainHasStarted`. The tester's script passes with three and with four restored validators.
