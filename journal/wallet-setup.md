# A wallet without a terminal

## Problem

The page could pay and sell, but creating, enrolling, restoring and renewing were commands that needed a stopped wallet. A recipient has no
terminal. `--offline` had to be passed at every start, and one start without it connected the phone. Money showed only after a tap on a button.

## One process for every state

The page used to get one finished `Session`. A grant, a renewal and a change of mode each need a new one.

| option | verdict |
|---|---|
| A setup server that exits and starts the wallet | The address would change in the middle of the setup. Not built. |
| Give a running client a new token | It needs a second way to open a connection, and does nothing for the mode. Not built. |
| **`wallet.Process` replaces the session** | Chosen. Closing a client already equals a crash, which every test of it covers. |

The next step is derived from what is stored, so there is no state of a wizard to lose. The wallet is created in one commit with its mode and
PIN, so none exists that could connect before its user has chosen. The request code is committed with the blinding seed that it belongs to.

The page's port and secret were already new at each start. The PIN and the phrase gave an old tab a new risk: it kept polling, and copied in the
page of whichever program had taken the port. That program learns the secret from the request, so each page now also holds a run ID that no
request carries. A tab that gets another one becomes inert.

## One scan in each direction

A blind signature takes three messages: the issuer's key, the blinded request and the signature. Genesis cannot hold the first, since it changes
with each period. A grant cannot come over the network, since an entry admits nobody without one. So the invitation, which is the same for everybody,
can come with the program. With only a genesis, and at a renewal under an old program, the phone scans twice.

The request has about 580 characters, and was first shown as two alternating images like any long code. The console reads only one image from a photo,
so it is now one.

## What encrypts the wallet

| option | verdict |
|---|---|
| The PIN | 10,000 guesses of Argon2id take minutes, and the wallet would stay off after a restart until someone typed it. |
| A random key in the directory | That is no encryption. |
| **A secret from the app's key store, or else a password** | Chosen. A phone's user has one secret to remember, and the cover traffic resumes unattended. |

So the PIN only guards the page, and the screen on which it is chosen says that. Ten wrong attempts block it. A growing delay would need a clock,
which the holder of the phone can set. The attempt is stored before the comparison, so a power cut or a full disk gives no free guess. A blocked PIN
does not prevent erasing, since a user without the phrase could otherwise never enrol that phone again, and erasing moves no money.

The phrase was first the direct answer to the post of the PIN. In Chromium, Back then offered to resend that post, PIN included. It now has an address that works once.

## Checks

Opening Home makes one query. Its live updates make none, or a page that is left open would show the guard exit every online hour, which is what the mode
`background` does on purpose. No check starts by itself while a payment waits to be sent: after an outage the payment is delayed to hide the reconnection,
and a query at that moment would name the account anyway. The first rule looked only for `LeavesAt`, but Home opens before the wallet has connected and measured the outage.

The cost remains that a connected buyer who opens Home in the shop names the account to the guard about when a carried payment executes. The mode `codes` avoids it.

Background checks draw anew every 10 s, with a mean of five minutes. A fixed period would give each phone a phase that shows when it started.

## Waiting

A restored wallet refused a list with "try again in a minute". It now shows a page that waits, and repeats the confirmation when the account is read. It does so only
while that page is in view and within ten minutes of the PIN, because a user who has left may have paid in cash since.

## Update needed

A phone cannot parse a roster change of a later format, so it cannot verify one. It can verify the certified header in front of it, and read the format byte. It
warns on those two and keeps trying. A faulty entry can cause the warning only while a real change is pending, and any honest validator ends it.
This binds later releases to keep that prefix and the roster lookup. It is tested on the light client and on the page, and not against a later release, since none exists.

A wallet that never connects meets that change in a reply code, which it first called damaged. It now applies the same two checks there, and says that it needs an update.

## Wrong rows

A mistyped account refused the whole file, and a phone has no spreadsheet program. The page now edits rows on their way into the one reader, so every
check still applies to the result. Corrections are bound to a digest of the file, since they would otherwise change the same row numbers of the next file.
A row's name is simply its other cells, which needs no guess about a column's header in any language. Names stay in memory.

## Replaced tests

`TestWipeNeedsTheTypedAccountNumber` used a stub for erasing, and is now `TestWipeWithoutAPINNeedsTheTypedAccountNumber` on a real directory.
`TestViewingNeverQueriesTheNetwork` holds only for an offline wallet, and `TestOpeningHomePollsOnceAndShowsNewMoney` has the new rule.
`TestFileOfOneNameIsCorrectedOrRenamed` follows the waiting page where it repeated the confirmation.
