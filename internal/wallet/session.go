package wallet

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

// stateRecord is the key of localState in the wallet's encrypted store.
const stateRecord = "wallet/state"

// Client is the part of *client.Client that a Session uses.
type Client interface {
	Pay(order client.Order) (client.Payment, error)
	Cancel(key string) (client.Payment, error)
	Retry(order client.Order) (client.Payment, error)
	PlanOrder(order client.Order, isRetry bool) (client.Plan, error)
	NewKey() string
	ConfirmNewKeys() error
	TakeOver() error
	GetPayment(key string) (client.Payment, error)
	ListPayments() []client.Payment
	ListRetainedPayments() []client.Payment
	ExportReceipts(key string) ([][]byte, error)
	RequestIncoming() error
	RequestIncomingByCode()
	GetBalance() client.Balance
	ListIncoming() []client.IncomingPayment
	GetHealth() client.Health

	SignCode(order client.Order, saleID string) (client.Payment, error)
	SignBalanceCode() (string, error)
	SignCancelCode(key string) (string, error)
	SignTakeoverCode() (string, error)
	SignHistoryCode() (string, error)
	SendDirectly(key string) (client.Payment, error)
	AcceptReceiptCode(code string) (client.Payment, error)

	NewSale(amount uint64) (client.Sale, error)
	InspectCode(code string) (client.Carried, error)
	Carry(code string) (client.Carried, error)
	CarryForSale(sale client.Sale, code string) (client.Carried, error)
	GetCarried(id string) (client.Carried, error)
	ListCarried() []client.Carried
	GetRemovedSaleHeight() uint64
	DiscardCarried(id string) error
	DiscardOpenCarried(id string) error

	Close() error
}

// Session is an open wallet. The page, the commands and package mobile all act through it.
type Session struct {
	Client   Client
	Network  *client.Network
	Account  uint32
	Currency amount.Currency
	Settings *Settings
	// TokenExpiry is the end of the device token's validity.
	TokenExpiry time.Time
	// IsOffline is set if the client sends nothing.
	IsOffline bool

	historyLimit int // of the client
	// enrolledAt is that of the credentials.
	enrolledAt int64
	// mayHaveUnfundedPayouts is that of Network.
	mayHaveUnfundedPayouts bool
	// loadedSales holds the sales of earlier sessions.
	loadedSales []saleRecord

	// orderMutex makes the checks of an order and its payment one step, and likewise a sale and its one code.
	orderMutex sync.Mutex

	mutex     sync.Mutex
	store     client.Store // nil once closed
	state     localState
	laterKeys map[string][]string // of Snapshot
}

// localState is what the wallet program stores beside the client's records.
type localState struct {
	Sales       []saleRecord `json:"sales,omitempty"`        // oldest first
	PayoutNames []string     `json:"payout_names,omitempty"` // as typed; the ledger knows only their hashes
	// Language is what version 0.4.0 or earlier stored. It applies until there is a settingsRecord.
	Language string `json:"language,omitempty"`
	// Accepted holds the arrivals that sales have accepted. It can outlast those sales.
	Accepted []client.IncomingPayment `json:"accepted,omitempty"`
	// Spent holds what identifies the payments of the paid codes that were discarded with their sales.
	Spent []client.Carried `json:"spent,omitempty"`
	// UntrackedHeight bounds the payments of the codes that an earlier release discarded, which Spent lacks.
	UntrackedHeight *uint64 `json:"untracked_height,omitempty"`
}

// OpenSession opens the client that config describes.
func OpenSession(config client.Config, currency amount.Currency) (*Session, error) {
	settings, err := loadSettings(config.Store)
	if err != nil {
		return nil, err
	}
	return openWithSettings(config, currency, settings)
}

func openWithSettings(config client.Config, currency amount.Currency, settings *Settings) (*Session, error) {
	config.Offline = config.Offline || settings.GetMode() == ModeCodes
	session := &Session{
		mayHaveUnfundedPayouts: config.Network.MayHaveUnfundedPayouts(),

		Network: config.Network, Account: config.Credentials.Account, Currency: currency, Settings: settings,
		TokenExpiry: config.Credentials.GetTokenExpiry(), IsOffline: config.Offline, store: config.Store,
		historyLimit: cmp.Or(config.HistoryLimit, client.DefaultHistoryLimit), enrolledAt: config.Credentials.EnrolledAt,
	}
	records, err := config.Store.Load()
	if err != nil {
		return nil, err
	}
	if record := records[stateRecord]; record != nil {
		if err := json.Unmarshal(record, &session.state); err != nil {
			return nil, fmt.Errorf("%w: record %s: %w", client.ErrStoreCorrupt, stateRecord, err)
		}
	}
	config.KeepSaleCodes, config.GetRetention = true, session.getRetention
	config.KeepRepeatablePayments = true
	if session.Client, err = client.Open(config); err != nil {
		return nil, err
	}
	session.loadLaterKeys()
	if err := session.loadSales(); err != nil {
		return nil, errors.Join(err, session.Client.Close())
	}
	return session, nil
}

// Close waits for any change in progress, and closes the client. The session writes nothing to the store afterwards,
// so another session may open it.
func (s *Session) Close() error {
	s.orderMutex.Lock()
	defer s.orderMutex.Unlock()
	s.mutex.Lock()
	s.store = nil
	s.mutex.Unlock()
	return s.Client.Close()
}

// getState returns the current state, whose slices must not be modified.
func (s *Session) getState() localState {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.state
}

// updateState stores the state after update, which must replace any slice that it changes.
func (s *Session) updateState(update func(*localState)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.store == nil {
		return client.ErrClosed
	}
	next := s.state
	update(&next)
	record, err := json.Marshal(next)
	if err == nil {
		err = s.store.Commit(map[string][]byte{stateRecord: record})
	}
	if err != nil {
		return fmt.Errorf("%w: %w", client.ErrStorage, err)
	}
	s.state = next
	return nil
}

// appendBounded returns a new slice with the last limit elements of values and value.
func appendBounded[T any](values []T, value T, limit int) []T {
	values = values[max(0, len(values)+1-limit):]
	return append(values[:len(values):len(values)], value)
}

func (s *Session) isCodesOnly() bool { return s.IsOffline && s.Settings.GetMode() == ModeCodes }

// Snapshot is everything that a wallet shows. Reading it sends nothing.
type Snapshot struct {
	// Catalogue is the language of the page. It is nil for commands, which print English.
	Catalogue *locale.Catalogue `json:"-"`

	Account     string                   `json:"account"`
	Currency    amount.Currency          `json:"currency"`
	TokenExpiry time.Time                `json:"token_expiry"`
	IsOffline   bool                     `json:"offline,omitempty"`
	IsCodesOnly bool                     `json:"codes_only,omitempty"` // in ModeCodes
	Balance     client.Balance           `json:"balance"`
	Health      client.Health            `json:"health"`
	PayoutNames []string                 `json:"payout_names,omitempty"`
	Payments    []client.Payment         `json:"payments"`
	Incoming    []client.IncomingPayment `json:"incoming"`
	Sales       []Sale                   `json:"sales,omitempty"`
	// HasCodeQueue is set if the wallet carries open codes of several accounts. Health.Estimate is for one packet of them.
	HasCodeQueue bool `json:"code_queue,omitempty"`
	// MayHaveUnfundedPayouts is set if a payout's rows may have debited this account.
	MayHaveUnfundedPayouts bool `json:"unfunded_payouts,omitempty"`
	// LaterKeys holds, by a payment's key, those of the payments with which version 0.4.0 or earlier retried or corrected it.
	LaterKeys map[string][]string `json:"later_keys,omitempty"`
}

// GetSnapshot returns the wallet's current state.
func (s *Session) GetSnapshot() Snapshot {
	snapshot := s.GetOverview()
	snapshot.Payments, snapshot.Incoming, snapshot.Sales = s.Client.ListPayments(), s.Client.ListIncoming(), s.ListSales()
	return snapshot
}

// GetOverview returns a Snapshot without its payments and sales.
func (s *Session) GetOverview() Snapshot {
	return Snapshot{
		Account: ledger.FormatAccount(s.Account), Currency: s.Currency, TokenExpiry: s.TokenExpiry, IsOffline: s.IsOffline,
		IsCodesOnly: s.isCodesOnly(),
		Balance:     s.Client.GetBalance(), Health: s.Client.GetHealth(), PayoutNames: s.getState().PayoutNames,
		HasCodeQueue: s.hasCodeQueue(), MayHaveUnfundedPayouts: s.mayHaveUnfundedPayouts, LaterKeys: s.getLaterKeys(),
	}
}
