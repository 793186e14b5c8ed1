# Outputs replaced an input, or were lost silently

**Found by** language-model testers. `payout run --report` replaced its own list, `registrar enrol --out` could not be repeated, and `wallet phrase` exited 0 on a full disk.

**Cause.** One guard matched a prefix of a report's header and knew neither inputs nor grants. The results of `fmt.Print` were ignored.

**Fix.** Before any command runs, its outputs are compared with its inputs by file identity. A report with added columns is not replaced, and a grants file
only by one that repeats its labels and grants. All commands print through one writer whose first error fails the command. Redirecting
`os.Stdout` through a pipe was rejected, since it reorders the two streams and hides the terminal.

**Cost.** An unusable `--out` of `registrar enrol` is refused after the accounts are opened; repeating gives the same grants.

**Tests.** `TestNoOutputReplacesAnInput`, `TestLostOutputFailsTheCommand` and `TestCommandsPrintOnlyToTheCheckedOutput` in cmd/mixledger; `office.TestGrantsFileIsReplacedOnlyWithoutLoss`, `TestReportWithAddedColumnsIsNotReplaced`.
