# Proven findings without a fix on main

Language models found these in the latest review passes, each with a failing test. No fix was merged, because none had been reviewed or
had passed every check.

| subsystem | finding | candidate fix |
|---|---|---|
