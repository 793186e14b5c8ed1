# An unlocked wallet discloses payments that it has pruned

**Found by** a model's reading. It is open.

**How it shows.** The credentials of a seized, unlocked wallet open an empty store, which reads the account's whole sent history from the network.

**No fix exists for these credentials.**

1. The stored credentials determine the recovery phrase: `Credentials.GetRecoveryPhrase` is a released call, and each released store holds the seed.
2. Validators know a wallet only by its signatures, and a restore needs no more than the phrase and any device token. So they answer the seizer as they answer a restored owner.
3. A restored wallet must learn whether the lost phone has paid an ID or a list's account, at any age. Otherwise it [pays them again](key-paid-again.md), or holds every order for good.
4. Even a yes or no for one account discloses all recipients, since there are at most 2^21 accounts.

Hiding old payments from the seizer thus means duplicate payments after a restore. A key replacement ends the access.

**Test.** `TestKnownIssueUnlockedWalletDisclosesPrunedPayments` is expected to fail.
