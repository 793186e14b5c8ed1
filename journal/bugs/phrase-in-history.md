# Back showed the 18 words, and set a new PIN

**Found by** a language model, in Chromium, after it had read a like report about another wallet.

**How it showed.** Under "I forgot my PIN", a user typed the right words and two different PINs, corrected them and saved. Back then showed the form with all 18 words, and that form set any PIN.

**Cause.** A refused form was stored in a draft, words included, and the browser's history names drafts. The restore form did the same. An abandoned restore also left the account's key in a draft,
from which Back could finish the setup under a new PIN.

**Fix.** No draft holds a secret. The server keeps each in a slot of its own (`secretSlots`), which any request for another page empties. Refused words are shown once, in the response that follows their post.
The page's script also empties every secret field when the user leaves, for the browser's back-forward cache.

**Dropped.** Never showing refused words again would make a user retype 18 meaningless words after each slip.

**Cost.** A restore starts again if the user opens another page, or takes over ten minutes between the words and the new PIN.

**Tests.** `TestRefusedPhraseIsShownOnlyOnce` and `TestAbandonedRestoreCannotBeContinuedWithBack` in walletweb fail without the fix.
