# One payout file crashed the console at every start

A language model found this on release 0.5.0, by reading, and confirmed it with real processes. The rows of a valid 193 MB file exceeded SQLite's memory, the library panicked, and the job stayed pending.
A connection that `database/sql` opened by itself also had a quarter of the intended memory.

**Fix.** The connector sets the memory limit, and a value above a quarter of it is refused with an explanation. A job's panic is stored as its failure. Each attempt of an upload is counted before it starts, and the fourth after three crashes fails.
Counting the attempts of every job was dropped: a freeze must not wait for a write, and repeated kills must not make the console give up a payment.

**Tests.** `TestEveryConnectionHasTheMemoryLimit` and `TestUploadThatPanicsOrEndsTheProcessFails`.
