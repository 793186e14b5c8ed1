package phones

import (
	"errors"
	"fmt"
	"sync"

	"github.com/bilvana/mixledger/client"
)

// phone is one wallet. Only the schedule's goroutine changes it; any goroutine may call getHealth.
type phone struct {
	config   client.Config
	outcomes *outcomeTable
	link     string
	store    slowStore
	packets  packetLog
	// orders holds the calls of Pay that wait for a slow store.
	orders orderQueue
	// isOffline is set during an offline period, and crashCount is the number of crashes in effect.
	isOffline  bool
	crashCount int
	// carriedCount is the number of open payments that the phone carries. They keep it online.
	carriedCount int
	// orderCount is the number of orders that were handed to the client, as payments or for a code.
	orderCount int
	// heldCodes holds the indexes of carried payments that are not signed yet, and openCodes those without an outcome.
	heldCodes []int
	openCodes []openCode
	// receipts holds the receipt codes that the phone has not verified yet.
	receipts []receipt
	// backlog holds the orders that were offered during a crash.
	backlog []client.Order

	mutex sync.Mutex
	// client is nil while the phone is offline or crashed. Closing a client writes nothing, so the
	// next one sees only what was committed to config.Store.
	client    *client.Client
	pastUsage client.Usage // of closed clients
}

func (p *phone) getHealth() (health client.Health) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.client != nil {
		health = p.client.GetHealth()
	}
	addUsage(&health.Usage, p.pastUsage)
	return health
}

// getClient is safe from any goroutine.
func (p *phone) getClient() *client.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.client
}

func (p *phone) replaceClient(next *client.Client) (previous *client.Client) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if previous, p.client = p.client, next; previous != nil {
		addUsage(&p.pastUsage, previous.GetHealth().Usage)
	}
	return previous
}

func (p *phone) open() error {
	opened, err := client.Open(p.config)
	if err != nil {
		return fmt.Errorf("open phone %d: %w", p.config.Credentials.Account, err)
	}
	p.replaceClient(opened)
	// An outcome may have become durable just before the outage, without its callback.
	for _, payment := range opened.ListPayments() {
		p.config.OnUpdate(payment)
	}
	for _, carried := range opened.ListCarried() {
		p.config.OnCarriedUpdate(carried)
	}
	backlog := p.backlog
	p.backlog = nil
	for _, order := range backlog {
		if err := p.offer(order); err != nil {
			return err
		}
	}
	return nil
}

func (p *phone) close() error {
	err := p.orders.wait()
	if running := p.replaceClient(nil); running != nil {
		return errors.Join(err, running.Close())
	}
	return err
}

// offer passes order to Pay. An offline phone stores it at once, so that its wallet can measure the outage.
func (p *phone) offer(order client.Order) error {
	if p.crashCount > 0 {
		p.backlog = append(p.backlog, order)
		return nil
	}
	p.orderCount++
	pay := func(c *client.Client) error {
		if _, err := c.Pay(p.outcomes.replaceKey(c, order)); err != nil {
			account := p.config.Credentials.Account
			return fmt.Errorf("phone %d refused a payment of %d rows: %w", account, len(order.Outputs), err)
		}
		return nil
	}
	running := p.client
	if running == nil || p.store.commitTime == 0 {
		return p.useClient(pay)
	}
	p.orders.add(func() error { return pay(running) })
	return nil
}

func (p *phone) shouldRun() bool { return p.crashCount == 0 && (!p.isOffline || p.carriedCount > 0) }

// useClient calls use with the running client, or with one that is opened without a network for this call.
func (p *phone) useClient(use func(*client.Client) error) error {
	p.store.isPrompt.Store(true)
	defer p.store.isPrompt.Store(false)
	if p.client != nil {
		return use(p.client)
	}
	config := p.config
	config.Offline = true
	opened, err := client.Open(config)
	if err != nil {
		return err
	}
	return errors.Join(use(opened), opened.Close())
}
