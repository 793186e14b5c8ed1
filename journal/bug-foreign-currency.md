# A list in another currency was paid in the network's

**Found by** language-model testers. 28,500 shillings paid 28,500.00 USD under the title "Currency: SOS", with the number format `Ksh`, with the footer "Total (KES)", and with `Amount` beside `Amount (USD)`. The last two were only checked, not paid.

**Cause.** The reader looked for known spellings in known positions, kept one statement, and took everything else for no currency.

**Fix.** Any unit attached to an amount, known or not, must be the network's. Every currency around the list is collected, and a foreign one is
refused unless each amount states a currency that cannot be that one (`$` can be COP). A second plausible amount column needs a choice.

Refusing every code everywhere was rejected: it refuses "ALL HOUSEHOLDS" and "SOS Children's Villages". Free text stays a matter of recognition:
a currency name outside the table is seen only after "Currency:", in a currency column or in a number format.

**Cost.** A list with an exchange rate in its title needs the header `amount (USD)`. One with a second amount column needs `--amount-column`.

**Tests.** `payout.TestCurrencyAboveOrBelowTheList`, `TestStatementsOfACurrencyMustAgree`, `TestNumberFormatMustShowTheNetworksCurrency`; `TestKnownIssueUnknownCurrencyNameInATitleIsIgnored` is expected to fail.

**Open.** A language-model tester found these after the fix, and paid 28,500.00 USD with each of the first two. No fix was tried.

| symptom | cause | suggested fix | test |
|---|---|---|---|
| "Dollars (Liberia)", "Dollar - Zimbabwe", "dollars du Canada" and "USD cents" pass as USD | `addCountry` stops at "(", "-" and "du"; `currencyField` ends at "("; `listMentions` accepts any value that starts with a known unit | Read the whole value, and refuse words that remain unrecognised | `TestKnownIssueQualifierAfterACurrencyNameIsIgnored` |
| The Dominican format `[$$-1C0A]` passes as USD, and `[$$-409]` as COP | `dollarSignCodes` has ten entries, and any other locale passes | Derive the currency from the locale's region, and refuse an unknown locale | `TestKnownIssueDollarSignOfAnUnlistedLocaleIsAccepted` |
| "Amounts paid in January", "Currency: US-Dollar" and "Currency: 'USD'" are refused on a USD network | An unrecognised value counts as a foreign currency | Ignore quotes and hyphens, and exempt dates | `TestKnownIssueTitleWithoutAForeignCurrencyIsRefused` |
