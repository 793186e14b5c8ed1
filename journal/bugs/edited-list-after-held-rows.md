# `pay-all` of an edited file missed a part after held rows

**Found by** reasoning, as the remainder of [a language-model tester's find](resolved-list-of-another-key.md).

**How it showed.** A lost phone paid the new accounts of a week's file by `resolve pay`, and left its first rows held. The next phone's file had the same ID and moved lines. `pay-all` paid those accounts again.

**Cause.** A part's tag depends on the index of its first row. No part had that of row 0, and the edited file did not give the others.

**Fix.** The signer leaves what the reader looks for: a part that follows only held rows gets the tag of row 0 (`selectTag`). The reader is unchanged. No release held the first rows of a resolved list and paid later ones,
so no history needs a search. Trying every index was rejected by calculation: the 24-bit tags of 10,000 indexes match one of an earlier week's 125 parts with a probability of 7%.

**Cost.** If the held rows are exactly whole parts, the next part no longer has the fingerprint that another copy derives. That copy recognises its paid rows, as those of any part between held rows, and sends its rejected ones again.

**Tests.** `TestReorderedListSkipsThePartsAfterHeldRows` and `TestListIsFinishedAfterItsNewAccounts`. `TestEditedListSkipsAPartAfterHeldRows` has the assertion of the expected failure, and now takes the lost phone's part from the signing code instead of a fixture.
