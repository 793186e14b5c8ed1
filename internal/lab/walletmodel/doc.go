// Package walletmodel holds only tests. They search scaled models of the rules in journal/one-active-wallet.md exhaustively,
// and show a counterexample for the removal of each rule. The models share no code with the ledger or the wallet.
//
//   - sequence_test.go: one payment among others, with sequence numbers, copies, restores and the upgrade.
//   - rows_test.go: edited lists with a repeated recipient.
//   - retention_test.go: a list that the ledger retains or forgets, and that a restored wallet enters again.
//
// The flag -search.large adds larger bounds, and -v prints state counts and counterexamples.
package walletmodel
