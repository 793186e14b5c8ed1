# Other payments displaced a sale's own

**Found by** a language-model tester, by reading.

**Cause.** An unpaid sale kept the earliest 200 payments that it could take, including those that name other sales. Its own was pruned if it came later.

**Fix.** It keeps none that names another sale, and those that name it have a limit of their own. **Test.** `TestSaleRetainsItsPaymentAfterManyOthers`.
