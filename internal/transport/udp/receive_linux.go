package udp

import (
	"encoding/binary"
	"net/netip"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxReceiveBatch   = 16
	receiveBufferSize = 1 << 16 // a run of datagrams that the kernel coalesced
)

// Receiver holds the buffers for reading sockets. One goroutine can use it for
// any number of sockets. The zero value is ready to use.
type Receiver struct {
	headers   [maxReceiveBatch]messageHeader
	vectors   [maxReceiveBatch]unix.Iovec
	addresses [maxReceiveBatch]unix.RawSockaddrInet6
	controls  [maxReceiveBatch][16]uint64 // a timestamp, a segment size and a local address, aligned
	buffers   []byte
	arrivals  []Datagram
}

// receiveBatch makes one recvmmsg call. hasMore reports that it filled every buffer.
func (r *Receiver) receiveBatch(descriptor int) (arrivals []Datagram, hasMore bool) {
	if r.buffers == nil {
		r.buffers = make([]byte, maxReceiveBatch*receiveBufferSize)
		for i := range r.headers {
			r.resetHeader(i)
		}
	}
	messageCount, _, errno := unix.RawSyscall6(unix.SYS_RECVMMSG, uintptr(descriptor),
		uintptr(unsafe.Pointer(&r.headers[0])), maxReceiveBatch, unix.MSG_DONTWAIT, 0, 0)
	if errno != 0 {
		return nil, errno == unix.EINTR
	}
	now := time.Now()
	r.arrivals = r.arrivals[:0]
	for i := range int(messageCount) {
		data := r.buffers[i*receiveBufferSize:][:r.headers[i].length]
		address := decodeAddress(&r.addresses[i])
		arrivalTime, segmentSize, local := r.parseControl(i, now)
		for len(data) > 0 {
			size := min(len(data), segmentSize)
			r.arrivals = append(r.arrivals, Datagram{address, data[:size:size], local, arrivalTime})
			data = data[size:]
		}
		r.resetHeader(i)
	}
	return r.arrivals, messageCount == maxReceiveBatch
}

func (r *Receiver) resetHeader(index int) {
	r.vectors[index].Base = &r.buffers[index*receiveBufferSize]
	r.vectors[index].SetLen(receiveBufferSize)
	header := &r.headers[index]
	header.Msghdr = unix.Msghdr{
		Name:    (*byte)(unsafe.Pointer(&r.addresses[index])),
		Namelen: unix.SizeofSockaddrInet6,
		Iov:     &r.vectors[index],
		Control: (*byte)(unsafe.Pointer(&r.controls[index])),
	}
	header.SetIovlen(1)
	header.SetControllen(int(unsafe.Sizeof(r.controls[index])))
}

// parseControl returns the arrival time, on the monotonic clock of now, the size of the
// coalesced datagrams and the local address of message index.
func (r *Receiver) parseControl(index int, now time.Time) (arrivalTime time.Time, segmentSize int, local netip.Addr) {
	arrivalTime, segmentSize = now, receiveBufferSize
	control := unsafe.Slice(r.headers[index].Control, r.headers[index].Controllen)
	for len(control) >= unix.SizeofCmsghdr {
		header, data, remainder, err := unix.ParseOneSocketControlMessage(control)
		if err != nil {
			break
		}
		control = remainder
		switch {
		case header.Level == unix.SOL_UDP && header.Type == unix.UDP_GRO && len(data) >= 4:
			segmentSize = max(1, int(binary.NativeEndian.Uint32(data)))
		case header.Level == unix.SOL_IPV6 && header.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
			local = netip.AddrFrom16((*unix.Inet6Pktinfo)(unsafe.Pointer(&data[0])).Addr).Unmap()
		case header.Level == unix.SOL_IP && header.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
			local = netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
		}
		if timestamp, isTimestamp := ParseTimestamp(now, header, data); isTimestamp {
			arrivalTime = timestamp
		}
	}
	return arrivalTime, segmentSize, local
}

// ParseTimestamp returns the time in a control message of SO_TIMESTAMPNS, on the monotonic clock of now.
func ParseTimestamp(now time.Time, header unix.Cmsghdr, data []byte) (arrivalTime time.Time, isTimestamp bool) {
	if header.Level != unix.SOL_SOCKET || header.Type != unix.SCM_TIMESTAMPNS || len(data) < int(unsafe.Sizeof(unix.Timespec{})) {
		return time.Time{}, false
	}
	// The timestamp is wall-clock time, so only its age is used.
	age := now.UnixNano() - (*unix.Timespec)(unsafe.Pointer(&data[0])).Nano()
	return now.Add(-time.Duration(max(age, 0))), true
}
