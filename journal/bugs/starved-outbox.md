# Codes without an answer starved a seller's payments and queries

**Found by** language-model testers, on real validator processes (wallet 12, record 4, money 14).

**Symptom.** With 55 void codes of one buyer, a seller sent nothing else for 1,400 slots. Ten such codes kept `RequestBalance` pending. A
code behind 400 later transactions took 260 slots.

**Cause.** The outbox chose the group with the longest-due item, but served that group by ID, so one item stayed the longest due. A balance
query got only empty packets. The backoff counted sends whose replies made progress. No carrier could learn that a code had expired.

**Fix.** Turns replace priorities.

- A group that has had a packet goes to the back, and its unanswered items rotate.
- Items with four sends and no progress share one packet in four. The wallet's own group waits for at most two packets, and any query for three.
- A page that extends a scan resets the count. Overdue codes store theirs, so sessions of one packet rotate too.
- A page may hold the entry that bounds a code's range. The carrier then proves the expiry, and the code is `cancelled`.

**Tried.** Always disclosing that entry let a carrier read the whole opaque history, one cursor at a time.
`TestUnsignedTransactionDoesNotExtendACarriersPages` caught it. At a cursor, only the entry that is exactly 64 lower is disclosed. If the
buyer skipped that number and a page ends just there, the code stays `unconfirmed`. So does a code that is forged or whose key was replaced
before it executed: proving that needs the account's key, which is in the private half of its leaf.

**Cost.** One commit per packet that holds an overdue code. A carrier sees one more opaque entry.

**Tests.** client/turns_test.go, `outbox.TestEveryCarriedItemAndTheOwnGroupKeepGettingTurns`.
