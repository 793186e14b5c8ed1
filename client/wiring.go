package client

import (
	"crypto/ed25519"
	"errors"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/client/outbox"
	"github.com/bilvana/mixledger/internal/ledger"
)

// wireComponents creates the empty components of w. Each gets only components that exist already, so their dependencies have no cycle. The
// few functions that call a later component are defined here.
func (w *wallet) wireComponents(config *Config, link link) {
	w.config, w.key, w.link = config, ed25519.NewKeyFromSeed(config.Credentials.AccountSeed[:]), link
	w.mutex, w.batch, w.callbacks = make(queueMutex, 1), new(recordBatch), new(callbackQueue)
	w.outbox, w.blockClock, w.packets = new(outbox.Outbox), new(blockClock), new(packetLog)
	w.book = orderbook.New(orderbook.Config{
		ChainID: config.Network.genesis.ID(), Key: w.key, IsKeyGenerated: config.Credentials.IsSeedGenerated, Outbox: w.outbox,
		EncodeCode: func(signed ledger.Transaction, opening ledger.NonceOpening, saleID string) string {
			return w.codes.encodePaymentCode(signed, opening, saleID)
		},
	})
	w.wireRecords(config, link)
	w.wireVerifiers(config, link)
	w.wireDrivers(config, link)
}

// wireRecords creates the components that hold what the wallet knows.
func (w *wallet) wireRecords(config *Config, link link) {
	genesis := config.Network.genesis
	w.deadlines = &deadlineQueue{
		wallClock: config.WallClock, link: link,
		isClosed: func() bool { return errors.Is(w.failure, ErrClosed) }, handleTimer: w.handleDeadlineTimer,
	}
	w.viewKeys = &viewKeyCache{key: w.key, batch: w.batch}
	w.balance = &balanceTracker{
		genesis: genesis, batch: w.batch, book: w.book, blockClock: w.blockClock, viewKeys: w.viewKeys,
	}
	w.outage = &outageTracker{
		genesis: genesis, wallClock: config.WallClock, link: link, batch: w.batch, book: w.book,
	}
	w.parts = &partTable{
		batch: w.batch, packets: w.packets,
		signBalanceQuery: func() []byte { return w.planner.signQuery(w.planner.newBalanceQuery()) },
	}
	w.incoming = &incomingList{
		genesis: genesis, key: w.key, historyLimit: config.HistoryLimit, wallClock: config.WallClock, link: link,
		batch: w.batch, blockClock: w.blockClock, balance: w.balance,
		getRetention: func() Retention { return w.carrier.computeRetention() },
	}
	w.carrier = &codeCarrier{
		config: config, genesis: genesis, wallClock: config.WallClock, link: link, batch: w.batch,
		callbacks: w.callbacks, book: w.book, outbox: w.outbox, deadlines: w.deadlines, balance: w.balance,
		incoming: w.incoming,
	}
}

// wireVerifiers creates the components that apply proofs and fetch the missing ones.
func (w *wallet) wireVerifiers(config *Config, link link) {
	genesis := config.Network.genesis
	w.fork = &forkDetector{
		link: link, batch: w.batch, balance: w.balance, incoming: w.incoming, carrier: w.carrier,
	}
	w.headers = &headerWaitList{link: link, packets: w.packets, parts: w.parts, fork: w.fork}
	w.carriedScanner = &carriedScanner{
		network: config.Network, genesis: genesis, outbox: w.outbox, carrier: w.carrier, headers: w.headers,
	}
	w.reporter = &paymentReporter{
		onUpdate: config.OnUpdate, callbacks: w.callbacks, book: w.book, deadlines: w.deadlines, outage: w.outage,
	}
	w.paidLog = &paidLog{
		genesis: genesis, batch: w.batch, book: w.book, blockClock: w.blockClock, fork: w.fork, read: map[string]*orderbook.PastOrder{},
		getProvenTime: func() time.Time { return w.history.getProvenTime() },
	}
	w.history = &paymentHistory{
		config: config, genesis: genesis, networkID: config.Network.ID(), wallClock: config.WallClock, link: link,
		batch: w.batch, book: w.book, balance: w.balance, reporter: w.reporter, byKey: map[string]*orderbook.Order{},
		usedKeys: map[string]prunedOutcome{}, paidLog: w.paidLog,
	}
	w.scanner = &sentScanner{
		genesis: genesis, discardsReceipts: config.DiscardReceipts, batch: w.batch, book: w.book, balance: w.balance,
		parts: w.parts, fork: w.fork, reporter: w.reporter,
	}
	w.scanStore = &scanStore{
		batch: w.batch, carrier: w.carrier, scanner: w.scanner, carriedScanner: w.carriedScanner,
	}
	w.reader = &accountReader{
		config: config, genesis: genesis, key: w.key, wallClock: config.WallClock, link: link, batch: w.batch,
		book: w.book, blockClock: w.blockClock, viewKeys: w.viewKeys, balance: w.balance, packets: w.packets,
		parts: w.parts, outage: w.outage, incoming: w.incoming, carrier: w.carrier, fork: w.fork, headers: w.headers,
	}
}

// wireDrivers creates the components that calls and packets enter through.
func (w *wallet) wireDrivers(config *Config, link link) {
	genesis := config.Network.genesis
	w.planner = &queryPlanner{
		genesis: genesis, key: w.key, link: link, book: w.book, viewKeys: w.viewKeys, packets: w.packets,
		outage: w.outage, incoming: w.incoming, fork: w.fork, paidLog: w.paidLog, scanner: w.scanner,
		reader: w.reader,
	}
	w.codes = &codeEncoder{network: config.Network, link: link, viewKeys: w.viewKeys}
	w.orders = &orderEntry{
		genesis: genesis, maxQueuedRows: config.MaxQueuedRows, wallClock: config.WallClock, committer: w, batch: w.batch,
		book: w.book, outbox: w.outbox, deadlines: w.deadlines, outage: w.outage, reporter: w.reporter,
		history: w.history, paidLog: w.paidLog,
	}
	w.requests = &requestBuilder{
		link: link, batch: w.batch, book: w.book, outbox: w.outbox, blockClock: w.blockClock, viewKeys: w.viewKeys,
		packets: w.packets, parts: w.parts, outage: w.outage, carrier: w.carrier, carriedScanner: w.carriedScanner,
		planner: w.planner,
	}
	w.answers = &answerProcessor{
		config: config, genesis: genesis, key: w.key, link: link, committer: w, batch: w.batch, callbacks: w.callbacks,
		book: w.book, blockClock: w.blockClock, viewKeys: w.viewKeys, balance: w.balance, packets: w.packets,
		parts: w.parts, carrier: w.carrier, fork: w.fork, headers: w.headers, history: w.history, paidLog: w.paidLog,
		scanner: w.scanner, carriedScanner: w.carriedScanner, reader: w.reader, planner: w.planner,
	}
}
