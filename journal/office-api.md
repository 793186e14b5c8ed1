# Authenticating the office and the validator

## Problem

The office submits directly to a validator. Both ends must be authenticated from genesis alone, including a validator
that joined later, and blocks must reach auditors only. The options were compared on paper; only the last was built.

| option | drawback |
|---|---|
| TLS with a certificate authority, or bearer tokens | A second root of trust, and 240 operators who distribute secrets |
| Noise over TCP with the link key | Own framing under HTTP, and role keys converted to X25519 |
| A TLS key in each roster entry | Every phone downloads it and never uses it |
| **TLS 1.3; the vote key signs an ephemeral TLS key** | One signature at start-up, in its own domain, and a certificate extension |

A caller cannot check a new validator's membership before it has the roster changes, and gets those from that validator.
So the proof method, whose data is public and self-verifying, uses a connection without the membership check, and every
other method uses one with it. A refusal on the unchecked connection counts as unavailability, or anyone on the path
could end a run with a status 400.

## What is proven

Money that leaves the payer's account is proven, by the same signed query and Merkle path that a phone uses. The outcome
of an issue, a freeze or an enrolment is a validator's word: its proof is the block's results, which disclose every
other transaction. An auditor's export settles those. A Merkle tree over results would close the gap, at a hashing cost
in every block; it was not tried.

The payer has a role of its own, so the machine that runs payouts holds no key that can freeze or approve.

## Auditing by execution

An export holds the opening allocation and the blocks without their results, and each report executes it again. The
closing balance is then a sum over accounts, independent of the ledger's supply counters. With a million accounts and a
million-row payout (43 MB), verification took 3.8 s and the row report 11.3 s, at a load average of about 45. The cost
grows with the chain, since there are no checkpoints: extending an export also replays what it already holds.

A test flips one bit every 29 bytes of an export, and each flip is refused.

The unproven results and the replay for each report were removed later: see [office-proofs.md](office-proofs.md).
