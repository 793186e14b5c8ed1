# A registrar cannot submit a name with an Arabic comma

**Found by** a language-model tester, on four validators. Open.

**Symptom.** On a new network, `office submit` with a registrar's key refuses a payout with an Arabic comma in its name: the role "does not permit /v2/payout". The guide says that any role but a token authority submits.

**Cause.** `checkFormat1Name` reads the payout on every network, and returns the error of that read.

**Control.** With an ASCII comma, before that check was added, or under 0.3.0, the registrar submits it.

**Test.** `TestKnownIssueRegistrarCannotSubmitANameWithAnArabicComma`, an expected failure.
