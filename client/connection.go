package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/client/connection"
)

// connectedWallet implements connection.Wallet.
type connectedWallet struct{ *wallet }

func (w connectedWallet) StageRequest() { w.stageRequest() }

func (w connectedWallet) BuildRequest(sendAt time.Time, submit func(number uint64, request []byte)) {
	w.takeRequest(sendAt, submit)
}

// HandleAcknowledgement stores that the transactions of packet have reached an entry.
func (w connectedWallet) HandleAcknowledgement(packet uint64) {
	w.mutex.Lock()
	defer w.unlock()
	if sent := w.packets.findRequest(packet); sent != nil && !w.hasFailed() {
		w.outage.noteAcknowledged(sent.transactions)
		_ = w.commit() // Recorded in the wallet's failure.
	}
}

func (w connectedWallet) HandleAnswer(packet uint64, answer []byte) error {
	w.mutex.Lock()
	defer w.unlock()
	return w.answers.handleAnswer(packet, answer)
}

func (w connectedWallet) AwaitsHeader() bool {
	return w.headers.awaitsHeader.Load() || !w.hasStoredFirstSession.Load()
}

func (w connectedWallet) HandleHeader() error {
	if !w.hasStoredFirstSession.Load() {
		w.storeFirstSession()
	}
	w.mutex.Lock()
	defer w.unlock()
	return w.answers.retryAnswers()
}

// storeFirstSession takes effect once, in the first session, since the app may be closed before its first packet.
// A header can precede that session: a backup entry sends one while it is only the standby.
func (w connectedWallet) storeFirstSession() {
	w.mutex.Lock()
	defer w.unlock()
	if w.hasFailed() || !w.link.IsConnected() || w.hasStoredFirstSession.Swap(true) {
		return
	}
	w.outage.noteFirstSession()
	_ = w.commit() // Recorded in the wallet's failure.
}

// SaveDirectory stores the light client's state.
func (w connectedWallet) SaveDirectory(state []byte) {
	w.mutex.Lock()
	defer w.unlock()
	if !w.hasFailed() {
		w.batch.stage(directoryKey, encodeRecord(state))
		_ = w.commit() // Recorded in the wallet's failure.
	}
}

// HandleFork stores a fork that the connection has found.
func (w connectedWallet) HandleFork(contradiction error) {
	w.mutex.Lock()
	defer w.unlock()
	_ = w.answers.applyAndCommit(0, func() error { return w.fork.stageFork(contradiction.Error()) }) // Recorded in the wallet's failure.
}

// walletLink implements link.
type walletLink struct{ *connection.Connection }

func (l walletLink) IsConnected() bool { return l.GetStatus().Connected }

func (l walletLink) GetNetworkTime() time.Time { return l.GetStatus().NetworkTime }

func (l walletLink) GetFirstAnswerTime() time.Time { return l.GetStatus().FirstAnswerAt }

// newConnection returns the connection of w, which is not started.
func newConnection(config *Config, w *wallet, records map[string][]byte) (*connection.Connection, error) {
	var directory, rosters []byte
	for key, value := range map[string]*[]byte{directoryKey: &directory, rostersKey: &rosters} {
		if records[key] != nil {
			if err := decodeRecord(key, records[key], value); err != nil {
				return nil, err
			}
		}
	}
	credentials := &config.Credentials
	opened, err := connection.New(connection.Config{
		Network: config.Network.shared, DeviceKey: credentials.DeviceKey, Token: credentials.Token,
		Directory: directory, Rosters: rosters, Listen: config.Listen,
		ListenFallback: config.ListenFallback, PrepareTime: config.PrepareTime, TimingSeed: config.timingSeed,
		OnPacketReport: config.OnPacketReport, GuardKey: deriveGuardKey(credentials.AccountSeed),
	}, connectedWallet{w})
	if errors.Is(err, connection.ErrInvalidDirectory) {
		return nil, fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	} else if err != nil {
		return nil, fmt.Errorf("client: %w", err)
	}
	return opened, nil
}
