package udp

import (
	"encoding/binary"
	"net/netip"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// All calls in this package are raw system calls on non-blocking descriptors.
// A regular system call wakes the runtime's monitor thread, which then polls
// every 20 µs. See journal/transport-wakeups.md.

const (
	maxSendBatch    = 64 // datagrams per sendmmsg; also the kernel's UDP_MAX_SEGMENTS
	maxSegmentBytes = 60000
)

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// appendControl appends one control message to buffer, which is aligned and has room for it.
func appendControl[T any](buffer []byte, level, controlType int32, value T) []byte {
	start, size := len(buffer), int(unsafe.Sizeof(value))
	buffer = buffer[:start+unix.CmsgSpace(size)]
	header := (*unix.Cmsghdr)(unsafe.Pointer(&buffer[start]))
	header.Level, header.Type = level, controlType
	header.SetLen(unix.CmsgLen(size))
	*(*T)(unsafe.Pointer(&buffer[start+unix.CmsgLen(0)])) = value
	return buffer
}

// sendBuffers holds the arguments of one sendmmsg call.
type sendBuffers struct {
	headers   [maxSendBatch]messageHeader
	vectors   [maxSendBatch]unix.Iovec
	addresses [maxSendBatch]unix.RawSockaddrInet6
	controls  [maxSendBatch][8]uint64 // a segment size and a local address, aligned
}

var sendBufferPool = sync.Pool{New: func() any { return new(sendBuffers) }}

// sender is the sending state of one socket.
type sender struct {
	isIPv6               bool
	segmentationDisabled atomic.Bool
	dropCount            atomic.Uint64
}

// configure reads the socket's family and enables the offloads that the kernel has.
func (s *sender) configure(descriptor int) {
	family, _ := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_DOMAIN)
	s.isIPv6 = family == unix.AF_INET6
	_, err := unix.GetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_SEGMENT)
	s.segmentationDisabled.Store(err != nil)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_UDP, unix.UDP_GRO, 1)
	// Without timestamps, Datagram.ArrivedAt is the time at which it is read.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
	// No datagram is fragmented, here or by a router, so a size probe passes only a path that carries it whole.
	// This mode also ignores ICMP. A dual-stack socket needs both options.
	_ = unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_MTU_DISCOVER, unix.IP_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_MTU_DISCOVER, unix.IPV6_PMTUDISC_PROBE)
	_ = unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_DONTFRAG, 1)
	// A host with several addresses must answer from the one that was used. A dual-stack socket reports both families.
	if s.isIPv6 {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_IPV6, unix.IPV6_RECVPKTINFO, 1)
	} else {
		_ = unix.SetsockoptInt(descriptor, unix.SOL_IP, unix.IP_PKTINFO, 1)
	}
}

// GetDrops returns the number of datagrams that the kernel refused.
func (s *sender) GetDrops() map[string]uint64 {
	return map[string]uint64{"socket_send_failed": s.dropCount.Load()}
}

func (s *sender) sendBatch(descriptor int, batch []Datagram) {
	buffers, _ := sendBufferPool.Get().(*sendBuffers)
	defer sendBufferPool.Put(buffers)
	for len(batch) > 0 {
		batch = batch[s.sendPrefix(descriptor, buffers, batch[:min(len(batch), maxSendBatch)], true):]
	}
}

// sendPrefix makes one sendmmsg call and returns how many datagrams of batch it
// sent or dropped.
func (s *sender) sendPrefix(descriptor int, buffers *sendBuffers, batch []Datagram, allowSegments bool) int {
	messageCount := s.fillHeaders(buffers, batch, allowSegments && !s.segmentationDisabled.Load())
	sentCount, _, errno := unix.RawSyscall6(unix.SYS_SENDMMSG, uintptr(descriptor),
		uintptr(unsafe.Pointer(&buffers.headers[0])), uintptr(messageCount), unix.MSG_DONTWAIT, 0, 0)
	clear(buffers.vectors[:len(batch)])
	firstRunLength := int(buffers.headers[0].Iovlen)
	switch {
	case errno == 0:
		datagramCount := 0
		for i := range sentCount {
			datagramCount += int(buffers.headers[i].Iovlen)
		}
		return datagramCount
	case errno == unix.EINTR:
		return 0
	case errno != unix.EAGAIN && firstRunLength > 1:
		// EIO: the device cannot segment. Otherwise this path's MTU is too small.
		if errno == unix.EIO {
			s.segmentationDisabled.Store(true)
		}
		return s.sendPrefix(descriptor, buffers, batch[:firstRunLength], false)
	default:
		s.dropCount.Add(uint64(firstRunLength))
		return firstRunLength
	}
}

// fillHeaders describes batch in buffers and returns the number of messages.
func (s *sender) fillHeaders(buffers *sendBuffers, batch []Datagram, useSegments bool) int {
	for i, datagram := range batch {
		buffers.vectors[i].Base = unsafe.SliceData(datagram.Data)
		buffers.vectors[i].SetLen(len(datagram.Data))
	}
	messageCount := 0
	for start := 0; start < len(batch); messageCount++ {
		runLength := 1
		if useSegments {
			runLength = countSegments(batch[start:])
		}
		header, address := &buffers.headers[messageCount], &buffers.addresses[messageCount]
		header.Msghdr = unix.Msghdr{
			Name:    (*byte)(unsafe.Pointer(address)),
			Namelen: EncodeAddress(address, batch[start].Address, s.isIPv6),
			Iov:     &buffers.vectors[start],
		}
		header.SetIovlen(runLength)
		control := (*[unsafe.Sizeof(buffers.controls[0])]byte)(unsafe.Pointer(&buffers.controls[messageCount]))[:0]
		if runLength > 1 {
			control = appendControl(control, unix.SOL_UDP, unix.UDP_SEGMENT, uint16(len(batch[start].Data)))
		}
		if local := batch[start].Local; local.Is4() {
			control = appendControl(control, unix.SOL_IP, unix.IP_PKTINFO, unix.Inet4Pktinfo{Spec_dst: local.As4()})
		} else if local.Is6() {
			control = appendControl(control, unix.SOL_IPV6, unix.IPV6_PKTINFO, unix.Inet6Pktinfo{Addr: local.As16()})
		}
		header.Control = unsafe.SliceData(control)
		header.SetControllen(len(control))
		start += runLength
	}
	return messageCount
}

// countSegments returns how many leading datagrams can be sent as one segmented
// message: the same address and size, except that the last may be shorter.
func countSegments(batch []Datagram) int {
	size := len(batch[0].Data)
	count := 1
	for count < len(batch) && (count+1)*size <= maxSegmentBytes {
		next := batch[count]
		if next.Address != batch[0].Address || next.Local != batch[0].Local || len(next.Data) > size || len(next.Data) == 0 {
			break
		}
		count++
		if len(next.Data) < size {
			break
		}
	}
	return count
}

// getPortBytes returns the port field, which is big-endian and at the same offset in both families.
func getPortBytes(raw *unix.RawSockaddrInet6) []byte {
	return (*[2]byte)(unsafe.Pointer(&raw.Port))[:]
}

// EncodeAddress fills raw and returns its length. An address that the socket
// cannot reach is encoded so that the kernel refuses it.
func EncodeAddress(raw *unix.RawSockaddrInet6, address netip.AddrPort, isIPv6 bool) uint32 {
	*raw = unix.RawSockaddrInet6{Family: unix.AF_INET6}
	if !address.IsValid() {
		return unix.SizeofSockaddrInet6 // port 0
	}
	binary.BigEndian.PutUint16(getPortBytes(raw), address.Port())
	if ip := address.Addr().Unmap(); ip.Is4() && !isIPv6 {
		raw.Family = unix.AF_INET
		(*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr = ip.As4()
		return unix.SizeofSockaddrInet4
	}
	raw.Addr = address.Addr().As16()
	return unix.SizeofSockaddrInet6
}

func decodeAddress(raw *unix.RawSockaddrInet6) netip.AddrPort {
	port := binary.BigEndian.Uint16(getPortBytes(raw))
	if raw.Family == unix.AF_INET {
		return netip.AddrPortFrom(netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr), port)
	}
	return netip.AddrPortFrom(netip.AddrFrom16(raw.Addr).Unmap(), port)
}
