# A new wallet did not announce its first money

**Found by** a language-model tester with real processes.

**How it showed.** In the mode `background`, 7 of 7 new wallets read their first payment and printed no notification.

**Cause.** Every wallet's first reading was silent, because that of a restored wallet finds old payments.

**Fix.** The credentials record when the phone was enrolled, and the first reading announces a payment that is newer.

**Considered.** Announcing whenever the key is new would also announce the old payments of an account whose key the office has replaced.

**Cost.** The store holds the time of the enrolment. A wallet that an earlier release enrolled stays silent at its first reading, and a wrong clock at the enrolment can add or omit that one notification.

**Test.** `TestFirstReadingNotifiesOnlyOfMoneySinceTheEnrolment`.
