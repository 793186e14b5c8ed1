# The first fixes of the file readers left gaps

**Found by** a language-model tester who read those fixes.

| symptom | cause | fix | test |
|---|---|---|---|
| "Currency: Liberian dollars" and "Currency: Leones (22 per USD)" paid USD | Single words were matched, and any known one hid the field's value | A shared name includes its country. A declared value must itself be the network's | `TestCurrencyAboveOrBelowTheList`, `TestSharedNameIsTheCurrencyOfItsCountry` |
| The district "Lira", the signer "Franc" and the format section "nil" refused clean lists | They counted as statements about the amounts | A column of proper names, a sign-off and a section that no positive number uses declare nothing | `TestStatementsOfACurrencyMustAgree`, `TestNumberFormatMustShowTheNetworksCurrency` |
| The formats `0"/="` and `[$$-240A]` passed as USD | Punctuation and locales were dropped | They name a currency | `TestNumberFormatMustShowTheNetworksCurrency` |
| A row that an extension's conditional format struck through was paid | Its style and range are child elements | Both forms are judged at the format's end | `TestConditionalStrikeThroughInAnExtensionIsRefused` |
| `enrol --encoding` garbled a file with a byte-order mark | It was decoded twice | Once | `TestByteOrderMarkOfARegisterOverridesTheEncodingFlag` |
| `HH-0017` came back as `17 HH` | Only all-zero formats were applied | An integer fills its format's placeholders | `TestFormattedIdentifierKeepsItsLiteralsAndZeros` |
| A report with the added columns `id` and `time` was replaced | Columns of any report passed | The whole header must be one report's | `TestReportWithAddedColumnsIsNotReplaced` |

**Cost.** "Amounts in cash" is refused. A register's number whose format has decimals, grouping or conditions still comes back as its stored value.
