# One ID crashed the wallet, which never opened again

**Found by** a language-model tester on real processes.

**How it showed.** `--id earlier-list-00000000000000` was stored, signing panicked, and every later start called the store corrupt. A crafted sale's ID did the same.

**Cause.** Two kinds of key spell their order ID, and nothing refused the ID zero.

**Fix.** The plan refuses every key with that ID. Loading deletes such an order, which was never signed, so a crashed wallet opens again.

**Tests.** `TestKeyWithTheOrderIDZeroIsRefused`, `TestStoreWithAnOrderOfTheIDZeroOpens`.
