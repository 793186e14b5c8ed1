# A list in another currency was paid in the network's

**Found by** language-model testers. 28,500 shillings paid 28,500.00 USD under the title "Currency: SOS", with the number format `Ksh`, with the footer "Total (KES)", and with `Amount` beside `Amount (USD)`. The last two were only checked, not paid.

**Cause.** The reader looked for known spellings in known positions, kept one statement, and took everything else for no currency.

**Fix.** Any unit attached to an amount, known or not, must be the network's. Every currency around the list is collected, and a foreign one is
refused unless each amount states a currency that cannot be that one (`$` can be COP). A second plausible amount column needs a choice.

Refusing every code everywhere was rejected: it refuses "ALL HOUSEHOLDS" and "SOS Children's Villages". Free text stays a matter of recognition:
a currency name outside the table is seen only after "Currency:", in a currency column or in a number format.

**Cost.** A list with an exchange rate in its title needs the header `amount (USD)`. One with a second amount column needs `--amount-column`.

**Tests.** `payout.TestCurrencyAboveOrBelowTheList`, `TestStatementsOfACurrencyMustAgree`, `TestNumberFormatMustShowTheNetworksCurrency`; `TestKnownIssueUnknownCurrencyNameInATitleIsIgnored` is expected to fail.
