package wallet

import (
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
)

func TestSignedPaymentThatWaitsAfterAnOutageMayHaveMoved(t *testing.T) {
	snapshot := Snapshot{Health: client.Health{Ready: true}}
	for transactionID, expected := range map[string]string{"": "It leaves in", "ab": "may already have moved"} {
		payment := client.Payment{
			Status: client.StatusUnconfirmed, LeavesAt: time.Now().Add(time.Hour),
			Rows: []client.Row{{Status: client.StatusUnconfirmed, TransactionID: transactionID}},
		}
		if actual := FormatNotice(snapshot.Summarize(payment).Notice); !strings.Contains(actual, expected) {
			t.Errorf("the notice for TransactionID %q is %q, expected %q", transactionID, actual, expected)
		}
	}
}
