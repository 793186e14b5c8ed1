package office

import (
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"testing"
)

// BenchmarkWorkbook writes 60,000 rows like those of a payout's export.
func BenchmarkWorkbook(b *testing.B) {
	approvers := fmt.Sprintf("%064x %064x", rand.Uint64(), rand.Uint64())
	for b.Loop() {
		output := NewWorkbookOutput(io.Discard).(*workbookOutput)
		output.WriteRow([]string{"row", "account", "amount", "reference", "status", "reason"})
		for index := range 60_000 {
			number := strconv.Itoa(rand.IntN(10_000_000))
			output.WriteRow([]string{
				strconv.Itoa(index), number, "12.50", "R" + number, "paid", "", "17", "2027-01-08T18:58:35Z", "100008",
				approvers[:64], approvers,
			})
		}
		requireNoError(b, output.Flush())
	}
}
