# Lists in the network's own currency were refused

The word lists of this entry, and their tests, end with commit 406d9f0; stated-totals.md has what replaced them.

**Found by** a language-model tester. LibreOffice's default currency format was refused in 24 of 91 locales. So were "Amounts in USD before fees" and a currency column with `840`.

**Cause.** LibreOffice has locale IDs of its own, and the vocabulary lacked symbols such as `F`, `G` and `S/`.

**Fix.** The IDs are listed. A symbol that is also an ordinary letter denotes a currency only in a number format with that currency's locale, so titles are read as before.
A label ends before "before", "including" and similar words. A currency column may hold the network's numeric code.

The tester's corpus also had wrong payments: "Unit: thousands", and the format `#,##0,`, which shows 150 for 150,000. Both are refused.
A header of 800 kB took 2.4 s, because each name is searched for currencies. One over 131,072 B is refused.

**Open.** The formats of the withdrawn currencies SVC and ZWD are refused. So is a title such as "Filter: ALL" or "Lira district payout". No reader can accept these and refuse
every foreign list. "Lira payout" is a Ugandan district's list in one office and a list in Lebanese pounds in another, and "Payout: ALL" is every household or Albanian lek: equal bytes, different right results.
"Amounts in bold" differs from "Amounts in quid" only by a word outside the vocabulary ([the same argument as for slang](foreign-currency.md)). Single phrases could be exempted, but that does not end the kind.
A missed currency is a wrong payment, so the reader refuses. The header `amount (USD)` settles the first two without an edit of the title.

**Tests.** `payout.TestDefaultCurrencyFormatOfALocaleDenotesOnlyItsCurrency` and those after it in `label_test.go`; `TestKnownIssueWordThatSpellsACurrencyRefusesACleanList` is expected to fail.
