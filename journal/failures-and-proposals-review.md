# Review of proposals, upgrades, cut links, overload and service hours

A language model that wrote none of this code read the changes since `f4987e04` against the promises, the invariants and the fault model. It ran no load test.
A *bug* needs only ordinary use or less than a third of the stake. A *limit* needs more, or is a cost that the manual states.

## Bugs

| # | find | evidence | outcome |
|---|---|---|---|
| 1 | A payer could find its payee's exact balance. | A test found 995,680 in 0.07 s. | The item's preimage holds the view key. |
| 2 | An entry could keep a phone at one slot in eleven for ever. | 9 packets in 96 slots, in 6 of 6 runs | The answer to a query for room counts whatever the Share is by then. |
| 3 | An entry could put a phone to sleep at noon, past the confirmation. | 6 of 6 runs | A sleep needs six height queries, and not only six slots. |
| 4 | A payment could leave in a closed slot. | 6 of 6 runs | The slot is checked again once it is fixed. |
| 5 | One member's move could break every operator's `roster` and `restart` commands. | A test | An address must be valid UTF-8. |
| 6 | With a third of the stake on standby, no staged upgrade could pass. | Reading | Validators check that the approvers vote, outside the chain. |
| 7 | The page's token passed for `PUT /upgrade/approve`. | Reading | It is compared with the route's pattern. |
| 8 | 18% of the stake could trace every packet of half of the phones. | A test of the directory | Each entry [keeps half of its paths](cut-links.md#a-bound-that-holds-for-any-reports). |
| 9 | Middles could drop packets on links that nobody probes. | A test of the directory | Open, as a known issue |
| 10 | One middle could give every phone a full beacon in every slot. | Reading | After a burst, the header's groups change in one block of four. |

**1.** A received item had just gained the balance, to end a wrong answer. Its digest held no secret, every answer holds the tree's salt, and in a quiet block the payee's item is the sibling of the payer's.
The accumulator beside it hides nothing if the payee's earlier entries are payouts, which can be guessed. The sent count had leaked in the same way before. A hash in a Merkle path discloses whatever its preimage lets one enumerate.

**2.** The phone asks a backup for room when the first partial Share of a period arrives, and used to ignore the answer unless the Share was still partial. The entry chose both instants, and withdrew the Share for one round trip.
A second reading found that a Share in a new handshake with the same entry was not counted as overload either.

**3.** The confirmation was a duration, in which the ordinary search was expected to ask other entries. That search pauses while the entry is silent, and a Share makes ten slots of silence no fault. Each feature was right alone.
My first test passed without a fix, since a single query to an honest entry suffices. It failed once the other entries answered only after eight slots.

**4.** A packet was marked as closed when it was announced, but its slot moves if it is skipped or the session is lost. It then left while few phones were online.

**5.** JSON replaces each invalid byte with three, so the commands read an address of over 255 B and refused the roster. That included the proposal to remove the member. Until moves, every address had come through JSON and a quorum.

**8.** The bound on an entry's cuts did not apply to middles that most entries report. So 41 of 80 entries left their phones one middle, which left them one exit, and all probes were answered.
After the first fix they could still select the middle, and that one half of the exits. With 37 malicious exits, which makes just under a third of the stake, 37 of 40 of those packets were traced (derived).

**9.** Entries skipped the links that a middle had *reported*, and phones avoided only those that fitted the header's eight groups. With 8, 16 and 27 middles that each report 40 random exits, 0.6%, 5.3% and 12.5% of the paths in use were in the first set and not in the second.

Finds 2, 3 and 9 have one cause: a rule relied on another mechanism's usual behaviour, which the faulty party controls.

## Limits

| limit | stated in |
|---|---|
| A faulty proposer can apply an approved removal without the check of the history. | `docs/operator.md` |
| Faulty members that fall silent and return can keep closing the network's proposal to remove absent ones. | `docs/operator.md` |
| Each move adds about 750 characters to invitations and receipts, and 80 faulty members can make 160. | `docs/operator.md` |
| A faulty backup can draw single phones away from an overloaded entry. | `docs/protocol/overload.md` |

## What held

These were read, and no schedule against them was found.

- **Proposals.** A motion cannot be replayed or reordered, an approval does not outlive its vote key or pass to a reused ID, and a move changes only its signer's address. A phone still needs the old roster's certificate for each transition.
- **Upgrades.** Only a file that the operator uploaded is run, and no ordinary round is voted in after the block that schedules the switch.
- **Old formats.** The new flags and sections use bytes that were invalid before. The tests that open the fixtures of formats 1 to 4 passed in `chain`, `node`, `client` and `reconcile`.
- **Provisional and early replies.** The two masks have different nonces and are each used once, and each release holds every circuit.
- **Substitute relays.** No set that a proposer can name empties the list of turns, or takes an honest relay over its memory limit.
- **Standby, and the choice of proposers.** The bounds that the code states follow from it, also if faulty members announce different distances to different peers.
- **Balances.** The log of debits gives the same amount in any order of proofs.

## Not examined

- The Android package, the network's page and its scripts, the office's cache of payouts, and the SHA-256 assembly.
- The second receive queue and the limit on a tick's duration, which landed during the review.
- Whether datagrams from outside can raise an entry's measured cost, and so make it announce a Share.
- Whether floods from faulty entries can make honest entries report an honest middle, beyond the existing tests.
- The timing of sweeps, and the locks of the restart rounds when operators restart in the old format after an upgrade's block.
- Any behaviour under load, and the privacy audit's figures.
