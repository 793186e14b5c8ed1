# Reading the constructions of format 2

## The problem

Format 2 adds an onion on HPKE, half-aggregated signatures, a hedged nonce, a Merkle tree with 16-byte nodes, view keys and
proofs of office results. Each was tested only by its author. A language model that had written none of it read the code
against the published designs and ran outside vectors. **No person has reviewed the code or this reading**, and the authors
were sessions of a model too, so they may share its errors. It is not an audit.

## What was compared

| subject | read | not read | result |
|---|---|---|---|
| HPKE | The editors' source of RFC 9180: DHKEM, key schedule, export, the check for a zero secret, appendix A.2.1 | The rest of the RFC | Conforms |
| Replies along the forward path | The start of the Vuvuzela paper, and summaries by others | Its protocol section and proof | The same idea. There is no cascade and no calibrated noise here, so Vuvuzela's guarantee does not carry over |
| Half-aggregation | The authors' implementation (`novifinancial/ed25519-dalek-fiat`, branch `half-aggregation`), the paper's abstract, the rationale of the draft for BIP 340 | The paper's theorems and parameter analysis | The authors' `Half` variant, with three differences |
| ZIP-215 | An early revision of the ZIP; the vectors of `ed25519consensus` | | Conforms |
| Hedged nonce, sign-to-contract | | RFC 8032 and every other source | No defect by argument alone |
| Salted tree | | SPHINCS+, whose tweaked hash it follows | No defect by argument alone |

Also read: `mixnet/mix`, `suspicion`, the phone's schedule, replies and settlement, `phonelink/shards.go`, the ledger's bodies,
answers, receipts and snapshots, carried codes, and the office's proofs. The assembly kernels were not read.

## Vectors

| input | check | in the repository |
|---|---|---|
| RFC 9180 A.2.1 | Key, nonce, first ciphertext and export, with and without the kernels. Go's copy has the same keys, but only digests of the outputs | `TestKeyScheduleMatchesVectorOfRFC9180` |
| The 196 cases of ZIP-215 | Valid on both backends: in batches of 1, 8, 64 and 196, each as an aggregate, and in one aggregate with 100 ordinary signatures | Run once; the package generates its own 196 |
| 43,264 pairs of the package's edge encodings as key and `R`, with `s` = 0 | An aggregate of one has the reference verifier's verdict, on both backends | Run once |
| `FuzzShardAssembly`, 600,000 inputs | No panic | Yes |

The aggregate has no outside vector, because its coefficients are derived differently from the authors'.

## Findings

Each test failed before its fix. None of the four could create money, pay twice or forge an outcome.

| # | who causes it | what happened | fix | test |
|---|---|---|---|---|
| 1 | a carrier | Genesis has an empty allocation, so the first tree seed was a public constant. The view keys of the first enrolment block followed from it, the account number and the public key. A balance code holds both, so its carrier could decrypt the balance. | Each signed office transaction is hashed into the seed. | `TestViewKeyDoesNotFollowFromGenesisAndABalanceCode` |
| 2 | a carrier | Only a submission's first signature was checked, but its lowest sequence number bounded the pages. With an unsigned transaction of number 0, one code opened the heights of all the payer's transactions. | The transaction with the lowest number is checked. | `TestUnsignedTransactionDoesNotExtendACarriersPages` |
| 3 | a phone or a validator | A request that was labelled like a loop reached a validator of any layer. Once the slot had settled, each got its own call of the ledger on the mix goroutine: 100 packets, 100 calls. The bounds on work apply per call; one search for a key takes 10 ms with 2^20 accounts, on a busy machine. | Only an exit accepts a payload packet, and only with the schedule's label. | `TestOnlyAnExitAnswersRequestsAndOnlyOncePerSlot` |
| 4 | a validator | The office read an item of a list page before it verified the page. A page that ended inside the item caused a panic. | A bounds check. | `TestTruncatedPageOpensNoPartialItem` |

The authors' tests missed finding 1 because their networks start with accounts, and findings 2 and 3 because their packets come
from the real client.

## Arguments that held

- **Coefficients.** As in the authors' code, each depends on the challenges of all signatures, and so on every `R`, key and message.
  Changing one input redraws all of them, which rules out a search for terms that cancel. The differences: 126 bits, not 128;
  SHAKE128 with a domain, not SHA-256 with an index; and a cofactored equation, without which a signature that ZIP-215 accepts
  could spoil an aggregate. The best forgery found takes 2^126 attempts, about the cost of a discrete logarithm on this curve.
  Whether the paper's proof gives that bound for short coefficients was not checked.
- **Bodies.** A section is expanded to the signed bytes before anything is hashed or executed. A proposer can choose the encoding,
  but no field, and no ID, since the challenge covers the encoding of `R`.
- **Nonce.** It depends on the key, the message, the hedge and the commitment, so two signatures share it only if they are equal.
  Giving an old payment to a new sale needs an `R0` with `R0 + H(R0, sale)·B` equal to a given point.
- **Tree.** The salt depends on every leaf, so a proposer cannot prepare a collision, and each hash query has one target because it
  names the salt and the position. A forged path or snapshot needs a second preimage of 128 bits. The preimages of an account's
  leaf and of a recent entry's leaf differ in length.
- **Outcomes.** No way was found to show a seller "paid" or a buyer "void" falsely. Every field of an entry that decides a verdict
  is recomputed from what the chain hashes.
- **Onion.** No key or nonce is used twice, the label is authenticated, and another encoding of an ephemeral key fails to decrypt.

## Known and not fixed

Only the first was run; the others come from reading.

- **The pair quota showed an entry which exit a packet chose** (since randomised; see [mix-quotas.md](mix-quotas.md)). The entry sends the packet, and then exactly one quota of its own to
  exit X through the same middle. One reply is missing if and only if the packet went to X (968 against 969 replies with 24
  validators), and the packet is still delivered. At the design point that tests about 19 exits per middle and slot. Dummy replies
  would not help, since the entry can open the replies to its own packets. An entry that colludes with an exit learns more by
  delaying the packet, but loops can detect a delay.
- **A view key is only as secret as the ledger once was.** (Keys now [rotate](salted-account-tree.md#rotating-the-view-keys).) A former validator or auditor keeps it until the account's key is replaced,
  and with one old signed transaction can read the balance. A registrar can derive those of the accounts that it enrolled before the
  first transaction that it has not seen, and needs a carrier's answer to use them.
- **A carrier can resubmit its code for ever.** It sees the payer's transaction count and each change of the private digest, and so
  when money arrives. Cursors give it the heights of up to 64 earlier transactions. It learns no amount or recipient. The holder of
  a receipt can do the first of these while the transaction is among the last 30 blocks, because `R` alone authorizes that answer.
- **Any one validator, or 2% of the phones, can move the hand-off to its limit of 3.5 s,** since the drain time counts the delays that senders choose.
- **An entry can withhold a suspicion certificate from one phone,** which is then nearly alone in routing through a suspect that is in fact running.
- **128 bits is exact only against an outsider.** The root holds 128 of the salt's 160 bits. A proposer that finds `k` blocks whose salts agree
  in them has `k` targets: about 12 after 2^120 hashes, for a total near 2^124. One that finds another seed with the same whole salt,
  after 2^80 hashes, can serve a snapshot with true accounts from which a validator cannot execute the next block. Either search must
  end before the block is proposed. [The options](salted-account-tree.md#124-bits-against-a-proposer) were costed later.
- A validator can present a rejected key replacement as proof that a key was replaced. That only makes the registrar refuse the key.
