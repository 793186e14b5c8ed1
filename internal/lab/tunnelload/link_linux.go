package main

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/bilvana/mixledger/internal/lab/audit/capture"
	"github.com/bilvana/mixledger/internal/lab/netem"
)

const (
	validatorHost = "10.9.0.1"
	// routingScript sends the packets from and to phones (10.8.0.0/16) through the TUN device
	// before they are delivered locally.
	routingScript = `set -e
ip link set lo up
ip addr add 10.9.0.1/32 dev lo
ip route add local 10.8.0.0/16 dev lo
ip link set phones mtu 1280 txqueuelen 10000 up
sysctl -qw net.ipv4.conf.phones.accept_local=1 net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.phones.rp_filter=0
ip route add default dev phones table 8
ip rule add pref 10 iif phones lookup local
ip rule add pref 20 from 10.8.0.0/16 lookup 8
ip rule add pref 21 to 10.8.0.0/16 lookup 8
ip rule add pref 100 lookup local
ip rule del pref 0`
)

func getPhoneAddress(index int) netip.Addr {
	return netip.AddrFrom4([4]byte{10, 8, byte(index / 250), byte(1 + index%250)})
}

// accessLinks applies each phone's link profile and a home link to IP packets, so that the kernel's TCP runs over them.
type accessLinks struct {
	device *os.File
	origin time.Time

	mutex   sync.Mutex
	phones  map[netip.Addr]int
	links   [][2][2]netem.Link // by phone and direction, in the order in which a packet crosses them
	packets [][]capture.Datagram
}

// openAccessLinks reconfigures the routing of this network namespace, which must be empty.
func openAccessLinks(profileNames []string) (*accessLinks, error) {
	interfaces, err := net.Interfaces()
	for _, existing := range interfaces {
		if existing.Flags&net.FlagUp != 0 {
			err = errors.New("the network namespace is in use; run under `unshare --net`")
		}
	}
	if err != nil {
		return nil, err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	request, _ := unix.NewIfreq("phones")
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return nil, fmt.Errorf("create the TUN device: %w", err)
	}
	if output, err := exec.Command("sh", "-c", routingScript).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("set up routing: %w: %s", err, output)
	}
	a := &accessLinks{
		device: os.NewFile(uintptr(descriptor), "phones"), origin: time.Now(),
		phones: map[netip.Addr]int{}, packets: make([][]capture.Datagram, len(profileNames)),
	}
	for index, name := range profileNames {
		phone, phoneErr := netem.LookupProfile(name)
		home, err := netem.LookupProfile("home")
		if err = errors.Join(err, phoneErr); err != nil {
			return nil, err
		}
		seed := 2 * uint64(index)
		a.phones[getPhoneAddress(index)] = index
		a.links = append(a.links, [2][2]netem.Link{
			netem.Up:   {netem.NewLink(phone.ForPhone(), netem.Up, seed), netem.NewLink(home, netem.Down, seed+1)},
			netem.Down: {netem.NewLink(home, netem.Up, seed+1), netem.NewLink(phone.ForPhone(), netem.Down, seed)},
		})
	}
	go a.forwardPackets()
	return a, nil
}

func (a *accessLinks) forwardPackets() {
	for {
		packet := make([]byte, 1500)
		size, err := a.device.Read(packet)
		if err != nil {
			return
		}
		if delay, isDelivered := a.transmit(packet[:size]); isDelivered {
			time.AfterFunc(delay, func() { _, _ = a.device.Write(packet[:size]) })
		}
	}
}

// transmit also records the packet as an observer at the phone sees it.
func (a *accessLinks) transmit(packet []byte) (delay time.Duration, isDelivered bool) {
	if len(packet) < 20 || packet[0]>>4 != 4 {
		return 0, false
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	direction := netem.Up
	phone, isUplink := a.phones[netip.AddrFrom4([4]byte(packet[12:]))]
	if !isUplink {
		direction, phone = netem.Down, a.phones[netip.AddrFrom4([4]byte(packet[16:]))]
	}
	now := time.Since(a.origin)
	at, outcome := now, netem.Delivered
	for index := 0; index < 2 && outcome == netem.Delivered; index++ {
		at, outcome = a.links[phone][direction][index].Transmit(at, len(packet))
	}
	observedAt := now
	if !isUplink && outcome == netem.Delivered {
		observedAt = at
	}
	a.packets[phone] = append(a.packets[phone], capture.Datagram{TimeMs: int32(observedAt.Milliseconds()), Bytes: uint16(len(packet)), IsUplink: isUplink})
	return at - now, outcome == netem.Delivered
}

// stop returns each phone's packets, with times in milliseconds from start.
func (a *accessLinks) stop(start time.Time) [][]capture.Datagram {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	recorded := a.packets
	a.packets = make([][]capture.Datagram, len(recorded))
	for _, packets := range recorded {
		for index := range packets {
			packets[index].TimeMs -= int32(start.Sub(a.origin).Milliseconds())
		}
	}
	return recorded
}
