# One flipped bit stopped a mix, or halted the chain after a blackout

**Found** by a language-model tester, on real processes of 0.5.0.

**How it showed.** A changed digit in `mix-slots.json` made the mix refuse every packet for up to an hour. Damage to `origin.marker` made a running validator call its directory a copy, so the next blackout halted a network of three. `storage verify` reported neither.

**Cause.** Those files and `keys/origin` were plain JSON, so damage was either believed or taken for a restore.

**Fix.** Each holds its value twice, with checksums, and `storage verify` checks them. A running validator also replaces an origin file whose two lines are both damaged, if its signing files are still the same.

**Tried and dropped,** on paper: one copy with a checksum. Damage while the validator is stopped would still have to count as a restore.

**What remains.** A file that 0.5.0 wrote is believed once, at the first start after the upgrade.

**Tests.** `TestEveryFileOfAValidatorHasAVerifiedChecksum`, which lists the directory, `TestDamagedSmallFilesStopNeitherAMixNorTheChainAfterABlackout` and `TestSmallFileSurvivesAndReportsEveryFlippedBit`.
