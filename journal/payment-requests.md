# Requests and codes in messages

## Problem

A request was `mixledger:100105?amount=125.50&sale=ID`, and every prefix of it that ended in a digit was a valid request
too. A mail program that broke the line after `12` made the buyer pay 12.00. A break before `&sale` made a payment
without its sale, which the seller could not recognise and asked for again. The parser already refused a truncated sale
ID, so the earlier fix had covered one position of about eighty.

## Requests

| option | verdict |
|---|---|
| Refuse a request that text follows directly | A line break looks like the end of a request. Not built. |
| Put the sale first | A cut amount is still an amount. Not built. |
| A checksum near the start, and old requests still accepted | `mixledger:100105` stays a valid prefix. Not built. |
| A base32 code like the others | Works, but hides the amount from a person who reads the message, and loses the URI scheme. Not built. |
| **A checksum of fixed size at the end, and no request without one** | Chosen. |

With a checksum, repair is safe: the parser removes white space and quotation marks, and the checksum says whether that
restored the request. The test breaks a request at every position in five ways, all of which must be repaired, and damages
it in eight more, none of which may give another request. The cost is 15 characters, and that requests of version 0.2.0
are refused. They cannot be told from damaged ones.

## Codes

The end of a code in a message was guessed: a following word continued it if it was long, or alone on a line in upper
case. `THANKS` on the next line broke a receipt, a quoted line ended one, and enrolment codes had no search at all. Every
code already ends with 32 bits of checksum, so `textcode.FindAll` tries each word boundary and stops where it matches. The
hash is incremental, since a long message would otherwise take quadratic time.

A damaged first code is an error even if an intact one follows. In a mail thread the intact one is last week's.

## Inverted pictures

Each variant of a picture is now also read with its luminance inverted. Adding inversion as eight more variants would have
doubled the frames that a camera needs for an ordinary code. I expected the second pass to double the time for a frame
without a code. It was within the noise of a shared machine: 82 ms against 100 ms before, as the mean of 16 frames.
