package bench

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

func TestArrivalMatchesOnePaymentThatMovedMoney(t *testing.T) {
	payments := []record.Payment{{Sender: 1, Amount: 5, Status: record.StatusRejected}, {Sender: 1, Amount: 5}, {Sender: 2, Amount: 5}}
	arrivals := []phones.Arrival{{Sender: 1, Amount: 5, SeenMs: 10}, {Sender: 1, Amount: 5, SeenMs: 20}}
	unpaid := matchArrivals(payments, arrivals)
	if !slices.Equal(unpaid, arrivals[1:]) || payments[0].SeenMs != nil || *payments[1].SeenMs != 10 || payments[2].SeenMs != nil {
		t.Fatalf("payments = %+v, and unpaid = %+v; expected the second payment at 10 ms, and the second arrival", payments, unpaid)
	}
}
