# The console did not serve a renewed TLS certificate

**Found by** a language-model tester of the console.

**How it showed.** After a renewal replaced both files, the console served the old certificate until it was restarted. The SIGHUP of a renewal's hook ended it.

**Cause.** The files were read once, at the start.

**Fix.** Each handshake reads them. While they do not match, as between the two replacements, the last valid pair is served. With TLS the console ignores SIGHUP.

**Cost.** Two file reads and the parsing of a key for each connection. With TLS, closing its terminal no longer ends the console.

**Test.** `TestRenewedCertificateIsServedOnceBothFilesAreReplaced`.
