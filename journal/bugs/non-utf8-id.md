# Two IDs became one key

**Found by** language-model testers (wallet 3).

**How it showed.** Two `--id` values in Windows-1256 were both "Confirmed", and one was paid.

**Cause.** Each invalid byte became U+FFFD before the key was checked.

**Fix.** A command refuses a new payment's ID that holds an invalid byte or U+FFFD.

**Cost.** None.

**Tests.** `TestIDThatIsNotUTF8IsRefused`.

**Tried, and what remains.**

A check for valid UTF-8 alone passed its unit test and failed the script: the flag parser has already replaced the bytes.
