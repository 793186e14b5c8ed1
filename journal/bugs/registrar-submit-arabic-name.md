# A registrar cannot submit a name with an Arabic comma

**Found by** a language-model tester, on four validators.

**Symptom.** On a new network, `office submit` with a registrar's key refuses a payout with an Arabic comma in its name: the role "does not permit /v2/payout". The guide says that any role but a token authority submits.

**Cause.** `checkFormat1Name` reads the payout on every network, and returns the error of that read.

**Control.** With an ASCII comma, before that check was added, or under 0.3.0, the registrar submits it.

**Fix.** The read happens only if the genesis has format 1.

**Cost.** On such a network a registrar is still refused, and told which keys can submit: it must not read payouts, and without the read the name could be paid twice.

**Test.** `TestRegistrarSubmitsANameWithAnArabicComma`.
