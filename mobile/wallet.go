package mobile

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/wallet"
)

// prepareTime allows for two syncs of a phone's flash storage. It is an estimate, not a measurement.
const prepareTime = 150 * time.Millisecond

// Wallet is an unlocked wallet directory. It is safe for concurrent use. Calls that write
// to storage or derive the passphrase's key block, so keep them off the UI thread.
//
// It sends nothing until Start. Before that it shows the balance and the history, makes sales, signs codes and
// verifies receipts.
type Wallet struct {
	currency        amount.Currency
	carriedListener atomic.Pointer[CarriedListener]
	// listen replaces the UDP socket in tests.
	listen client.ListenFunc

	// Calls of the session hold mutex for reading, so the session is neither closed nor replaced during one.
	mutex    sync.RWMutex
	unlocked *wallet.Wallet  // nil once closed
	session  *wallet.Session // opened offline by the first call that needs it, and replaced by Start
}

// CreateWallet generates keys in an empty directory. genesis is the contents of genesis.json.
func CreateWallet(directory string, genesis []byte, passphrase string) (*Wallet, error) {
	return wrapWallet(wallet.Create(directory, genesis, passphrase, client.NewCredentials()))
}

// RestoreWallet is CreateWallet with the account key of a recovery phrase. The wallet then needs a device token.
func RestoreWallet(directory string, genesis []byte, passphrase, recoveryPhrase string) (*Wallet, error) {
	credentials, err := client.RestoreCredentials(recoveryPhrase)
	if err != nil {
		return nil, exportError(err)
	}
	return wrapWallet(wallet.Create(directory, genesis, passphrase, credentials))
}

// UnlockWallet opens the wallet in directory.
func UnlockWallet(directory, passphrase string) (*Wallet, error) {
	return wrapWallet(wallet.Unlock(directory, passphrase))
}

func wrapWallet(unlocked *wallet.Wallet, err error) (*Wallet, error) {
	if err != nil {
		return nil, exportError(err)
	}
	return &Wallet{currency: unlocked.Currency, unlocked: unlocked}, nil
}

// getCredentials returns false once the wallet is closed.
func (w *Wallet) getCredentials() (client.Credentials, bool) {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	if w.unlocked == nil {
		return client.Credentials{}, false
	}
	return w.unlocked.Credentials, true
}

// GetRecoveryPhrase returns the words that RestoreWallet accepts, or an empty string after Close.
func (w *Wallet) GetRecoveryPhrase() string {
	if credentials, isOpen := w.getCredentials(); isOpen {
		return credentials.GetRecoveryPhrase()
	}
	return ""
}

// GetAccount returns the account in text form, or an empty string before enrolment and after Close.
func (w *Wallet) GetAccount() string {
	if credentials, _ := w.getCredentials(); credentials.Enrolled {
		return ledger.FormatAccount(credentials.Account)
	}
	return ""
}

// GetTokenExpiry returns the device token's expiry in Unix seconds, or 0 without a token.
func (w *Wallet) GetTokenExpiry() int64 {
	credentials, _ := w.getCredentials()
	return max(credentials.GetTokenExpiry().Unix(), 0)
}

// callLocked runs call under the mutex, unless the wallet is closed.
func (w *Wallet) callLocked(call func() error) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.unlocked == nil {
		return errClosed
	}
	return call()
}

// BeginEnrolment returns the request code for a registrar's invitation code. It also renews a token.
func (w *Wallet) BeginEnrolment(invitation string) (request string, err error) {
	err = w.callLocked(func() error {
		request, err = w.unlocked.BeginEnrolment(invitation)
		return err
	})
	return exportResult(request, err)
}

// FinishEnrolment stores the registrar's grant code. A started wallet uses it after Stop and Start.
func (w *Wallet) FinishEnrolment(grant string) error {
	return exportError(w.callLocked(func() error { return w.unlocked.FinishEnrolment(grant) }))
}

// SetCarriedListener replaces the listener for carried codes. listener may be nil.
func (w *Wallet) SetCarriedListener(listener CarriedListener) { w.carriedListener.Store(&listener) }

// IsCodesOnly reports whether SetCodesOnly has forbidden connecting.
func (w *Wallet) IsCodesOnly() bool {
	w.mutex.RLock()
	defer w.mutex.RUnlock()
	return w.unlocked != nil && w.unlocked.Settings.GetMode() == wallet.ModeCodes
}

// SetCodesOnly stores whether the wallet never connects. Setting it stops the wallet. Before clearing it, warn the user
// that one connection can link the phone to the account and its earlier payments.
func (w *Wallet) SetCodesOnly(isCodesOnly bool) error {
	return exportError(w.callLocked(func() error {
		if !isCodesOnly {
			return w.unlocked.Settings.SaveMode(wallet.ModeConnected)
		}
		return errors.Join(w.closeSession(), w.unlocked.Settings.SaveMode(wallet.ModeCodes))
	}))
}

// Start connects and begins the cover traffic, unless IsCodesOnly. listener may be nil.
func (w *Wallet) Start(listener Listener) error {
	return exportError(w.callLocked(func() error {
		if w.session != nil && !w.session.IsOffline {
			return errAlreadyStarted
		}
		if w.unlocked.Settings.GetMode() == wallet.ModeCodes {
			return wallet.ErrCodesOnly
		}
		return w.replaceSession(false, listener)
	}))
}

func (w *Wallet) replaceSession(isOffline bool, listener Listener) (err error) {
	if err := w.closeSession(); err != nil {
		return err
	}
	config := w.unlocked.GetClientConfig()
	config.PrepareTime, config.Offline, config.Listen = prepareTime, isOffline, w.listen
	if listener != nil {
		config.OnUpdate = func(payment client.Payment) { notifyListener(listener.OnPayment, payment) }
		config.OnAccountUpdate = func(balance client.Balance) { notifyListener(listener.OnBalance, balance) }
	}
	config.OnCarriedUpdate = func(carried client.Carried) {
		if listener := w.carriedListener.Load(); listener != nil && *listener != nil {
			notifyListener((*listener).OnCarried, carried)
		}
	}
	w.session, err = w.unlocked.Connect(config)
	return err
}

func notifyListener(notify func(string), value any) {
	if encoded, err := encodeResult(value, nil); err == nil {
		notify(encoded)
	}
}

func (w *Wallet) closeSession() error {
	session := w.session
	if w.session = nil; session == nil {
		return nil
	}
	return session.Close()
}

// Stop ends all traffic. Open payments resume at the next Start.
func (w *Wallet) Stop() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return exportError(w.closeSession())
}

// Close stops and locks the wallet, and drops its keys. Only the parsers work afterwards.
func (w *Wallet) Close() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	unlocked := w.unlocked
	if w.unlocked = nil; unlocked == nil {
		return nil
	}
	return exportError(errors.Join(w.closeSession(), unlocked.Close()))
}

// acquireSession returns the session, which it opens offline if there is none. Unless it fails, the caller must call
// w.mutex.RUnlock.
func (w *Wallet) acquireSession(needsStart bool) (*wallet.Session, error) {
	isUsable := func() bool { return w.session != nil && (!needsStart || !w.session.IsOffline) }
	for {
		w.mutex.RLock()
		if isUsable() {
			return w.session, nil
		}
		w.mutex.RUnlock()
		err := w.callLocked(func() error {
			switch {
			case isUsable():
				return nil
			case needsStart:
				return errNotStarted
			}
			return w.replaceSession(true, nil)
		})
		if err != nil {
			return nil, err
		}
	}
}

// callUnlessForked is callSession for a call that states an outcome. It returns client.ErrFork after a fork.
func callUnlessForked[T any](w *Wallet, call func(*wallet.Session) (T, error)) (T, error) {
	return callSession(w, false, func(s *wallet.Session) (result T, err error) {
		if s.Client.GetHealth().IsForked {
			return result, client.ErrFork
		}
		return call(s)
	})
}

// callSession runs call, which must not call w. Start, Stop and Close wait for it.
func callSession[T any](w *Wallet, needsStart bool, call func(*wallet.Session) (T, error)) (result T, err error) {
	session, err := w.acquireSession(needsStart)
	if err != nil {
		return result, err
	}
	defer w.mutex.RUnlock()
	return call(session)
}
