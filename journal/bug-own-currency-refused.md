# Lists in the network's own currency were refused

**Found by** a language-model tester. LibreOffice's default currency format was refused in 24 of 91 locales. So were "Amounts in USD before fees" and a currency column with `840`.

**Cause.** LibreOffice has locale IDs of its own, and the vocabulary lacked symbols such as `F`, `G` and `S/`.

**Fix.** The IDs are listed. A symbol that is also an ordinary letter denotes a currency only in a number format with that currency's locale, so titles are read as before.
A label ends before "before", "including" and similar words. A currency column may hold the network's numeric code.

The tester's corpus also had wrong payments: "Unit: thousands", and the format `#,##0,`, which shows 150 for 150,000. Both are refused.
A header of 800 kB took 2.4 s, because each name is searched for currencies. One over 131,072 B is refused.

**Open.** The formats of the withdrawn currencies SVC and ZWD are refused. So is a title such as "Filter: ALL" or "Lira district payout". Those words also name currencies, and a missed currency
is a wrong payment; no further fix was tried.

**Tests.** `payout.TestDefaultCurrencyFormatOfALocaleDenotesOnlyItsCurrency` and those after it in `label_test.go`; `TestKnownIssueWordThatSpellsACurrencyRefusesACleanList` is expected to fail.
