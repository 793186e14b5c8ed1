# Anonymous sign-ins blocked every sign-in

**Found by** a language model's design review, with a unit test.

**How it showed.** After 300 abandoned sign-ins, a valid one took 21 s in place of 0.1 s. An invitation waited in the same queue while it held the records' only writer.

**Cause.** Every password hash waited for one mutex, in a queue without a bound, also after its caller had gone. A request's body had no timeout.

**Fix.** Each remote host, or IPv6 /64, has a queue of 16 sign-ins, of which one at a time joins the common queue. A flood from one host therefore delays another's sign-in by one hash. A sign-in whose context has ended leaves the common queue, and setting a password does not join it. A body must arrive within a minute unless its request is authenticated.

**Considered.** Cancellation alone does not suffice, since a form with an ID outlasts its connection so that a double click gets the first click's result. A limit on connections would let an anonymous client evict an upload.

**Cost.** Staff behind one proxy share a queue, so a flood through that proxy gets their sign-ins refused while it lasts. Two hosts share one with a probability of 1 in 256.

**Tests.** `TestFloodOfSignInsFillsOnlyItsHostsQueue` and `TestOnlyAnAuthenticatedBodyMayTakeAnyTime`.
