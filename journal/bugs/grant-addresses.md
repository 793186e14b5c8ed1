# A grant's addresses identified its phone

**Found by** a language-model tester (privacy 10 and 11).

**How it showed.** A phone that reached no entry sent lookups to the four addresses of its grant, in order. Packet headers and the grants identified 18 of 18
phones that had never paid. Whoever handed over a grant could also insert an own host, which the phone contacted after each outage.

**Cause.** Each `registrar enrol` drew its own addresses, nothing authenticated them, and they stood beside the account number.

**Fix.** A phone contacts only members of its latest verified roster. Grants carry no addresses, and those in older grants and in stored credentials are not read.
A third random member takes their share of the lookups.

**Cost.** The addresses let a phone join after every validator that it knew had gone. That now takes a public file of certified transitions:
`registrar rosters`, then `wallet rosters` or `ImportRosters`. Whoever supplies the file can only cut it short. That selects an older certified roster until the phone's first lookup.

**Rejected on paper.** Addresses that the token authority signs: it could sign one list per person. Transitions in every grant: they outgrow a QR code after three changes,
and their number would mark the phone.

**Other values that could be unique.** The account number only enters requests. The invitation's role proof is verified and then discarded. The token certificate remains: a token
authority can certify one key and expiry per person, which the entry then sees. A phone cannot detect that without a list of certificates on the chain, and was not given one in this round
(`client.TestKnownIssueTokenAuthorityCanMarkOnePhone`). That list was not built. It needs an office transaction for each period, and voids every earlier invitation. It would also only narrow
the leak: renewal needs two periods that overlap, and the authority can give the later one to a single person first.

**Tests.** `client.TestGrantDoesNotAffectDestinations` fails in all three cases without the fix. `TestOnlyCertifiedRostersAreImported` covers the replacement.

**A wrong account number** in a grant left the wallet unsynchronized, without an error: no exit answers a query for another key's account. The first query now names only the key, as that
of a restored wallet does, and a proof of another account stops the wallet with `ErrWrongAccount`. It costs the exit one pass over the accounts per batch with such a query.
Test: `TestGrantWithAWrongAccountGivesAnError`.
