// Command tunnelload compares phones on the WebSocket fallback with phones on UDP. It runs real validators, and
// the kernel's TCP over emulated access links, and prints latency, data and the paying-or-idle AUC. It needs root:
//
//	unshare --net tunnelload -binary bin/mixledger
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/devnet"
	"github.com/bilvana/mixledger/internal/lab/labnode"
	"github.com/bilvana/mixledger/internal/node"
	"github.com/bilvana/mixledger/internal/transport/tunnel"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

var (
	binaryPath = flag.String("binary", "bin/mixledger", "the validators' executable")
	groupSize  = flag.Int("phones", 300, "phones for each link profile and transport")
	slotCount  = flag.Int("slots", 40, "slots of load")
)

const (
	validatorCount = 6
	warmupSlots    = 9
	drainSlots     = 5
	// A phone pays in one slot of paymentPeriodSlots, on average.
	paymentPeriodSlots = 10
	// tunnelOverhead is what TCP, TLS and WebSocket add to an uplink frame, beyond what UDP adds.
	tunnelOverhead = 32 + 22 + 8 - 8
)

var linkNames = []string{"4g", "3g", "2g"}

// Phones are numbered by transport, then link. The first half has no UDP.
func usesTunnel(phone int) bool    { return phone < len(linkNames)**groupSize }
func getLinkName(phone int) string { return linkNames[phone / *groupSize % len(linkNames)] }

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "tunnelload:", err)
		os.Exit(1)
	}
}

func run() error {
	var profileNames []string
	for phone := range 2 * len(linkNames) * *groupSize {
		profileNames = append(profileNames, getLinkName(phone))
	}
	links, err := openAccessLinks(profileNames)
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "tunnelload")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := installCluster(directory, len(profileNames))
	if err != nil {
		return err
	}
	defer cluster.Stop()
	if err := errors.Join(cluster.Start(), cluster.WaitUntilReady(context.Background())); err != nil {
		return err
	}
	load := &load{indexes: map[string]int{}}
	if err := load.openPhones(cluster, len(profileNames)); err != nil {
		return err
	}
	load.start = cluster.Genesis.GetSlotStart(cluster.Genesis.GetSlot(time.Now()) + warmupSlots)
	if err := load.offerPayments(cluster.Genesis.Parameters.BlockInterval); err != nil {
		return err
	}
	load.mutex.Lock()
	defer load.mutex.Unlock()
	load.printReport(cluster.Genesis.Parameters, links.stop(load.start))
	return nil
}

func installCluster(directory string, accountCount int) (*devnet.Cluster, error) {
	network, err := devnet.Create(directory, devnet.Spec{
		Addresses: devnet.ListAddresses(validatorHost, 7400, validatorCount), AccountCount: accountCount,
		InitialBalance: 1_000_000, Parameters: chain.GetDefaultParameters(""),
	})
	if err != nil {
		return nil, err
	}
	options := devnet.InstallOptions{
		Executable: *binaryPath, Directory: directory, LogDirectory: directory, Start: time.Now().Add(5 * time.Second),
		Configure: func(_ int, config *node.Config, _ *labnode.Hooks) { config.APIAddress = "" },
	}
	for index := range validatorCount {
		options.Indexes = append(options.Indexes, index)
	}
	return network.Install(options)
}

type udpSocket struct {
	udp.Conn
	isBlocked bool
}

func (s udpSocket) Send(to netip.AddrPort, data []byte) {
	if !s.isBlocked {
		s.Conn.Send([]udp.Datagram{{Address: to, Data: data}})
	}
}

type load struct {
	phones       []*client.Client
	start        time.Time
	usageAtStart []client.Usage

	mutex    sync.Mutex
	payments []record.Payment
	indexes  map[string]int // in payments, by key
}

func (l *load) openPhones(cluster *devnet.Cluster, phoneCount int) error {
	genesisFile, err := os.ReadFile(cluster.GenesisPath)
	if err != nil {
		return err
	}
	network, err := client.NewNetwork(genesisFile)
	if err != nil {
		return err
	}
	l.phones = make([]*client.Client, phoneCount)
	return devnet.RunParallel(phoneCount, func(phone int) (err error) {
		address := netip.AddrPortFrom(getPhoneAddress(phone), 0)
		config := client.Config{Network: network, Store: new(client.MemoryStore), OnUpdate: l.recordUpdate}
		config.Listen = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
			conn, err := udp.Listen(address.String(), func(batch []udp.Datagram) {
				for _, datagram := range batch {
					receive(datagram.Address, datagram.Data)
				}
			})
			return udpSocket{conn, usesTunnel(phone)}, err
		}
		config.ListenFallback = func(receive func(netip.AddrPort, []byte)) (client.Socket, error) {
			return tunnel.NewClient(net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(address)}, receive), nil
		}
		if config.Credentials, err = cluster.Network.IssueCredentials(uint32(phone)); err == nil {
			l.phones[phone], err = client.Open(config)
		}
		return err
	})
}

func (l *load) recordUpdate(payment client.Payment) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if payment.Status == client.StatusConfirmed {
		l.payments[l.indexes[payment.Key]].FinalMs = new(time.Since(l.start).Milliseconds())
	}
}

func (l *load) offerPayments(interval time.Duration) error {
	time.Sleep(time.Until(l.start))
	for _, phone := range l.phones {
		l.usageAtStart = append(l.usageAtStart, phone.GetHealth().Usage)
	}
	end, meanGap := time.Duration(*slotCount)*interval, float64(paymentPeriodSlots*interval)/float64(len(l.phones))
	for at := time.Duration(0); at < end; at += time.Duration(rand.ExpFloat64() * meanGap) {
		time.Sleep(time.Until(l.start.Add(at)))
		phone := rand.N(len(l.phones))
		l.mutex.Lock()
		key := strconv.Itoa(len(l.payments))
		l.indexes[key], l.payments = len(l.payments), append(l.payments, record.Payment{Sender: uint32(phone), OfferedMs: at.Milliseconds()})
		l.mutex.Unlock()
		output := client.Output{Recipient: client.AccountFromIndex(uint32((phone + 1) % len(l.phones))), Amount: 1 + rand.Uint64N(1000)}
		if _, err := l.phones[phone].Pay(client.Order{Key: key, Outputs: []client.Output{output}}); err != nil {
			return err
		}
	}
	time.Sleep(drainSlots * interval)
	return nil
}

// selectPhones returns the record of count phones from first on, numbered from 0.
func (l *load) selectPhones(first, count int, parameters chain.Parameters, packets [][]capture.Datagram) *capture.Capture {
	duration := scenario.Seconds(float64(*slotCount) * parameters.BlockInterval.Seconds())
	selected := &capture.Capture{
		Parameters: parameters, Datagrams: packets[first : first+count],
		Scenario: &scenario.Scenario{Phases: []scenario.Phase{{Duration: duration}}},
	}
	for _, payment := range l.payments {
		if payment.Sender -= uint32(first); payment.Sender < uint32(count) {
			selected.Payments = append(selected.Payments, payment)
		}
	}
	return selected
}

func (l *load) printReport(parameters chain.Parameters, packets [][]capture.Datagram) {
	for first := 0; first < len(l.phones); first += *groupSize {
		l.printGroup(first, l.selectPhones(first, *groupSize, parameters, packets))
	}
	for first := 0; first < len(l.phones); first += len(l.phones) / 2 {
		selected := l.selectPhones(first, len(l.phones)/2, parameters, packets)
		for _, datagrams := range selected.Datagrams {
			slices.SortStableFunc(datagrams, func(a, b capture.Datagram) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
			for index := range datagrams { // The classifier recognises a frame by its size over UDP.
				if usesTunnel(first) && datagrams[index].IsUplink && datagrams[index].Bytes > 2*tunnelOverhead {
					datagrams[index].Bytes -= tunnelOverhead
				}
			}
		}
		for _, result := range selected.RunClassifiers() {
			fmt.Printf("fallback %v: AUC %.3f +/- %.3f, %s\n", usesTunnel(first), result.AUC, result.StandardError, result.Name)
		}
	}
}

func (l *load) printGroup(first int, group *capture.Capture) {
	var latencies []float64
	for _, payment := range group.Payments {
		if payment.FinalMs != nil {
			latencies = append(latencies, float64(*payment.FinalMs-payment.OfferedMs)/1000)
		}
	}
	if slices.Sort(latencies); len(latencies) == 0 {
		latencies = []float64{0}
	}
	duration := group.Scenario.Phases[0].Duration.Duration()
	var byteCount, lateCount, sentCount, fallbackCount uint64
	var leadSum time.Duration
	for index, packets := range group.Datagrams {
		for _, packet := range packets {
			if packet.TimeMs >= 0 && int64(packet.TimeMs) < duration.Milliseconds() {
				byteCount += uint64(packet.Bytes)
			}
		}
		health := l.phones[first+index].GetHealth()
		lateCount += health.Usage.LateFrames - l.usageAtStart[first+index].LateFrames
		sentCount += health.Usage.PacketsSent - l.usageAtStart[first+index].PacketsSent
		leadSum += health.Lead
		if health.UsesFallback {
			fallbackCount++
		}
	}
	fmt.Printf("%s, %d phones on the fallback: %d of %d confirmed, p50 %.1f s, p99 %.1f s, %.2f MB/h, lead %.2f s, %d of %d frames late\n",
		getLinkName(first), fallbackCount, len(latencies), len(group.Payments), latencies[len(latencies)/2], latencies[len(latencies)*99/100],
		float64(byteCount)/1e6/float64(*groupSize)/duration.Hours(), leadSum.Seconds()/float64(*groupSize), lateCount, sentCount)
}
