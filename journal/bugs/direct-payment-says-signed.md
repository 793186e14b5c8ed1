# A direct payment of a sale stopped waiting, and an underpayment "arrived"

**Found by** language-model testers of the fixes.

**How it showed.** `pay REQUEST --direct` often printed "Signed" and exited 1 at once. A payment of 0.01 with a sale's ID as its key made a sale of 500.00 read "Arrived".

**Cause.** Callbacks had become asynchronous, so the update of the signed code could follow the reply of the sent one. The sale's headline tested the tag, and not the amount.

**Fix.** An update that would end the wait without an outcome is replaced by the current payment. The headline needs an arrival that the sale can accept.

**Cost.** None.

**Tests.** `TestLateUpdateOfASignedCodeDoesNotEndTheWait`, `TestUnderpaymentWithTheTagOfASaleLeavesItOpen`.
