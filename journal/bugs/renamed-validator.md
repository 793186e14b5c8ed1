# A renamed validator did not mix for up to two hours

**Found by** a language-model tester, on real processes.

**How it showed.** One roster change removed a member and added its descriptor again, under the same name or a new one. Every command succeeded. The validator then
lacked its published mix key for two rotations. If it was alone in its layer, all payments stopped.

**Cause.** A descriptor holds the first mix key, which the first rotation erases. A member that enters the roster starts with that key. Only retired vote keys were refused.

**Fix.** `roster submit` refuses a mix key that has been in any roster, unless its member stays. The tester's script now gets that refusal.

**Cost.** A new name needs a new directory.

**Test.** `TestChangeThatPublishesAnErasedMixKeyIsRefused`.
