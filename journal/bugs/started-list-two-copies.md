# Two copies paid the later rows of one list

**Found by** language-model testers (money 4).

**How it showed.** A phone lost its signal during a list. A restored copy paid the missing rows after `resolve pay`, and the first phone paid them again when it reconnected.

**Cause.** The ledger checks only a list's first part, and the first phone had already signed later ones.

**Fix.** Releasing a held order skips to 127 above the other copy's latest full part, which closes every number that the copy can have signed. It then finds a foreign entry and holds its rows. The skip removes the collision that would have shown rows paid in the meantime, so the order first waits for a new proof. It can also drop order records, so parts that the history shows as executed get their outcomes from there.

**Cost.** The release waits for the unread history and two slots. It voids the wallet's own open codes, and shows a gap in the ledger.

**Tests.** `TestSignedPartsOfAnotherCopyDoNotPayRowsThatTheUserResolved`.

**Second fix.** Nothing was skipped while over 256 entries were unread, and a copy that reconnected within two slots of the release was not stopped. The ledger now
[checks every part](copies-pay-twice.md). The skip remains for the parts that 0.3.0 has signed, and for lists without `HasRandomKey`.
