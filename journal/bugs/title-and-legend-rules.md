# Misreadings of a payout file's title and footer

The word lists of this entry, and their tests, end with commit 406d9f0; stated-totals.md has what replaced them.

**Found by** a language-model tester, with the `payout` commands.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under "Unit: 10,000 USD", the row 1.5 paid 1.50. "Unit: 10 USD" was accepted too | `powerOfTen` had no case for a single zero | It matches every power of ten but 1, also with decimals | `TestUnitOfTenThousandIsRefusedWithAnyGrouping`, `TestUnitOfAnyPowerOfTenIsRefused` |
| "All rows are in the same currency" and "Paid in US currency" refused a USD list | Since af50b35, any one or two words between "in" and "currency" counted as a country | The network's own countries and a few neutral phrases are exempt | `TestDescriptionOfACurrencyIsRefusedUnlessItIsNeutralOrOwn` |
| "Kenyan currency", "in Kenya's currency" and "in the South Sudanese currency" were accepted | That rule counted words, and knew no country | Another country of the CLDR beside a word for currency counts anywhere. A currency in an exchange rate, as in "local currency (1 USD = 130)", no longer settles it | The same |
| A yellow signature field beside "Void if unsigned" refused the rows whose name has a blue band | Since af50b35, an empty filled cell beside a word of cancellation was a sample of every fill | After a request for a signature or a date, it is a sample of its own fill only | Undone; see below |
| Alternate rows were paid although a sample in another shade preceded "cancelled by the office" | Only a label of one word made bands a mark | So does one that starts with that word and follows the sample | `TestColourOfAnEmptyCellCountsWithALegend` |

The first test fails without 8f7e775, for three of its four titles. The real `payout check` and `payout approve` refuse "Unit: 10,000 USD", and the `payout check` of 67b6e86, its parent, accepts it.
The tester's 234 workbooks were run through `payout check` before and after the other fixes, and no verdict became wrong.

**Why unknown words still refuse.** Counting only the CLDR's countries would accept "in Somaliland currency" and "in their own currency". So "in mobile currency" is refused as well, by [the argument for other words](own-currency-refused.md).
"Cancelled:" before a filled cell is a legend in one office and a field for a count in another, so coloured rows are refused with a remedy.

## The exemptions paid wrongly

**Found by** a language-model tester, with `payout approve` and `payout run` on four validators. The rules below replace those of 896cefa, above.

| how it showed | cause | fix | test |
|---|---|---|---|
| A yellow row was paid under "Rows without a signature are cancelled and marked like this:", whose sample had another shade | 896cefa took any text that ends with a request for a signature for a field | That exemption is deleted. An empty filled cell beside a word of cancellation is a sample of every fill that distinguishes rows, also of bands | `TestFilledCellBesideACancellationWordIsASampleOfEveryDistinctFill` |
| Every row was refused if a filled column continued into the cell before "Cancelled rows were deleted" | 896cefa made that cell a sample although its fill distinguished no row | The same rule | `TestFilledColumnBeforeAFooterIsNoLegend` |
| "Paid in local currency at 130 per USD" and "in the same currency (Kenyan)" were paid in USD, as were "Monnaie kényane" and "DRC currency" | Patterns listed the foreign phrases. Any currency in the row settled one, and only four words ended a neutral one | Every word for currency counts as foreign, unless only the network's follows it in its clause, or a whole neutral sentence ends the row | `TestWordForCurrencyNeedsAWholeExemptPhraseOrAStatedUnit` |
| "Somalia" before a line "Currency conversion does not apply", and "local currency (USD)" beside any equation, refused a clean list | The patterns for countries and exchange rates matched too much | They are deleted | The same |
| A sheet named "Local currency" was paid in USD | The name was searched for named currencies only | It is searched like a title, and the problem says to rename the worksheet | `TestUnnamedCurrencyInASheetNameIsRefused` |
| "Figures in 10,000 USD", "In units of 1,000 USD" and "Unit: 10k USD" were paid unscaled | "in" and "Unit:" each had a pattern for some powers of ten | Any number but 1, in any grouping, between either word and a currency is refused. The exemption for "per" and "each" is deleted | `TestAnyNumberAfterInOrUnitIsAPossibleScale` |

2aa9c2a first narrowed the exemptions instead. It still accepted "Monnaie kényane", "DRC currency", "Unit: 1,00,000 USD" and "Unit: 100 USD per row", and is reverted.
Testers' 866 workbooks, most of them made to be ambiguous, gave these verdicts in `payout check`:

| rules | marked, but accepted | clean, but refused |
|---|---|---|
| 896cefa | 78 | 73 |
| 2aa9c2a | 28 | 63 |
| these | 19 | 107 |

**Cost, and what stays open.** Three kinds of clean file are refused, each with a remedy. An exemption was tried for each, and failed:

| refused | attempt | test |
|---|---|---|
| Bands, and a filled field beside "Void unless signed:" | 896cefa exempted it, and paid the first case above. The same words before a filled cell can be a legend | `TestKnownIssueFilledFieldInAFooterIsTakenForALegend` |
| A harmless word for currency, as in "no change in the currency rate" | 896cefa listed the foreign phrases, and missed those of the third case | `TestKnownIssueWordForCurrencyOrRateInATitleRefusesACleanList` |
| A rate, as in "Unit: 10 USD per person" | 896cefa exempted 10 and 100 before "per" or "each", and still refused "10 USD/person". "Unit: 10 USD per row" can also be a scale, so no suffix decides it | The same |

"Kenyan money" is still paid, like other slang: "mobile money" is common in clean titles.

## The header row, punctuation and ordinary numbers

**Found by** a language-model tester, with `payout approve`, `payout run` and `wallet pay-list` on four validators. The second and third cases came with 26e9f9f.

| how it showed | cause | fix | test |
|---|---|---|---|
| A list was paid in USD with "Paid in local currency" in its header row, or with `--amount-column "Amount (local currency)"`, also in 0.3.0 | The header row was searched for named currencies only | The names of the amount column and of empty columns are searched like a title. An empty column "Currency" is exempt | `TestUnnamedCurrencyInTheHeaderRowIsRefused` |
| "Unit: 1000 (USD)" and "Unit: Rs. 1000" were paid unscaled | `multiplier` allowed only a comma, a space or an underscore beside the currency | Any punctuation may surround a power of ten | `TestPunctuationBetweenAMultiplierAndItsCurrencyHidesNoScale` |
| "Payout in USD 10 January 2027", "Total in USD 10,400" and "Business Unit: 1000" refused a clean list | A number ended at any word boundary, and every number counted | Only a whole number counts. Dates, years, a total's figure and a department's number do not | `TestDateTotalOrUnitNumberIsNoScale` |
| "Currency of payment: USD" and "Week 2 Currency: USD Round 3" refused a clean list | The exempt field had too few forms | It has some more | `TestCurrencyFieldMayHaveASuffixOrPrecedeAnotherField` |
| For the title row `Project, Currency, Date`, the problem offered the header `amount (USD)`, which did not help | A row's first mention hid a later declaration | The declaration is reported, with deletion as its only remedy | `TestColumnNameIsOfferedOnlyIfItIsARemedy` |

The testers' 1,201 workbooks, 527 marked and 674 clean, gave these verdicts in `payout check`:

| rules | marked, but accepted | clean, but refused |
|---|---|---|
| a18b39e | 130 | 73 |
| 26e9f9f | 70 | 176 |
| these | 22 | 122 |

These rules accept no marked file that either earlier version refused, and refuse no clean file that 26e9f9f accepted.
They still refuse 57 clean files that a18b39e accepted, of the three kinds above: 15 for a filled field beside bands, and 42 for a word for currency or a number after "Unit" or "in".

**Cost.** An empty column such as "Amount in local currency" needs the header `amount (USD)`.

## Scales in unlisted forms

**Found by** a language-model tester, with `payout approve`, `payout run` and `wallet pay-list` on four validators. It is open, and a18b39e has it too.

| paid unscaled | refused | cause |
|---|---|---|
| "Unit: 1000 (January 2027)", "Figures in 1,000 - Week 2" | "Unit: 1000", "Figures in 1,000" | Without a currency, `multiplier` needs the end of the text or of a clause after the number |
| "Thousands of 2027 USD" | "Thousands of USD" | The currency must follow the scale directly |
| "Amounts in USD excluding the last three zeros" | "Amounts in USD (thousands)" | The label ends at "excluding", and the rest has no listed word |

The reader also accepts "Week 2 (1000 USD)", "Week 2 x1000", "'000 USD", and the cells `Unit:`, `25`, `USD`, which it takes for a department.
Of 17,212 generated titles, each a scale or a currency with a date, a year, a department or other text beside it, a18b39e accepts 7,865 and 0bbdbba 2,005; many of those are ambiguous.
Only two are newly accepted, and both name a department: `Business Unit,1000,USD` and `Housing Unit,1000,USD`.

**Test.** `TestKnownIssueScaleInAnUnlistedFormIsIgnored`.

## What the testers' marked workbooks still pay

At 0bbdbba, `payout check` accepts 22 of the 527 marked workbooks, and a18b39e accepts each of them too. "Unit: 1/100 USD" is refused.

| count | kind | test |
|---|---|---|
| 12 | A word of cancellation follows "no", or stands beside a card or a relative | `TestKnownIssueRowCancelledByAnUnknownMarkIsPaid` |
| 2 | A fill that looks like bands | The same |
| 4 | "Kenyan money", or a rate or remark after the network's code | `TestKnownIssueSlangForACurrencyInATitleIsIgnored` |
| 1 | "Amounts in USD excluding the last three zeros" | `TestKnownIssueScaleInAnUnlistedFormIsIgnored` |
| 3 | No mark: the generator wrote "= cancelled" and "=> cancelled" as formulas. As text, the two legends are refused | None |
