package wallet

import (
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
)

// queuingClient queues every order and keeps no history. Calls that list or look up payments panic.
type queuingClient struct {
	Client
	isReplaced *atomic.Bool
}

func (queuingClient) GetBalance() client.Balance    { return client.Balance{} }
func (queuingClient) ListCarried() []client.Carried { return nil }
func (c queuingClient) GetHealth() client.Health {
	return client.Health{IsReplaced: c.isReplaced != nil && c.isReplaced.Load()}
}
func (queuingClient) PlanOrder(client.Order, bool) (client.Plan, error) {
	return client.Plan{StartsAttempt: true}, nil
}
func (queuingClient) Pay(order client.Order) (client.Payment, error) {
	return client.Payment{Key: order.Key, Status: client.StatusQueued}, nil
}

func TestFollowPaymentNeedsNoHistory(t *testing.T) {
	wallet := &Wallet{Directory: t.TempDir()}
	listener, err := wallet.ListenControl(t.Context())
	requireNoError(t, err)
	var updates Updates
	server := &http.Server{Handler: NewControlHandler(&Session{Client: queuingClient{}}, &updates)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	command := Command{Action: ActionPay, Key: "bread", Order: Order{Key: "bread", IsRepeat: true, Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}}
	expected := []client.Status{client.StatusQueued, client.StatusSent, client.StatusConfirmed}
	var statuses []client.Status
	_, err = FollowPayment(t.Context(), wallet.Directory, command, time.Hour, func(reply *Reply) {
		if statuses = append(statuses, reply.Payment.Status); len(statuses) < len(expected) {
			updates.Publish(client.Payment{Key: command.Key, Status: expected[len(statuses)]})
			updates.Publish(client.Payment{Key: "other", Status: client.StatusRejected})
		}
	})
	if err != nil || !slices.Equal(statuses, expected) {
		t.Errorf("statuses = %v, %v; expected %v", statuses, err, expected)
	}
	for _, timeout := range []time.Duration{0, time.Nanosecond} {
		if reply, err := FollowPayment(t.Context(), wallet.Directory, command, timeout, func(*Reply) {}); err != nil || reply.Payment.Status != client.StatusQueued {
			t.Errorf("timeout %v gave %+v, %v; expected the queued payment", timeout, reply, err)
		}
	}
	reply, err := FollowPayment(t.Context(), wallet.Directory, command, time.Hour, func(*Reply) { _ = server.Close() })
	if err == nil || reply == nil {
		t.Errorf("a stopped wallet gave %+v, %v; expected the last reply and an error", reply, err)
	}
}

// The wallet learns that it is replaced before it has read whether its transaction executed.
func TestFollowPaymentWaitsForTheOutcomeOfAReplacedWallet(t *testing.T) {
	wallet, queuing := &Wallet{Directory: t.TempDir()}, queuingClient{isReplaced: new(atomic.Bool)}
	listener := must(wallet.ListenControl(t.Context()))
	var updates Updates
	server := &http.Server{Handler: NewControlHandler(&Session{Client: queuing}, &updates)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	command := Command{Action: ActionPay, Key: "bread", Order: Order{Key: "bread", Outputs: []ledger.Output{{Recipient: 1, Amount: 5}}}}
	next := map[client.Status]client.Status{client.StatusQueued: client.StatusUnconfirmed, client.StatusUnconfirmed: client.StatusDismissed}
	reply, err := FollowPayment(t.Context(), wallet.Directory, command, time.Hour, func(reply *Reply) {
		queuing.isReplaced.Store(true)
		updates.Publish(client.Payment{Key: command.Key, Status: next[reply.Payment.Status]})
	})
	if err != nil || reply.Payment.Status != client.StatusDismissed {
		t.Errorf("FollowPayment returned %+v, %v; expected the dismissed payment", reply, err)
	}
}

func TestCommandWithoutAReplyIsNotReportedAsFailed(t *testing.T) {
	wallet, command := &Wallet{Directory: t.TempDir()}, Command{Action: ActionPay, Order: Order{Key: "bread"}}
	_, err := SendCommand(t.Context(), wallet.Directory, command)
	requireError(t, err, "is not running")
	listener, err := wallet.ListenControl(t.Context())
	requireNoError(t, err)
	server := &http.Server{Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()
	_, err = SendCommand(t.Context(), wallet.Directory, command)
	requireError(t, err, "may still go through")
	requireError(t, err, "status bread")
}

func TestIDThatIsNotUTF8IsRefused(t *testing.T) {
	for _, key := range []string{"rent-\xe3", "rent-\ufffd"} {
		_, err := SendCommand(t.Context(), t.TempDir(), Command{Action: ActionPay, Order: Order{Key: key}})
		requireKind(t, err, KindInvalidArgument)
	}
}

// sendingClient has one payment, whose code this phone sends itself.
type sendingClient struct{ queuingClient }

func (sendingClient) GetPayment(key string) (client.Payment, error) {
	return client.Payment{Key: key, Status: client.StatusSent, Code: "code", IsSentDirectly: true}, nil
}

func TestLateUpdateOfASignedCodeDoesNotEndTheWait(t *testing.T) {
	wallet := &Wallet{Directory: t.TempDir()}
	listener, err := wallet.ListenControl(t.Context())
	requireNoError(t, err)
	var updates Updates
	server := &http.Server{Handler: NewControlHandler(&Session{Client: sendingClient{}}, &updates)}
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	statuses := []client.Status{client.StatusSent, client.StatusConfirmed}
	reply, err := FollowPayment(t.Context(), wallet.Directory, Command{Action: ActionGetPayment, Key: "sale"}, time.Hour, func(*Reply) {
		if len(statuses) > 0 {
			updates.Publish(client.Payment{Key: "sale", Status: statuses[0], Code: "code"})
			statuses = statuses[1:]
		}
	})
	if err != nil || reply.Payment.Status != client.StatusConfirmed {
		t.Errorf("the wait ended with %+v and error %v, expected the confirmation", reply, err)
	}
}

// retryingClient publishes the outcome of an earlier attempt just after it has queued the next one.
type retryingClient struct {
	queuingClient
	updates *Updates
}

func (c retryingClient) Pay(order client.Order) (client.Payment, error) {
	c.updates.Publish(client.Payment{Key: order.Key, Status: client.StatusRejected, CreatedAt: time.Unix(1, 0)})
	return client.Payment{Key: order.Key, Status: client.StatusQueued, CreatedAt: time.Unix(2, 0)}, nil
}

func TestOutcomeOfAnEarlierAttemptDoesNotEndTheWait(t *testing.T) {
	wallet, updates := &Wallet{Directory: t.TempDir()}, new(Updates)
	server := &http.Server{Handler: NewControlHandler(&Session{Client: retryingClient{updates: updates}}, updates)}
	listener := must(wallet.ListenControl(t.Context()))
	go func() { _ = server.Serve(listener) }()
	defer server.Close()

	command, replyCount := Command{Action: ActionPay, Key: "bread", Order: Order{Key: "bread"}}, 0
	reply := must(FollowPayment(t.Context(), wallet.Directory, command, time.Hour, func(*Reply) {
		if replyCount++; replyCount == 2 {
			updates.Publish(client.Payment{Key: "bread", Status: client.StatusConfirmed, CreatedAt: time.Unix(2, 0)})
		}
	}))
	if reply.Payment.Status != client.StatusConfirmed {
		t.Errorf("the command ends with %s, expected confirmed", reply.Payment.Status)
	}
}
