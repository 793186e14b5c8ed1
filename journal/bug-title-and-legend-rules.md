# Misreadings of a payout file's title and footer

**Found by** a language-model tester, with the `payout` commands.

| how it showed | cause | fix | test |
|---|---|---|---|
| Under "Unit: 10,000 USD", the row 1.5 paid 1.50. "Unit: 10 USD" was accepted too | `powerOfTen` had no case for a single zero | It matches every power of ten but 1, also with decimals | `TestUnitOfTenThousandIsRefusedWithAnyGrouping`, `TestUnitOfAnyPowerOfTenIsRefused` |
| "All rows are in the same currency" and "Paid in US currency" refused a USD list | Since af50b35, any one or two words between "in" and "currency" counted as a country | The network's own countries and a few neutral phrases are exempt | `TestDescriptionOfACurrencyIsRefusedUnlessItIsNeutralOrOwn` |
| "Kenyan currency", "in Kenya's currency" and "in the South Sudanese currency" were accepted | That rule counted words, and knew no country | Another country of the CLDR beside a word for currency counts anywhere. A currency in an exchange rate, as in "local currency (1 USD = 130)", no longer settles it | The same |
| A yellow signature field beside "Void if unsigned" refused the rows whose name has a blue band | Since af50b35, an empty filled cell beside a word of cancellation was a sample of every fill | After a request for a signature or a date, it is a sample of its own fill only | `TestFilledFieldInAFooterIsNoLegend` |
| Alternate rows were paid although a sample in another shade preceded "cancelled by the office" | Only a label of one word made bands a mark | So does one that starts with that word and follows the sample | `TestColourOfAnEmptyCellCountsWithALegend` |

The first test fails without 8f7e775, for three of its four titles. The real `payout check` and `payout approve` refuse "Unit: 10,000 USD", and the `payout check` of 67b6e86, its parent, accepts it.
The tester's 234 workbooks were run through `payout check` before and after the other fixes, and no verdict became wrong.

**Why unknown words still refuse.** Counting only the CLDR's countries would accept "in Somaliland currency" and "in their own currency". So "in mobile currency" is refused as well, by [the argument for other words](bug-own-currency-refused.md).
"Cancelled:" before a filled cell is a legend in one office and a field for a count in another, so coloured rows are refused with a remedy.

**Cost.** "Price per unit: 10 USD" must be deleted from a title. A title with "local currency" and an exchange rate needs the header `amount (USD)`. "Unit: 50 USD", and 10 or 100 before "per" or "each", are read as the amount of a row, and only quoted.
