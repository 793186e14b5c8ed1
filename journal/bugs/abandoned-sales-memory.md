# Abandoned sales took a seller's wallet to 1.5 GB

**Found by** a language-model tester of the fixes.

**How it showed.** With 900 open sales and 3,000 incoming payments, the wallet peaked at 1.5 GB and `collect` took over 12 s.

**Cause.** Open sales now keep their payments beyond the history, and every lookup copied each of those, of any amount, into every sale.

**Fix.** A lookup builds one request's sales. The list of all sales shares 10,000 arrivals, apart from those that name their sale. A payment of another amount is listed only
while it is among the newest 50. An unpaid sale with a payment that names it is also no longer pruned, since another sale could then accept that payment.

**Cost.** With many open sales, `status` shows only the newest arrivals of each. The sale's page and `close-sale` have all.

**Tests.** `TestManyOpenSalesShareABoundedListOfArrivals`.
