# An entry with mix keys censors its phones

[A later fix](bugs/censoring-entry.md) dropped the second constraint. Before it: four designs were built and measured, and none meets the constraints, so the phone is unchanged. The
[thirteenth pass](format-3-review-mix.md) found the defect. The constraints:

1. Nothing that a phone does depends on its payments.
2. The healthy p99 and data use do not rise.
3. Less than a third of the stake gains no practical way to move phones off honest entries.

## The defect needs fewer mixes than first reported

With a share *f* of both layers, an entry opens the outer layer of *m* = 1 − (1 − *f*)³ of the packets, and the body of *r* = *m*². The first
reproduction answered *r* of the probes. An entry can answer more:

- If it reads the request, the other packet of the pair is the probe, which it forwards: 1 − (1 − *r*)².
- It needs no exit. Unanswered packets [reuse three exits](resend-paths.md) and a probe draws a fresh one, so the outer layer distinguishes them.

`connection.TestKnownLimitEntryWithMixKeysCensorsItsPhone` does both. It forwards only certain probes, so these are lower bounds. Layers have 40 mixes.

| colluding middles + exits | 0 | 2 + 2 | 4 + 4 | 6 + 6 | 8 + 8 | 13 + 13 | 4 + 0 | 6 + 0 | 8 + 0 | 10 + 0 | 13 + 0 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| phones of 12 answered in 360 slots | 12 | 12 | 11 | 1 | 0 | 0 | 12 | 9 | 7 | 2 | 0 |

## Designs

The hypothesis: a censor must lose 1 − *r* of the probes for ever if the pair discloses nothing, while an honest entry loses them only until it bypasses the droppers.
A cumulative score then replaces ten losses in a row, and every packet has a probe while the score is positive.

| design | the pair | score for a loss, an answer; limit |
|---|---|---|
| `path` | shares its middle and a fresh exit | +1, −1; 20 |
| `middle` | shares its middle, without that middle's alternatives | +3, −4; 60 |
| `bare` | shares its middle and a fresh exit, without any alternatives | +1, −3; 30 |
| `independent` | has independent paths, without the middles' alternatives | ten in a row |

The code is in commit be29079 (`TestMeasureProbeDesign`). Each cell is one run of 12 phones for 360 simulated slots, with the production mixes,
12 middles and 12 exits. The weights were not tuned.

| censored phones answered, and their slots | 1 + 1 | 2 + 2 | 3 + 3 | 4 + 4 |
|---|---|---|---|---|
| current | 9: 20 to 281 | 0 | 0 | 0 |
| `path` | 12: 27 to 55 | 12: 36 to 71 | 12: 58 to 244 | 0 |
| `middle` | 12: 27 to 55 | 12: 27 to 87 | 12: 34 to 108 | 12: 39 to 182 |
| `bare` | 12: 37 to 60 | 12: 37 to 64 | 12: 45 to 81 | 12: 49 to 97 |
| `independent` | 12: 17 to 114 | 12: 28 to 307 | 5: 28 to 170 | 1: 235 |

At an honest entry, the validators' probes and bypass were enabled. Each design faced the dropping strategy that seemed best on paper; there was no search.

| dropper | strategy |
|---|---|
| by default | Drops 55%, which is below the two-thirds that cause a bypass, and every packet that it gets as an alternative |
| in a layer where the pair has no alternatives | Drops everything, since a bypass loses the pair too |
| a middle under `path` | Drops two packets with the same entry and exit, which the entry's probes rarely are |

| phones that left an honest entry (share of probes answered) | 2G, no droppers | 1 + 1 | 3 + 3 | 4 + 4 | 4 + 4 on 2G | 5 + 5 | 6 + 4 |
|---|---|---|---|---|---|---|---|
| current | 0 (0.98) | 0 (0.90) | 0 (0.78) | 0 (0.77) | 0 (0.77) | 0 (0.68) | 0 (0.65) |
| `path` | 0 (0.99) | 0 (0.87) | 0 (0.68) | 1 (0.54) | 0 (0.57) | 10 (0.46) | 12 (0.41) |
| `middle` | 0 (0.99) | 0 (0.87) | 0 (0.67) | 0 (0.57) | 0 (0.56) | 2 (0.45) | 7 (0.42) |
| `bare` | 0 (0.99) | 0 (0.83) | 0 (0.58) | 0 (0.44) | 0 (0.46) | 0 (0.32) | 1 (0.33) |
| `independent` | 0 (0.99) | 0 (0.89) | 0 (0.65) | 0 (0.54) | 0 (0.55) | 0 (0.46) | 4 (0.41) |

With three equal layers, the last two columns are 28% of the stake. The 2G link had loss bursts of 150 ms, and no design discounted them.

## Why none was chosen

**Any shared hop makes probes depend on payments.** A faulty middle that reads an account's request, with an exit's key, drops that entry's other packets of the slot.
A probe on the same middle is then lost, and its phone sends more probes, which an observer of its link sees. With 4 + 4 mixes, an honest entry and one phone that always had a request:

| probes lost | current | `path` | `middle` | `bare` | `independent` |
|---|---|---|---|---|---|
| the paying phone | 0 of 16 | 10 of 36 | 5 of 27 | 5 of 27 | 0 of 16 |
| 11 idle phones, with 16 or 17 probes each on average | 1% | 3% | 3% | 2% | 2% |

So `path`, `middle` and `bare` break the first constraint, at honest entries. `path`, `middle` and `independent` break the third, and `independent` does not end censorship from a quarter on.
By reading, `path` and `bare` also show a withheld payment to a fresh exit with every probe, and packets without alternatives lose failover and bypass. Latency was not measured.

Wrong guesses: that a bypass ends an honest entry's losses, since a mix can drop under two-thirds for ever; and that radio loss would need an exemption.

A censored user sees Unconfirmed, loses no money and has a [workaround](../docs/wallet.md#pay-an-account-number) (`client.TestCensoredBuyerCancelsAndPaysThroughACarrier`).
A user whom a design exposes sees nothing. These runs do not prove that no design exists.

## Not built

A probe without alternatives that *replaces* a payload packet shares no hop. It is indistinguishable only if some payload packets also lack alternatives and draw a fresh exit,
and it delays one packet in 23 by a slot, which breaks the second constraint. Using it only after an ordinary probe is lost would avoid that. It would still weaken the reuse of exits, so it needs the privacy audit first.
