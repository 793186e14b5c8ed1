package bench

import (
	"github.com/bilvana/mixledger/internal/lab/bench/phones"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
)

// matchArrivals sets SeenMs of the payments that arrivals report, and returns the arrivals that nobody has paid. Equal
// payments match in order.
func matchArrivals(payments []record.Payment, arrivals []phones.Arrival) (unpaid []phones.Arrival) {
	timesMs := map[phones.Arrival][]int64{}
	for _, arrival := range arrivals {
		key := phones.Arrival{Sender: arrival.Sender, Recipient: arrival.Recipient, Amount: arrival.Amount}
		timesMs[key] = append(timesMs[key], arrival.SeenMs)
	}
	for index := range payments {
		payment := &payments[index]
		key := phones.Arrival{Sender: payment.Sender, Recipient: payment.Recipient, Amount: payment.Amount}
		if remaining := timesMs[key]; len(remaining) > 0 && payment.Status != record.StatusRejected && !payment.IsPayout {
			payment.SeenMs, timesMs[key] = &remaining[0], remaining[1:]
		}
	}
	for arrival, remaining := range timesMs {
		for _, arrival.SeenMs = range remaining {
			unpaid = append(unpaid, arrival)
		}
	}
	return unpaid
}
