package client

import (
	"errors"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/wallet/connection"
)

// connectedWallet implements connection.Wallet.
type connectedWallet struct{ *wallet }

func (w connectedWallet) StageRequest() { w.stageRequest() }

func (w connectedWallet) BuildRequest(sendAt time.Time, submit func(number uint64, request []byte)) {
	w.takeRequest(sendAt, submit)
}

func (w connectedWallet) HandleAcknowledgement(number uint64) { w.handleAcknowledgement(number) }

func (w connectedWallet) HandleAnswer(number uint64, answer []byte) error {
	return w.handleAnswer(number, answer)
}

func (w connectedWallet) AwaitsHeader() bool {
	return w.awaitsHeader.Load() || !w.hasCheckedClock.Load()
}

func (w connectedWallet) HandleHeader() error {
	if !w.hasCheckedClock.Load() {
		w.storeFirstSession()
	}
	return w.retryAnswers()
}

func (w connectedWallet) SaveDirectory(state []byte) { w.saveDirectory(state) }

func (w connectedWallet) HandleFork(contradiction error) { w.handleFork(contradiction) }

// walletLink implements link.
type walletLink struct{ *connection.Connection }

func (l walletLink) IsConnected() bool { return l.GetStatus().Connected }

func (l walletLink) GetNetworkTime() time.Time { return l.GetStatus().NetworkTime }

func (l walletLink) GetFirstSessionTime() time.Time { return l.GetStatus().FirstSessionAt }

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
