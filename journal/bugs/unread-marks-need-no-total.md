# A wallet paid a row that a conditional colour or a text box had cancelled

**Found by** a language model that read the code and the documents.

**How it showed.** The reader sees neither mark. Approvers state a total, which catches that, but a wallet needed none for a plain table.

**Cause.** Only text in cells made a wallet ask for the total.

**Fix.** A conditional format or a drawing with text now does too. An empty drawing does not. Evaluating the conditions was not tried, and a remark inside a name remains unseen.

**Cost.** Such a worksheet needs `--total`, whatever its format or text box means.

**Test.** `TestConditionalColourOrTextBoxNeedsAStatedTotal`.
