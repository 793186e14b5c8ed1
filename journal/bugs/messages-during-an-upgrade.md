# An upgraded validator did not understand its peers of 0.3.0

**Found by** a language-model tester, on real processes. It was never released.

With the new binary on one validator of four, that one said `catching up` for good and counted no voter, and both sides dropped malformed messages.

**Cause.** Three fixes had appended fields to `Status`, `Probe` and `ProbeReply`, in every format.

**Fix.** Those fields are a trailer that is omitted if it is zero, and it is zero below the current format.

**Cost.** Before the upgrade, a snapshot is decoded without a hash, and a restarted process confirms no disk in a halt.

**Tests.** `TestMessagesWithoutATrailerHaveTheEncodingOfThePreviousRelease`, `TestValidatorOfAnEarlierFormatSendsNoTrailer`.
