package phones

import (
	"context"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client"
)

const (
	// sellerReadInterval is the resolution of Arrival.SeenMs.
	sellerReadInterval = 200 * time.Millisecond
	// sellerRequestInterval is that at which the wallet's page asks while it shows a sale.
	sellerRequestInterval = time.Second
)

// Arrival is an incoming payment that a seller's phone has verified, SeenMs after the start of the load.
type Arrival struct {
	Sender, Recipient uint32
	Amount            uint64
	SeenMs            int64
}

// seller is a phone with a sale on its screen for the whole run.
type seller struct {
	*phone
	isSeen      map[uint64]bool // by IncomingPayment.Index
	requestedAt time.Time
}

// watchSales polls the worker's sellers until ctx is done, and returns what they have seen, in order.
func (w *worker) watchSales(ctx context.Context, loadStart time.Time) (arrivals []Arrival) {
	var sellers []*seller
	for account := w.index; account < w.plan.Scenario.Phones.SellerCount; account += w.plan.WorkerCount {
		sellers = append(sellers, &seller{phone: w.getPhone(account), isSeen: map[uint64]bool{}})
	}
	ticker := time.NewTicker(sellerReadInterval)
	defer ticker.Stop()
	for len(sellers) > 0 {
		select {
		case <-ctx.Done():
			return arrivals
		case <-ticker.C:
		}
		for _, s := range sellers {
			arrivals = s.appendArrivals(arrivals, loadStart)
		}
	}
	return nil
}

func (s *seller) appendArrivals(arrivals []Arrival, loadStart time.Time) []Arrival {
	running := s.getClient()
	if running == nil {
		return arrivals
	}
	arrivals = s.appendIncoming(arrivals, running, loadStart)
	if time.Since(s.requestedAt) >= sellerRequestInterval && !running.GetBalance().QueryPending {
		s.requestedAt = time.Now()
		_ = running.RequestIncoming() // It fails only if the phone has just been closed.
	}
	return arrivals
}

// appendIncoming appends the transfers that running has verified since the last call.
func (s *seller) appendIncoming(arrivals []Arrival, running *client.Client, loadStart time.Time) []Arrival {
	for _, incoming := range slices.Backward(running.ListIncoming()) {
		if incoming.Kind == client.IncomingTransfer && !s.isSeen[incoming.Index] {
			s.isSeen[incoming.Index] = true
			arrivals = append(arrivals, Arrival{incoming.Sender.GetIndex(), s.config.Credentials.Account, incoming.Amount, time.Since(loadStart).Milliseconds()})
		}
	}
	return arrivals
}
