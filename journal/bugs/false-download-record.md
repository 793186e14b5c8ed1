# The record of who has the bank's file was false

A language model found this on release 0.5.0, with real processes and in a browser. A failed download counted, and a second one did not. Two settlements of one block had the same file name, and a file left every list after 50 later settlements.

**Cause.** The console marked the first request for the proposal, before the inbox had built the file. The name held only the block, and the list applied its limit before its filter.

**Fix.** The inbox builds the file, has the console record the download, and only then sends it. The console refuses if another approver has downloaded it since the page was shown. The name has the proposal's salt.
Every settlement whose file nobody has downloaded stays listed.

A language model then found that an inbox of 0.5.0 still got the file, and never made the second call. The calls now have a version, and each side refuses another.

**Limit.** A browser that is closed between the record and the transfer leaves a download without a file. The downloads that 0.5.0 recorded stay as they are, since nothing shows which of them failed.

**Tests.** `TestEachDownloadThatSucceededIsRecorded`, `TestInboxOfAnotherReleaseGetsNoBankFile` and `TestBankFilesHaveTheirOwnNamesAndStayListed`.
