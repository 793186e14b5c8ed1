# Three misreadings of a payout file's title and footer

**Found by** a language-model tester, with the `payout` commands. The first is fixed, and the others are open.

| how it showed | cause | test |
|---|---|---|
| Under "Unit: 10,000 USD", the row 1.5 paid 1.50. "Unit: 10000 USD" is refused | `powerOfTen` had no case for a single zero before a separator | `TestUnitOfTenThousandIsRefusedWithAnyGrouping` |
| "All rows are in the same currency" and "Paid in US currency" refuse a USD list | Since af50b35, `unnamedCurrency` takes any one or two words between "in" and "currency" for a country | `TestKnownIssueAnyWordsBetweenInAndCurrencyRefuseACleanList` |
| A yellow signature field beside "Void if unsigned" refuses the rows whose name has a blue band | Since af50b35, an empty filled cell beside a word of cancellation is a sample of every fill. Beside "Cancelled:" alone, it also refuses whole banded rows and a filled amount column | `TestKnownIssueFilledFieldInAFooterIsTakenForALegend` |

The two refusals move no money, and name a remedy. The rule for countries also misses "Kenyan currency", "in Kenya's currency" and "in the South Sudanese currency", which are only quoted.
