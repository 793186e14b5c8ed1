// Package inprocess runs whole validators and phones in one process, on in-memory sockets and the clock of a
// testing/synctest bubble. Only the node directories are real.
package inprocess

import (
	"context"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/base/pipelistener"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/node/operator"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

// The opening accounts, and the version that the validators report.
const (
	AccountCount   = 120
	OpeningBalance = 1000
	Version        = "in-process"
)

const (
	firstPort    = 7400
	waitTimeout  = 5 * time.Minute
	pollInterval = 250 * time.Millisecond
)

// Network is a running network, by default of equal stakes. Its methods fail the test on an error.
type Network struct {
	*devnet.Cluster
	// HTTPClient reaches the admin servers.
	HTTPClient *http.Client

	t      *testing.T
	fabric fabric
	stops  []func() // by validator index; nil while stopped
}

// Run calls test in a bubble, once validatorCount validators are ready and have saved a block.
func Run(t *testing.T, validatorCount int, test func(*testing.T, *Network)) {
	RunWithParameters(t, validatorCount, chain.GetDefaultParameters(""), test)
}

// RunWithParameters is Run with other parameters than the defaults.
func RunWithParameters(t *testing.T, validatorCount int, parameters chain.Parameters, test func(*testing.T, *Network)) {
	RunStopped(t, validatorCount, parameters, func(t *testing.T, n *Network) {
		n.startAllValidators()
		test(t, n)
	})
}

// RunOnDisk is Run with the node directories in t.TempDir, for tests that copy or move their files. Run keeps them in
// memory, since a network would spend most of its real time in fsync while the disk is busy.
func RunOnDisk(t *testing.T, validatorCount int, test func(*testing.T, *Network)) {
	runInDirectory(t, t.TempDir(), slices.Repeat([]uint64{1}, validatorCount), chain.GetDefaultParameters(""), func(t *testing.T, n *Network) {
		n.startAllValidators()
		test(t, n)
	})
}

// startAllValidators returns once every validator is ready and has saved a block.
func (n *Network) startAllValidators() {
	for index := range n.stops {
		n.StartValidators(index)
	}
	for index := range n.stops {
		n.WaitForStatus(index, "the first block",
			func(status node.Status) bool { return status.Ready && status.Height > 0 })
	}
}

// RunStopped calls test in a bubble, a second before the genesis time and with no validator running.
func RunStopped(t *testing.T, validatorCount int, parameters chain.Parameters, test func(*testing.T, *Network)) {
	runStoppedWithStakes(t, slices.Repeat([]uint64{1}, validatorCount), parameters, test)
}

func runStoppedWithStakes(t *testing.T, stakes []uint64, parameters chain.Parameters, test func(*testing.T, *Network)) {
	runInDirectory(t, createMemoryDirectory(t), stakes, parameters, test)
}

func runInDirectory(t *testing.T, directory string, stakes []uint64, parameters chain.Parameters, test func(*testing.T, *Network)) {
	validatorCount := len(stakes)
	synctest.Test(t, func(t *testing.T) {
		n := &Network{t: t, stops: make([]func(), validatorCount), fabric: fabric{
			sockets: map[netip.AddrPort]*socket{}, listeners: map[string]*pipelistener.Listener{}, isolated: map[netip.AddrPort]bool{},
			partitioned: map[netip.AddrPort]bool{}, closed: map[netip.AddrPort]bool{},
		}}
		n.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: n.fabric.dialTCP, DisableKeepAlives: true}}
		created, err := devnet.Create(directory, devnet.Spec{
			Addresses:    devnet.ListAddresses(devnet.LoopbackHost, firstPort, validatorCount),
			AccountCount: AccountCount, InitialBalance: OpeningBalance, Parameters: parameters, Stakes: stakes,
		})
		n.RequireNoError(err)
		options := devnet.InstallOptions{Directory: directory, LogDirectory: directory, Start: time.Now().Add(time.Second)}
		for index := range validatorCount {
			options.Indexes = append(options.Indexes, index)
		}
		n.Cluster, err = created.Install(options)
		n.RequireNoError(err)
		t.Cleanup(func() { n.StopValidators(options.Indexes...) })
		test(t, n)
	})
}

// RequireNoError ends the test if err is not nil.
func (n *Network) RequireNoError(err error) {
	n.t.Helper()
	if err != nil {
		n.t.Fatal(err)
	}
}

// StartValidators starts stopped validators.
func (n *Network) StartValidators(indexes ...int) {
	for _, index := range indexes {
		logger := slog.New(slog.NewTextHandler(n.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("validator", index)
		stop := n.launchValidator(index, n.createEnvironment(logger))
		n.stops[index] = func() {
			if err := stop(); err != nil {
				n.t.Errorf("validator %d: %v", index, err)
			}
		}
	}
	synctest.Wait()
}

// createEnvironment returns an environment whose sockets are on the fabric.
func (n *Network) createEnvironment(logger *slog.Logger) node.Environment {
	environment := node.NewEnvironment(logger, Version)
	environment.Listen, environment.ListenTCP = n.fabric.listenUDP, n.fabric.listenTCP
	environment.SendFromOtherPort, environment.AllowsVolatileStorage = n.fabric.sendFromOtherPort, true
	return environment
}

// launchValidator calls node.Run in a goroutine. stop cancels that call and returns its error.
func (n *Network) launchValidator(index int, environment node.Environment) (stop func() error) {
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- node.Run(ctx, n.Validators[index].Directory, environment) }()
	return func() error {
		cancel()
		return <-result
	}
}

// StopValidators stops the validators that are running.
func (n *Network) StopValidators(indexes ...int) {
	for _, index := range indexes {
		if stop := n.stops[index]; stop != nil {
			n.stops[index] = nil
			stop()
		}
	}
}

// SetIsolated drops or delivers all datagrams to and from a validator.
func (n *Network) SetIsolated(index int, isIsolated bool) {
	n.fabric.mutex.Lock()
	defer n.fabric.mutex.Unlock()
	n.fabric.isolated[netip.MustParseAddrPort(n.Genesis.Members[index].Address)] = isIsolated
}

// SetPartitioned drops or delivers the datagrams between a validator and the others, but not its phones'.
func (n *Network) SetPartitioned(index int, isPartitioned bool) {
	n.fabric.mutex.Lock()
	defer n.fabric.mutex.Unlock()
	n.fabric.partitioned[netip.MustParseAddrPort(n.Genesis.Members[index].Address)] = isPartitioned
}

// SetPortClosed drops or delivers the datagrams to a validator that do not come from another validator's socket.
func (n *Network) SetPortClosed(index int, isClosed bool) {
	n.fabric.mutex.Lock()
	defer n.fabric.mutex.Unlock()
	n.fabric.closed[netip.MustParseAddrPort(n.Genesis.Members[index].Address)] = isClosed
}

// SetDatagramCost sets the CPU time that every socket spends on a datagram.
func (n *Network) SetDatagramCost(cost DatagramCost) {
	n.fabric.mutex.Lock()
	defer n.fabric.mutex.Unlock()
	n.fabric.cost = cost
}

// TakeTraffic returns what has been sent since the last call.
func (n *Network) TakeTraffic() Traffic {
	n.fabric.mutex.Lock()
	defer n.fabric.mutex.Unlock()
	traffic := n.fabric.traffic
	n.fabric.traffic = Traffic{}
	return traffic
}

// GetAdmin returns what the operator of a validator calls.
func (n *Network) GetAdmin(index int) operator.Admin {
	admin, err := operator.NewAdmin(n.Validators[index].Directory)
	n.RequireNoError(err)
	admin.Client = n.HTTPClient
	return admin
}

// GetStatus returns the status of a running validator.
func (n *Network) GetStatus(index int) node.Status {
	n.t.Helper()
	status, err := n.GetAdmin(index).GetStatus(n.t.Context())
	n.RequireNoError(err)
	return status
}

// WaitUntil advances the clock until condition holds.
func (n *Network) WaitUntil(description string, condition func() bool) {
	n.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); <-time.After(pollInterval) {
		if time.Now().After(deadline) {
			for index, stop := range n.stops {
				if stop != nil {
					status := n.GetStatus(index)
					n.t.Logf("validator %d: %q %+v", index, status.Problem, status.Replica)
				}
			}
			n.t.Fatalf("%s: not reached within %v", description, waitTimeout)
		}
	}
}

// WaitForStatus returns the first status of a validator that satisfies condition.
func (n *Network) WaitForStatus(index int, description string, condition func(node.Status) bool) (status node.Status) {
	n.t.Helper()
	n.WaitUntil(description, func() bool {
		status = n.GetStatus(index)
		return condition(status)
	})
	return status
}

// GetPhoneConfig returns the configuration of the only phone of an opening account, with an empty store.
func (n *Network) GetPhoneConfig(account uint32) client.Config {
	genesisFile, err := os.ReadFile(n.GenesisPath)
	n.RequireNoError(err)
	config := client.Config{Store: new(client.MemoryStore)}
	config.Network, err = client.NewNetwork(genesisFile)
	n.RequireNoError(err)
	config.Credentials, err = n.Network.IssueCredentials(account)
	n.RequireNoError(err)
	config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
		address := netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 1, byte(account + 1)}), firstPort)
		conn, err := n.fabric.listenUDP(address.String(), func(batch []udp.Datagram) { receive(batch[0].Address, batch[0].Data) })
		return phoneSocket{conn}, err
	}
	return config
}

// OpenPhone starts the only phone of an opening account.
func (n *Network) OpenPhone(account uint32) *client.Client {
	phone, err := client.Open(n.GetPhoneConfig(account))
	n.RequireNoError(err)
	n.t.Cleanup(func() { _ = phone.Close() })
	return phone
}

// WaitForConfirmation returns once phone has verified that the payment with key moved its money.
func (n *Network) WaitForConfirmation(phone *client.Client, key string) {
	n.t.Helper()
	n.WaitUntil("confirmation of "+key, func() bool {
		payment, err := phone.GetPayment(key)
		n.RequireNoError(err)
		return payment.Status == client.StatusConfirmed
	})
}

// ConfirmPayment pays amount to recipient under key and waits for the confirmation.
func (n *Network) ConfirmPayment(phone *client.Client, key string, recipient uint32, amount uint64) {
	n.t.Helper()
	_, err := phone.Pay(client.Order{Key: key, Outputs: []client.Output{{Recipient: client.AccountFromIndex(recipient), Amount: amount}}})
	n.RequireNoError(err)
	n.WaitForConfirmation(phone, key)
}

// QueryBalance returns the balance that phone verifies in a new query.
func (n *Network) QueryBalance(phone *client.Client) uint64 {
	n.t.Helper()
	n.RequireNoError(phone.RequestBalance())
	n.WaitUntil("the balance", func() bool { return !phone.GetBalance().QueryPending })
	return phone.GetBalance().Amount
}
