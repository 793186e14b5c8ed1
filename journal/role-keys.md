# Changing role keys, and expiring proposals

## Problem

Genesis fixed the role keys. A stolen registrar key worked for ever, and one approver leaving ended all payouts. Proposals never
expired. The options below were compared on paper; only the chosen ones were built.

## Role keys

The roles are ledger state, changed by two approvers like everything else that approvers do. A higher threshold would add little,
since two approvers can already issue money, and a quorum of stake can replace all keys. That replacement applies at the end of its
block, so that a change which the old approvers put in the same block does not survive it.

A full block admitted office transactions smallest first. A stolen registrar key could then have kept its own revocation out with
freezes, which are smaller. Role changes now go first.

The API first kept refusing unknown keys in the TLS handshake. In TLS 1.3 the client finishes first, so the alert raced with its
first write, and a test saw "closed pipe" where a revoked person should read "has no role". The refusal is now a status 401, and such
a connection stays in the pool of unauthenticated ones.

## The token authority

A phone checks the invitation's authority before it has ever connected. Without that check, a registrar could give one person a
period of their own, and an entry could recognise its token.

| option | why not |
|---|---|
| The old authority endorses the new | Useless when the old key is lost or stolen |
| The phone accepts any authority, and entries enforce | A registrar and one entry could then tag a phone |
| Only stake changes it | The phone learns roster changes only after it connects |
| **The invitation carries a proof of the role keys from genesis** | Chosen. It grows with each roster change, and can outgrow a QR code |

Several authorities can hold the role at once; otherwise replacing one would cut off every phone. The proof shows that a key once had
the role, not that it still has. The registrar's command and the entries check that. Offline approvers use the same proof.

## Expiry

A header's slot is the proposer's claim and no validity rule, and an offline approver does not know the height.

| time | why not |
|---|---|
| Height, against a deadline in slots | The height falls behind with every halt, for good, so proposals would live ever longer |
| This block's slot | One faulty proposer executes an expired proposal, or voids a valid one |
| The highest slot so far | One faulty proposer voids all proposals for ever |
| **The median of the previous five slots** | Chosen. It lags by three blocks, and needs three faulty proposers among five to move |

An expired proposal executes with a rejection, and is not left out of the block. Only then is "it expired and did nothing" proven,
which an approver must know before signing the same issue again.
