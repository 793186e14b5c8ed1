# A declined payment stayed authorized, and Back paid it

**Found by** a language model, in Chromium and with scripts that submit the page's forms.

**How it showed.** A user confirmed a list with the PIN, and tapped "Do not pay now" on the waiting page or "No" at a further question. Back then paid the list, by itself or after a Yes without the PIN.
A changed or blocked PIN made no difference.

**Cause.** The time of the right PIN was part of the draft, for ten minutes. Drafts never change, and the browser's history names them. Both buttons were links to Home.

**Fix.** A draft holds no authorization. Every review asks for the PIN, so a further question asks for it again. Only the waiting page keeps one Yes, in a single slot of the server.
An attempt to pay removes it. So does any request other than that page's own and the live updates of other tabs, which covers declining, the header's links, and every use of the PIN.

**Dropped.** Making the two buttons post a form would have left the header's links, and needed a hook in each change of the PIN.

**Cost.** A question that appears only after Yes costs a second PIN. So does a carried balance check that starts on the waiting page.

**Tests.** `TestWaitingPaymentIsPaidOnlyIfTheUserStaysOnItsPage` and `TestQuestionAfterThePINNeedsThePINAgain` in walletweb fail without the fix.
