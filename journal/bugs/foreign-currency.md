# A list in another currency was paid in the network's

The word lists of this entry, and their tests, end with commit 406d9f0; stated-totals.md has what replaced them.

**Found by** language-model testers. 28,500 shillings paid 28,500.00 USD under the title "Currency: SOS", with the number format `Ksh`, with the footer "Total (KES)", and with `Amount` beside `Amount (USD)`. The last two were only checked, not paid.

**Cause.** The reader looked for known spellings in known positions, kept one statement, and took everything else for no currency.

**First fix.** It collected every currency around the list, from tables of our own. A language-model tester then paid 28,500.00 USD under
"Dollars (Liberia)" and with the Dominican format `[$$-1C0A]`. "USD cents" and "in ariary" passed too, and "Amounts paid in January" was refused.
The reader still accepted a text as soon as a part of it was known.

**Fix.** A text is split into terms, each with the currencies that it can denote. A *label* denotes what all its terms share, so one unknown word
refuses it. Labels are the units in the amount's cell, format and header, a currency column, and the text after "Currency:".
Names, countries and the currencies of locales come from CLDR 48. No Go library that was considered has the names (x/text and bojanz/currency
have codes and symbols), so `amount/cldr/generate.go` extracts them. The tables of names, countries and dollar locales are deleted; about 20 informal spellings remain.

Titles and footers are free text, where a currency can only be recognised. A foreign one is refused unless each amount states a currency that cannot be
that one. A country anywhere in the text qualifies a shared name. Refusing every code everywhere was rejected: it refuses "ALL HOUSEHOLDS" and "SOS Children's Villages".

**Cost.** 100 kB of data. A list with an exchange rate in its title, or titled "Liberia payout in dollars", needs the header `amount (USD)`. One with a second amount
column needs `--amount-column`. A peso list in the format `[$$-409]` needs another format.

**Scales and unnamed currencies.** A scale counted only after "in" or a currency, so "Thousands of dollars" and "Unit: 1000 USD" were paid as written. It now also counts before a currency, unless a number
can precede it ("two thousand dollars"), and a power of ten is a scale after "Unit:" or "in". "Local currency" and its translations are treated like a foreign one, unless the row also names
the currency. At first any word for currency counted, and a language-model tester's clean "No currency conversion applies" was refused. So was "Unit: 100 USD per household", while "KUSD" passed. All three are fixed.
`TestScaleBeforeACurrencyOrAnUnnamedCurrencyIsRefused`.

**Open, and why no reader can fix it.** "50 quid each" in a title is ignored. A vocabulary is finite and slang is not, so some word X for a currency is outside it, and so is some harmless word Y, such as a local name for a
food parcel. The reader treats "50 X each" and "50 Y each" alike, so it pays the first or refuses the second. The same holds for a scale in an unlisted language. Every title and footer is now
[shown to the approver](cancelled-rows.md).

**Tests.** `payout/currency_test.go` and `label_test.go`; `TestKnownIssueSlangForACurrencyInATitleIsIgnored` is expected to fail.

## Finds in the fix of the false refusals

**Found by** a language-model tester.

| symptom | cause | fix |
|---|---|---|
| Under "Unit: 1000 USD for all amounts" or "in 1000 USD per household", the row 1.5 paid 1.50 | Any power of ten before "for", "per" or "each" counted as a rate | Only 100 before "per" or "each" does |
| "Moneda extranjera", "local-currency amounts" and "Paid in Kenyan currency" were accepted | The list of phrases was too narrow | It has "foreign" in each of its languages, plurals, any space or hyphen, and "in", one or two words and "currency" |
| "MARS 2027" was refused on an ARS network | It was read as millions, like "MUSD" | Before a year it is a month |

**Cost.** "Unit: 1000 USD per household" is refused also where it is a rate, and "Paid in digital currency" needs the header `amount (USD)`.

**Tests.** `TestScaleBeforeACurrencyOrAnUnnamedCurrencyIsRefused` and `TestFrenchMarchIsNoScale`.
