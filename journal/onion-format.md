# Onion format: KEM Sphinx with a shortened reply block

## Problem

At the design point, 6,000 packets a second each make five hops: 30,000 unwraps and 6,000 envelopes a second. A packet
has 1,024 B, and every byte of header or reply block is taken from the transactions, which decides how many slots a long
list needs.

## Space

| Layout | Reply block | Body |
|---|---|---|
| full 171 B reply header, first hop, delay, 16 B reply key | 191 B | 646 B |
| reply key derived from the exit's shared secret | 175 B | 662 B |
| **and the reply header's padding derived too** | 131 B | 706 B |

The reply has two hops but must look like a three-hop packet, so 44 B of its header are padding. The padding has to be
pseudorandom (zeros would tell the last hop the path length) and the MACs cover it, so it cannot simply be left out. But
the sender may choose it: it picks the plaintext whose outermost ciphertext equals keystream that the exit derives. The
exit learns nothing, since it saw those bytes anyway. This is our own construction and has had no outside review.

Classic Sphinx, with one blinded key for all hops, would save 64 B in the header and 32 B in the reply block, and cost a
second scalar multiplication at every hop. We did not build it; X25519 is 55 to 90% of an unwrap, depending on the batch.

## Time

Microseconds on one core of a shared 2.8 GHz Zen 5 virtual machine.

| Version | Unwrap, batch of 1 | of 4 | of 8 | Envelope |
|---|---|---|---|---|
| libraries, machine nearly idle, one run | 51 | 42 | 43 | 326 |
| `purego` build, load average 27, minimum / median | 51 / 78 | 51 / 76 | 51 / 76 | 341 / 421 |
| kernels, same session | 32 / 45 | 11 / 15 | 7.3 / 10 | 47 / 58 |
| kernels, load average 105 | 40 / 58 | 13 / 18 | 8.9 / 12 | 52 / 79 |

The goals were 60 on libraries and 15 with kernels. The first holds with the libraries' assembly on an idle machine. The
second needs four or more packets per call: **a packet unwrapped alone gains almost nothing**, so the mixer's batching
window, not the kernel, decides the cost in a running network.

An envelope's five variable-base and five fixed-base multiplications take one pass each through the eight lanes. That is
why all public-key work is in `NewEnvelope` and is not done hop by hop.

## Choices that were not measured against an alternative

- **The ephemeral key is hashed into the seed.** X25519 ignores the top bit and small-order components, so several
  encodings give one secret. With the key in the hash, each variant fails the MAC. A test flips every header bit.
- **The slot is in every hop's instruction**, at 4 B a hop. It lets a mix forget replay tags after a few slots.
- **The MAC is prefix-keyed SHA-256**, not HMAC. The input has a fixed size and the output is truncated, and it needs
  no allocation.
- **Adiantum stays**, though its key set-up allocates about 2 KB per packet. With the pure Go ChaCha20 of the key
  derivation, the symmetric work is about 3.5 µs of a batched unwrap, nearly as much as the X25519. All of it is 0.1 core
  at the design point, which does not justify a home-made wide-block cipher.

## Checks

A separate Python script, using the `cryptography` package, reproduced the MACs, replay tags, next headers and reply
padding of the committed vectors. It did not cover the Adiantum layer.

# Format 2: two HPKE layers

Commit `8dc0377` is the last with the KEM Sphinx format above.

## Problem

A phone's budget of 0.6 MB an hour is 1,667 B per slot, in both directions and with all headers. The old packet alone took
1,088 B up, and its reply and beacon 1,330 B down.

## Where the bytes went

| step | packet | reply | why it is safe |
|---|---|---|---|
| 8338c1c | 1,024 B | 853 B | |
| no reply block ([reply-path.md](reply-path.md)) | 893 | 853 | |
| no layer for the entry | 836 | 853 | The phone's Noise session already encrypts to the entry, drops replays and has forward secrecy. Tor's first hop makes the same saving. |
| AEAD layers in place of a MAC, a wide-block cipher and 16 zeros | 810 | 852 | Layers are stratified, so a mix knows its position and a packet may shrink. |
| 400 B of request and 480 B of answer | **505** | **496** | [ledger-confirmation.md](ledger-confirmation.md) |

With AEAD layers the first honest mix drops a tagged packet. Sphinx carries an altered payload to the exit, which let an entry
and an exit recognise a packet by destroying it. The shortened reply block, our own unreviewed construction, is gone.

## Header kinds

Microseconds on one core at a load average of 15 to 18, median of three. The blinded header is in `blinded_test.go` of commit 1a29275.

| header | packet | unwrap in eights: kernels / libraries | all mixes of a round trip | phone: kernels / libraries |
|---|---|---|---|---|
| KEM Sphinx, five hops | 1,024 B | 7.3 / 41 | 36 / 205 | 46 / 243 |
| **one HPKE key per layer** | 505 B | 9.1 / 36 | 18 / 72 | 46 / 95 |
| one blinded element, as in the Sphinx paper | 473 B | middle 12.6 / 70 | 22 / 106 | 77 / 156 |

Blinding saves 32 B, which is 2% of a phone's data and 10 ms at the entry's uplink. It doubles the middle's cost on machines
without AVX-512, and it is no longer RFC 9180, so there would be no outside implementation to test against. With five hops,
as the design document assumed, it would have saved 128 B and won.

I expected HPKE's seven HMACs to be lost in the noise. With the kernels they are half of an unwrap, and an envelope for two
hops costs what one for five did, since both take one pass through the eight lanes. It is 7 ms per mix and slot.
