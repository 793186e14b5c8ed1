# An expired device token showed only as "No signal"

**Found by** a language-model tester, by reading.

**How it showed.** The reminder to renew the token left the home page when the token expired, and the sale page never had it.

**Cause.** The reminder needed an entry's clock, and no entry accepts an expired token.

**Fix.** Without a connection the reminder uses the phone's clock, and the sale page shows it too. It states only the date, so a wrong clock makes it no less true.

**Test.** `wallet.TestTokenReminderOutlastsTheConnection`.
