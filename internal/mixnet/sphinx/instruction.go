package sphinx

import (
	"encoding/binary"
	"time"
)

// Command tells a mix what to do with an unwrapped packet.
type Command uint8

const (
	// CommandForward sends the packet to Result.Next after Result.Delay.
	CommandForward Command = iota + 1
	// CommandDeliver marks the third forward hop, which receives Result.Body
	// and Result.ReplyBlock.
	CommandDeliver
	// CommandReply marks the last reply hop, which passes Packet.Payload to
	// Result.Address.
	CommandReply
)

// ReplyAddress names the recipient of a reply. Only the last reply hop sees it.
type ReplyAddress struct {
	Mailbox   uint64
	Tag       uint32
	Immediate bool
}

// instruction is the plaintext that one hop reads from the header.
type instruction struct {
	command Command
	slot    uint32
	next    uint16
	delay   time.Duration
}

func (i instruction) encode(out []byte) {
	out[0] = byte(i.command)
	binary.BigEndian.PutUint32(out[1:], i.slot)
	encodeDeparture(out[5:], i.next, i.delay)
}

func decodeInstruction(data []byte) instruction {
	next, delay := decodeDeparture(data[5:])
	return instruction{command: Command(data[0]), slot: binary.BigEndian.Uint32(data[1:]), next: next, delay: delay}
}

// encodeDeparture writes a destination node and a delay in whole milliseconds.
func encodeDeparture(out []byte, node uint16, delay time.Duration) {
	binary.BigEndian.PutUint16(out, node)
	binary.BigEndian.PutUint16(out[2:], uint16(min(max(delay, 0), MaxDelay).Milliseconds()))
}

func decodeDeparture(data []byte) (node uint16, delay time.Duration) {
	return binary.BigEndian.Uint16(data), time.Duration(binary.BigEndian.Uint16(data[2:])) * time.Millisecond
}

func (a ReplyAddress) encode(out []byte) {
	binary.BigEndian.PutUint64(out, a.Mailbox)
	binary.BigEndian.PutUint32(out[8:], a.Tag)
	out[12] = 0
	if a.Immediate {
		out[12] = 1
	}
}

func decodeAddress(data []byte) ReplyAddress {
	return ReplyAddress{Mailbox: binary.BigEndian.Uint64(data), Tag: binary.BigEndian.Uint32(data[8:]), Immediate: data[12] != 0}
}
