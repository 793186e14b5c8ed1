# A double click in the console reported a failure for what had worked

A language model found this on release 0.5.0, in a browser. The second request was refused because of the first, and an administrator lost their own password link that way.
Back in an inbox said "Nothing was signed" after a signature, and a reload showed a declined request as waiting.

**Fix.** Each form has a random ID. For 30 s, a repetition from the same session with the same fields gets the first response, and the first request outlasts its cancellation. The inbox shows the request's present state.
Comparing the fields alone was dropped, since a freeze may rightly follow an equal one.
A language model then found that Back restores a page with its ID, so that a second freeze was skipped. Now only a session's latest form is repeated, and never a freeze.

The same report had smaller faults, which are fixed too. The search now ignores accents, the role `amounts` alone gets an explanation, and a settlement's review points out frozen accounts, households and the office's own.
A request code of an earlier token period gets a refusal in place of an invalid grant, since each stored request now has its period.

**Tests.** Those in `web/submissions_test.go`, `TestEachApproverSignsOnce`, `TestSearchIgnoresAccentsAndHamzas`, `TestReviewPointsOutAccountsThatMayNotBeShops` and `TestRequestOfAnEarlierPeriodGetsNoGrant`.
