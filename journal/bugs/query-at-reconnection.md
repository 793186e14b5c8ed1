# A balance request left at the reconnection

**Found by** a language-model tester, by reading; the test reproduced it.

**How it showed.** 5 of 5 phones that were asked for the balance an hour before their signal returned sent the query within four slots. It names the account to an exit, which can match it with the phone if it also watches the links.

**Cause.** Only orders were delayed after an outage.

**Fix.** The rule of `SendDirectly` applies: an outage that lasts for over two minutes after the call delays the query by a random online time. Another call sends it at once, and the page offers one (`Balance.QueryDelayed`).

**Cost.** The answer can take up to an hour of online time. A request from the last two minutes of an outage still leaves at the reconnection, like one that the user makes just after it.

**Test.** `client.TestBalanceRequestOfAnOutageIsDelayed`.
