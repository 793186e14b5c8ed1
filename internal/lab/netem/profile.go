// Package netem emulates a host's access link below the transport: rate, queue,
// delay, jitter, loss and MTU, per datagram and in each direction. Datagrams
// still cross real sockets. The emulator is never faster than the profile; its
// timers add up to gridtimer.Tick to each crossing.
//
// Listen puts one socket behind a link. PhoneNetwork does so for many sockets
// with one timer.
package netem

import (
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

// Datagram is one UDP payload with its remote address.
type Datagram = udp.Datagram

// Conn is a socket, with or without an emulated link.
type Conn = udp.Conn

// Profile describes one access link.
type Profile struct {
	Name              string
	Delay             time.Duration // one way
	Jitter            time.Duration // a uniform draw up to this is added; it never reorders
	LossRate          float64
	DownBitsPerSecond int64
	UpBitsPerSecond   int64
	MTU               int           // larger packets, IP and UDP headers included, are dropped
	QueueDuration     time.Duration // queue capacity, as transmission time
	// LossBurst is the mean length of the episodes in which a direction loses every packet. They
	// cover the share LossRate of the time. If it is 0, losses are independent.
	LossBurst time.Duration
}

const (
	hostMTU    = 1500
	phoneMTU   = 1280
	hostQueue  = 250 * time.Millisecond
	phoneQueue = 2 * time.Second
)

var profiles = [...]Profile{
	{"datacenter", 5 * time.Millisecond, time.Millisecond, 0, 1e9, 1e9, hostMTU, hostQueue, 0},
	{"home", 25 * time.Millisecond, 10 * time.Millisecond, 0.0025, 100e6, 20e6, hostMTU, hostQueue, 0},
	{"slow", 60 * time.Millisecond, 20 * time.Millisecond, 0.01, 20e6, 5e6, hostMTU, hostQueue, 0},
	{"4g", 40 * time.Millisecond, 20 * time.Millisecond, 0.01, 10e6, 3e6, phoneMTU, phoneQueue, 0},
	{"3g", 120 * time.Millisecond, 60 * time.Millisecond, 0.02, 1.5e6, 400e3, phoneMTU, phoneQueue, 0},
	{"2g", 350 * time.Millisecond, 200 * time.Millisecond, 0.05, 100e3, 40e3, phoneMTU, phoneQueue, 0},
}

// LookupProfile returns a copy of the named profile. The mobile profiles have a
// phone's MTU and queue, the others a validator's.
func LookupProfile(name string) (*Profile, error) {
	for _, profile := range profiles {
		if profile.Name == name {
			return &profile, nil
		}
	}
	return nil, fmt.Errorf("unknown link profile %q: expected one of %q", name, ListProfileNames())
}

// ListProfileNames returns the names that LookupProfile accepts.
func ListProfileNames() (names []string) {
	for _, profile := range profiles {
		names = append(names, profile.Name)
	}
	return names
}

// ForPhone returns a copy of the profile with a phone's MTU and queue.
func (p *Profile) ForPhone() *Profile {
	profile := *p
	profile.MTU, profile.QueueDuration = phoneMTU, phoneQueue
	return &profile
}

// ForValidator returns a copy of the profile with a validator's MTU and queue.
func (p *Profile) ForValidator() *Profile {
	profile := *p
	profile.MTU, profile.QueueDuration = hostMTU, hostQueue
	return &profile
}

func (p *Profile) validate() error {
	if p.Delay < 0 || p.Jitter < 0 || p.LossBurst < 0 || p.LossRate < 0 || p.LossRate > 1 ||
		p.DownBitsPerSecond <= 0 || p.UpBitsPerSecond <= 0 || p.MTU <= 0 || p.QueueDuration <= 0 {
		return fmt.Errorf("invalid link profile %+v: rates, MTU and QueueDuration must be positive, "+
			"Delay, Jitter and LossBurst non-negative, and LossRate from 0 to 1", *p)
	}
	return nil
}
