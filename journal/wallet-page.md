# The wallet page

## Problem

A page on loopback that can spend money is reachable by every site in the browser and every user of the device. Its
wording decides whether people pay twice, or hand over goods for nothing. The first page was built around lists and
account numbers. Most aid is spent in a shop, by people who read little and often have no signal.

## Access, and an address that lasts

| option | verdict |
|---|---|
| Session cookie | Cookies are not separated by port, so another user's server on 127.0.0.1 would receive it. Not built. |
| Secret path, new at each start | The first design. Every restart broke the bookmark and the open tab. |
| Fixed address and a passphrase page | A program on the port could imitate that page and take the passphrase, which is worth more. Not built. |
| **Secret path and port kept in the encrypted store** | Chosen, with a Host check and a cross-origin post check. |

The cost: a program that takes the port while the wallet is stopped receives the secret if the user opens the bookmark
then. Two measures narrow that. A start that finds the port taken draws a new secret. The requests that an open tab sends
by itself use a second secret, which lasts one run and cannot pay. Commands use a Unix socket in the wallet's directory.

## Double taps

The old browser test used a double click, whose two events reach the same page. A person's second tap comes 100 to 250 ms
later and lands on the next page. The idempotency key did nothing against that, since the second button is another action.

| option | verdict |
|---|---|
| Never put two actions in one position | Positions depend on font size, warnings and scrolling. Not built. |
| Cover each new page for 500 ms | It also drops a deliberate tap elsewhere. Kept for browsers without script. |
| **Ignore a tap within 500 ms and 60 px of the last one, across pages** | Chosen. A control that appears on a slow page or by a live update is also ignored for 350 ms. |

The 60 px rule failed once in about ten browser runs: after a double tap the buyer was one page too far. The likely cause
is that the second tap was scaled by the new page's provisional zoom (360/980), which puts it on exactly that button; six
traced runs did not reproduce it. A closing keyboard also moves the viewport, so on a new page a touch is now ignored
wherever it lands.

Cancelling and repeating a payment also take two different controls, and the server checks the repeat. The browser tests
now tap every control twice, with touch events 100, 175 or 250 ms apart. A screenshot showed such a second tap on "Yes,
pay" under a duplicate warning. With the guard removed, the test fails where a double tap opens and closes the cancel section.

A test that also runs on 8338c1c (`doubletap_test.go`, copied with `phone_test.go` and `browser_test.go`) taps each button at three
heights. There it cancels two of three lists, and confirms one of three repeated payments past the warning. The first attempts had tapped
only the centre, and with one warning the second tap lands on "Do not pay". A repeat that also exceeds the balance has two, which move
Confirm under the finger.

Every post redirects to a page that reads an immutable draft, which ended the browser error on Back. Wrong guess: that
`Cache-Control: no-store` makes Back reload. Chromium restored the review of a payment that was already made, so the script
reloads it.

## Reading codes

Simulated camera frames, 40 per cell: the code fills 55 to 80% of the height, with up to 14 degrees of rotation, mild
perspective, blur, noise and JPEG. The figures are frames read. No real camera was tried.

| characters | gozxing, 640 px | gozxing, 1280 px | piglig/go-qr, 640 / 1280 px |
|---|---|---|---|
| 70 (a request) | 40 | 39 | 6 / 7 |
| 170 (a payment) | 40 | 40 | 5 / 1 |
| 450 | 34 | 37 | 1 / 1 |
| 650 | 26 | 35 | 1 / 0 |
| 1,200 (a receipt or an answer) | 12 | 27 | 0 / 0 |

go-qr has the newer release (2026 against 2021), but read few of these frames, so gozxing was chosen. A receipt has about
880 characters, and more after validator changes, so a code is shown in parts of at most 420, each for 400 ms.

Wrong guess: that a clean, still picture always reads. One browser run in twelve stayed at "2 of 3" parts: the detector
misses certain codes at a given scale, every time. Random codes, as a 304 px screenshot in JPEG and as the encoder's own file:

| decoder | screenshots missed | files missed | time for a 1280 px frame without a code |
|---|---|---|---|
| one pass | 272 of 1,800 | not run | 24 ms |
| three scales | 2 of 600 | 5 of 600 | 226 ms |
| **four scales, each also turned by half, and a pass without the detector** | 0 of 1,800 | 0 of 1,800 | 100 ms, as frames take the eight variants in turn |

A 12-megapixel photo takes 0.4 s.

## What "Paid" means to a seller

A proof that a code executed is not enough, since a returning buyer can show last week's. A sale has a random id that the
buyer's signature commits to, and takes one code. A code scanned outside a sale is carried, but never called paid.

A buyer may also pay directly. The ledger does not hold the sale's id, so that payment is listed as an arrival with its
sender and time. Arrivals need queries, and I expected them to compete with the carried payment for the seller's one packet
a block. They do not: over 20 sales on an in-process network, scan to proof took 2 to 11 s with them and 3 to 12 s without.

Played as a queue, that design failed in five ways:

| what happened | change | rejected |
|---|---|---|
| A spent code gave "ask the buyer to scan again", or a fresh green Paid through a link | The wallet reads the sale from the code, and shows an amber "Already paid" with its time. Another open sale's outcome is amber too. | A warning beside a green tick: people act on the colour. |
| Two buyers scanned one request, and the second was refused | The seller chooses, and the second code becomes a sale of its own. | A new request, which leaves the buyer with two open codes. Taking it unasked, since two people may pay one bill. |
| A direct payment left the sale "Not paid yet" | The seller compares the account number and accepts the arrival, which then serves no other sale. | Matching by amount: in a queue with one price, it gives the goods to the wrong person. |
| The 51st sale pushed out an open one | Only finished sales are pruned. 1,000 open ones are a stated limit. | |
| Home showed the old balance after Paid | It shows the sale under the balance, and sends one query. | Adding it to the figure: the proof gives no exact height, so it could count twice. |

Wrong guess: that a sale's code could be "the first that has not failed". If the first buyer's code fails while the
second's is paid, the page of the first turns green. A sale now belongs to one account.

## Languages

Messages are in one TOML file per language, with numbered arguments. `x/text/message` and go-i18n were not needed: their
work is plurals, of which Arabic has six, and wording such as "Rows paid: 2 of 3" avoids them.

Amounts have one notation everywhere, `1 250.50`, with Western digits. A buyer and a seller compare screens in different
languages, and `1,250` means two things. In Arabic every argument is a Unicode isolate, and the browser test checks the
drawn position of each character of an amount. Erasing asks for the account number, which replaced an English word.

## ARM

I expected 32-bit arithmetic or alignment faults, and found none: the phone's packages passed under qemu-user at the first
run, as did its dependencies on 32-bit arm. The end-to-end test therefore uses amounts above 2^32 minor units. Emulation
says nothing about speed, battery or weak memory ordering.

## What the screenshots and the browser test changed

- A buyer who scanned an older receipt saw a green "Paid" for the older payment. The scan now names the payment it expects.
- "New sale" was below the receipt and off the screen, and the receipt page led with a transaction hash.
- On an offline wallet the balance's time was in the server's zone, next to payments in the browser's.
- The buyer's and the seller's codes had the same layout. They now differ in colour, outline and arrow, as their buttons do.
- A notice above "Another sale is paid" pushed the receipt off the screen, and the language buttons were below every list.
- A narrow space between thousands was hardly visible, so it is a full no-break space. An Arabic error had an English line under it.
- Earlier: a row that the ledger skipped as already paid was red and "Rejected", which invites paying it in cash.

## Timing

One run each at a load average of 40 to 60 on 32 cores. Large is a history of 50 lists of 9,000 or 10,000 rows. Commands
include about 0.06 s to start the process and the measuring shell.

| | small | large |
|---|---|---|
| `sell`, `pay` with a code | 0.06 s | 0.06 s |
| `pay-list` of 10,000 rows, until queued | 0.15 s | 0.13 s |
| `status`, rows sent as JSON (three runs) | 0.06 s | 0.82 to 0.89 s |
| `status`, formatted in the wallet process (three runs) | not run | 0.07 to 0.09 s |
| home page | 2 ms | 32 ms |
| `mobile`: `ParseList` of 2 and 10,000 rows | 0.2 ms | 17 ms |
| `mobile`: `Pay` with a code | 3 ms | 1.5 ms |
| `mobile`: first offline call after unlocking | 1 ms | 490 ms |
| `mobile`: `CreateSale`, as the first write after unlocking | 2 ms | 250 ms |
| `mobile`: `ListPayments` | 0.3 ms | 230 ms |

`status` was the worst gap. The last three remain: they load, store or encode every row of the history.

After the checks for repeated rows and the new sale records, one run each at a load average of 90, on an offline wallet. Large
is a list of 9,900 rows, 990 open sales and a message of 220 kB. Starting the process took most of the time.

| | small | large |
|---|---|---|
| `pay-list`; refused as a repeat; `--missing` | 0.19; 0.20; 0.16 s | 0.33; 0.20; 0.22 s |
| `pay` of an account; of a request in a message | 0.15; 0.16 s | 0.17; 0.25 s |
| `sell`; `collect`; `close-sale` | 0.26; 0.17; 0.21 s | 0.22; 0.21; 0.18 s |
| `status`; `balance --carry`; `cancel --carry` | 0.17; 0.16; 0.16 s | 0.18; 0.13; 0.07 s |
| home page; all payments | 10; 4 ms | 7; 47 ms |

Comparing a list with a full history of 50 lists of 10,000 rows takes 85 ms (`BenchmarkFindRepeatedRows`).

## Enrolment codes

The aim was text short enough to type. A blind RSA signature alone is 256 B, so the codes have over 400 characters and
travel as QR codes or pasted messages. Only the account number, 6 to 9 digits, is meant to be read aloud.
