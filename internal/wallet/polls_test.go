package wallet

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/client"
)

// countingClient has a reading of the incoming payments, and one more payment after each request.
type countingClient struct {
	Client
	requestCount atomic.Uint64
	payments     []client.Payment
}

func (c *countingClient) RequestIncoming() error   { c.requestCount.Add(1); return nil }
func (c *countingClient) GetHealth() client.Health { return client.Health{Ready: true} }
func (c *countingClient) GetBalance() client.Balance {
	return client.Balance{IncomingTime: time.Unix(1, 0)}
}
func (c *countingClient) ListPayments() []client.Payment { return c.payments }
func (c *countingClient) ListIncoming() []client.IncomingPayment {
	return []client.IncomingPayment{{Index: c.requestCount.Load()}}
}

func TestOnlyTheBackgroundModePollsAndNotifies(t *testing.T) {
	for _, mode := range []Mode{"", ModeConnected, ModeBackground} {
		synctest.Test(t, func(t *testing.T) {
			const duration = 10_000 * meanPollInterval
			counting, notificationCount := new(countingClient), 0
			session := &Session{Client: counting, Settings: &Settings{stored: storedSettings{Mode: mode}}}
			ctx, cancel := context.WithTimeout(t.Context(), duration)
			defer cancel()
			session.runBackgroundPolls(ctx, func(string) { notificationCount++ })
			// The standard deviation is 100.
			requestCount, minCount, maxCount := int(counting.requestCount.Load()), 9000, 11_000
			if mode != ModeBackground {
				minCount, maxCount = 0, 0
			}
			if requestCount < minCount || requestCount > maxCount || notificationCount > requestCount || notificationCount < requestCount-1 {
				t.Errorf("mode %q made %d queries and %d notifications, expected %d to %d of each", mode, requestCount, notificationCount, minCount, maxCount)
			}
		})
	}
}

// unreadClient has no reading before its first request, which finds one payment of paidAt.
type unreadClient struct {
	countingClient
	paidAt time.Time
}

func (c *unreadClient) GetBalance() client.Balance {
	if c.requestCount.Load() == 0 {
		return client.Balance{}
	}
	return c.countingClient.GetBalance()
}

func (c *unreadClient) ListIncoming() []client.IncomingPayment {
	return []client.IncomingPayment{{Time: c.paidAt}}[:min(c.requestCount.Load(), 1)]
}

func TestFirstReadingNotifiesOnlyOfMoneySinceTheEnrolment(t *testing.T) {
	const paidAt = 1000
	for enrolledAt, expectedCount := range map[int64]int{paidAt - 1: 1, paidAt + 1: 0, 0: 0} {
		synctest.Test(t, func(t *testing.T) {
			session := &Session{
				Client: &unreadClient{paidAt: time.Unix(paidAt, 0)}, Settings: &Settings{stored: storedSettings{Mode: ModeBackground}}, enrolledAt: enrolledAt,
			}
			ctx, cancel := context.WithTimeout(t.Context(), 100*meanPollInterval)
			defer cancel()
			count := 0
			if session.runBackgroundPolls(ctx, func(string) { count++ }); count != expectedCount {
				t.Errorf("an enrolment at %d and a payment at %d gave %d notifications, expected %d", enrolledAt, paidAt, count, expectedCount)
			}
		})
	}
}

func TestNoPollStartsWhileAPaymentWaits(t *testing.T) {
	counting := &countingClient{payments: []client.Payment{{Status: client.StatusQueued}}}
	if err := (&Session{Client: counting}).StartPoll(); err != nil || counting.requestCount.Load() != 0 {
		t.Fatalf("StartPoll returned %v after %d queries, expected none", err, counting.requestCount.Load())
	}
}

func TestLanguageOfAnEarlierReleaseIsKept(t *testing.T) {
	store := new(client.MemoryStore)
	must(0, store.Commit(map[string][]byte{stateRecord: []byte(`{"language":"ar"}`)}))
	must(0, must(loadSettings(store)).SaveMode(ModeCodes))
	if settings := must(loadSettings(store)); settings.GetLanguage() != "ar" || settings.GetMode() != ModeCodes {
		t.Fatalf("settings = %+v, expected the language ar and the mode codes", settings.stored)
	}
}

type unwritableStore struct{ client.Store }

func (unwritableStore) Commit(map[string][]byte) error { return errors.New("no space left") }

func TestPINIsNotComparedUnlessTheAttemptIsStored(t *testing.T) {
	settings := &Settings{store: unwritableStore{}, stored: storedSettings{PIN: must(NewPIN{"1234", "1234"}.buildRecord())}}
	for _, pin := range []string{"1234", "0000"} {
		if err := settings.CheckPIN(pin); !errors.Is(err, client.ErrStorage) {
			t.Errorf("CheckPIN(%q) = %v, expected the storage error", pin, err)
		}
	}
}
