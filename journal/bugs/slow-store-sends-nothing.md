# On a slow disk, one list stopped every payment

**Found by** a language-model tester, who delayed each fsync of `wallet run` by 1.1 s (privacy 4).

**Symptom.** Every request missed its packet, while the status said that all packets were answered.

**Cause.** The staged request's mutex was held through the commit that follows the request, and a late request was dropped. An unstarted
list causes that commit in every slot.

**Fix.** That mutex is never held during a commit, and a request that misses its packet leaves in the next one. Progress no longer depends on an
estimate of the commit time.

**Cost.** None in time. A kept request is dropped after two minutes, so that it cannot leave at a reconnection.

**Test.** `client.TestListIsPaidHoweverSlowTheStoreIs`, with commits of up to 13 s.
