# A second approval corrupts a proposal of 0.1.0

**Found by** a language-model tester, on four validators.

**Symptom.** A proposal of 0.1.0 with an Arabic comma in its name has one approval at the upgrade. The second approver signs, and reads that it can be submitted. `payout run` then refuses it: "the file was modified".

**Cause.** `DecodeProposal` appends ` (0.1.0)` to the name, and `Write` stores that name with format 1. The next read appends the suffix again, which gives another ID.

**Control.** With an ASCII comma, or while the converted name was `id:ID`, the payout is paid.

**Fix.** `DecodeProposal` refuses such a proposal with one approval, so it is never written again.

**Cost.** Both approvers sign a new proposal, as under 0.2.0 and 0.3.0, which could not read it.

**Test.** `TestHalfSignedFormat1ProposalWithAnArabicCommaIsRefused`. It expects the refusal, where the expected failure required a readable file.
