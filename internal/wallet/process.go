package wallet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
)

const (
	headerTimeout   = 10 * time.Second
	shutdownTimeout = time.Second
)

var errWrongStep = NewError(KindInvalidArgument, "error.wrong_step")

// ProcessConfig holds the arguments of OpenProcess. Only Directory is required.
type ProcessConfig struct {
	Directory string
	// Genesis is the contents of genesis.json. A wallet in Directory has its own, which replaces it.
	Genesis []byte
	// Passphrase encrypts the wallet, so that it starts without its user. An app draws it at random and keeps it in the
	// system's key store. If it is empty, the user chooses one and enters it at every start.
	Passphrase string
	// Invitation is the registrar's invitation code, which is the same for all phones. It saves the user one scan.
	Invitation string
	// IsOffline sends nothing to the network, whatever the stored Mode.
	IsOffline bool
	// OnNotification, if not nil, gets a message in the user's language when money arrives in ModeBackground. It names
	// neither an amount nor an account, since a locked screen may show it.
	OnNotification func(message string)
	// OnOnlineChange, if not nil, is called when a session starts and when the wallet is erased. While isOnline, an app must
	// keep the process running in the background.
	OnOnlineChange func(isOnline bool)
	// Listen is client.Config.Listen.
	Listen client.ListenFunc
}

// Process takes a wallet directory from empty to a running Session with its control socket, and back. It is not safe for
// concurrent use, except that its getters may run beside each other.
type Process struct {
	config  ProcessConfig
	wallet  *Wallet  // nil before StepPhrase
	session *Session // nil before StepReady
	// stopServices ends the control socket and the background polls of session.
	stopServices func()
}

// OpenProcess unlocks and starts the wallet in config.Directory, as far as that needs no user.
func OpenProcess(ctx context.Context, config ProcessConfig) (*Process, error) {
	process := &Process{config: config}
	isCreated := IsCreated(config.Directory)
	if isCreated {
		var err error
		if process.config.Genesis, err = readGenesis(config.Directory); err != nil {
			return nil, err
		}
	} else if config.Genesis == nil {
		return nil, WithKind(KindNoWallet, fmt.Errorf("no wallet in %s; pass --wallet, or --genesis to set one up", config.Directory))
	}
	_, _, err := loadGenesis(config.Directory, process.config.Genesis)
	if err == nil && config.Invitation != "" {
		err = CheckInvitation(process.config.Genesis, config.Invitation, time.Time{})
	}
	if err != nil {
		return nil, err
	}
	if !isCreated || config.Passphrase == "" {
		return process, nil
	}
	return process, process.Unlock(ctx, config.Passphrase)
}

// GetStep returns what the process needs next.
func (p *Process) GetStep() Step {
	switch {
	case p.session != nil:
		return StepReady
	case p.wallet == nil && IsCreated(p.config.Directory):
		return StepUnlock
	case p.wallet == nil:
		return StepCreate
	case p.wallet.Settings.getStored().IsPhraseUnconfirmed:
		return StepPhrase
	}
	return StepEnrol
}

// GetWallet returns the unlocked wallet, or nil.
func (p *Process) GetWallet() *Wallet { return p.wallet }

// GetSession returns the running session, or nil. Any call that changes the process may close it.
func (p *Process) GetSession() *Session { return p.session }

// NeedsPassphrase reports whether Create and Unlock need the user's passphrase.
func (p *Process) NeedsPassphrase() bool { return p.config.Passphrase == "" }

// Create makes the wallet, atomically with its settings.
func (p *Process) Create(ctx context.Context, choices Choices) error {
	if p.GetStep() != StepCreate {
		return errWrongStep
	}
	pin, err := choices.PIN.buildRecord()
	passphrase := cmp.Or(p.config.Passphrase, choices.Passphrase)
	if err := cmp.Or(err, CheckNewPassphrase(passphrase)); err != nil {
		return err
	}
	settings := storedSettings{Mode: choices.Mode, Language: choices.Language, PIN: pin, IsPhraseUnconfirmed: choices.Credentials == nil}
	credentials := cmp.Or(choices.Credentials, new(client.NewCredentials()))
	if p.wallet, err = createWithSettings(p.config.Directory, p.config.Genesis, passphrase, *credentials, settings); err != nil {
		return err
	}
	return p.startSession(ctx)
}

// Unlock opens the wallet, and starts it if it is enrolled. ProcessConfig.Passphrase replaces passphrase, since the user
// of an app does not know it and can still reach StepUnlock after an error.
func (p *Process) Unlock(ctx context.Context, passphrase string) (err error) {
	if p.GetStep() != StepUnlock {
		return errWrongStep
	}
	if p.wallet, err = Unlock(p.config.Directory, cmp.Or(p.config.Passphrase, passphrase)); err != nil {
		return err
	}
	return p.startSession(ctx)
}

// ConfirmPhrase ends StepPhrase if answers holds the words that ListPhraseQuestions names.
func (p *Process) ConfirmPhrase(answers []string) error {
	if p.GetStep() != StepPhrase {
		return errWrongStep
	}
	return p.wallet.confirmPhrase(answers)
}

// AcceptOfficeCode acts on a registrar's code in text. An invitation sets Settings.GetEnrolmentRequest. A grant, or the
// published roster changes, start a new session that uses them.
func (p *Process) AcceptOfficeCode(ctx context.Context, text string) (err error) {
	if step := p.GetStep(); step != StepEnrol && step != StepReady {
		return errWrongStep
	}
	switch FindOfficeCode(text) {
	case OfficeInvitation:
		if _, err = p.wallet.BeginEnrolment(text); errors.Is(err, client.ErrInvalidCode) {
			return NewError(KindInvalidCode, "error.wrong_invitation")
		}
		return err
	case OfficeGrant:
		if err = p.wallet.FinishEnrolment(text); errors.Is(err, client.ErrInvalidCode) {
			return NewError(KindInvalidCode, "error.wrong_grant")
		}
	case OfficeRosters:
		err = p.wallet.ImportRosters(text)
	default:
		err = NewError(KindInvalidCode, "error.not_office_code")
	}
	if err != nil {
		return err
	}
	return p.startSession(ctx)
}

// ChangeMode stores mode and applies it. The connection is reopened only if it must open or close.
func (p *Process) ChangeMode(ctx context.Context, mode Mode) error {
	if p.session == nil {
		return errWrongStep
	}
	wasCodes := p.wallet.Settings.GetMode() == ModeCodes
	if err := p.wallet.Settings.SaveMode(mode); err != nil || wasCodes == (mode == ModeCodes) {
		return err
	}
	return p.startSession(ctx)
}

// startSession replaces the session, if the wallet is enrolled. After an error the wallet is locked.
func (p *Process) startSession(ctx context.Context) (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, p.Close())
		}
	}()
	if err := cmp.Or(p.closeSession(), p.wallet.answerBundledInvitation(p.config.Invitation)); err != nil || len(p.wallet.Credentials.Token) == 0 {
		return err
	}
	updates, config := new(Updates), p.wallet.GetClientConfig()
	config.OnUpdate, config.Offline, config.Listen = updates.Publish, p.config.IsOffline, p.config.Listen
	session, err := p.wallet.Connect(config)
	if err != nil {
		return err
	}
	listener, err := p.wallet.ListenControl(ctx)
	if err != nil {
		return errors.Join(err, session.Close())
	}
	var services sync.WaitGroup
	server := NewHTTPServer(NewControlHandler(session, updates))
	services.Go(func() { _ = server.Serve(listener) }) // A command then reports that the wallet is not running.
	pollContext, stopPolls := context.WithCancel(context.WithoutCancel(ctx))
	services.Go(func() { session.runBackgroundPolls(pollContext, p.config.OnNotification) })
	p.session, p.stopServices = session, func() {
		stopPolls()
		StopHTTPServer(server)
		services.Wait()
	}
	p.reportOnline(!p.config.IsOffline && p.wallet.Settings.GetMode() != ModeCodes)
	return nil
}

func (p *Process) reportOnline(isOnline bool) {
	if p.config.OnOnlineChange != nil {
		p.config.OnOnlineChange(isOnline)
	}
}

func (p *Process) closeSession() error {
	session := p.session
	if p.session = nil; session == nil {
		return nil
	}
	p.stopServices()
	p.stopServices = nil
	return session.Close()
}

// Close stops and locks the wallet.
func (p *Process) Close() error {
	err, unlocked := p.closeSession(), p.wallet
	if p.wallet = nil; unlocked == nil {
		return err
	}
	return errors.Join(err, unlocked.Close())
}

// Wipe stops and erases the wallet, after which the process is at StepCreate.
func (p *Process) Wipe() error {
	_ = p.Close() // Its error must not prevent erasing.
	p.reportOnline(false)
	defer debug.FreeOSMemory()
	return Wipe(p.config.Directory)
}

// NewHTTPServer returns the server of the page or of the control socket.
func NewHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{Handler: handler, ReadHeaderTimeout: headerTimeout, IdleTimeout: time.Minute}
}

// StopHTTPServer lets responses in progress finish, and then closes the connections that a browser opened in advance.
func StopHTTPServer(server *http.Server) {
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if server.Shutdown(ctx) != nil {
		_ = server.Close()
	}
}
