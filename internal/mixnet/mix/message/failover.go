package message

import (
	"encoding/binary"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/onion"
)

// WrappedPacket is a packet and the wrap with which the recipient opens it.
type WrappedPacket struct {
	Wrap   onion.Wrap
	Packet []byte
}

// Resend holds up to MaxBundleReplies batched packets that were meant to pass the mix Failed.
type Resend struct {
	Slot   uint32
	ID     uint32
	Failed chain.ValidatorID
	// IsFinal means that a middle which stands in for Failed has now passed on the packets of all entries.
	IsFinal bool
	Items   []WrappedPacket
}

// Encode returns the message.
func (r Resend) Encode() []byte {
	data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{kindResend}, r.Slot), r.ID)
	data = wire.AppendBool(binary.BigEndian.AppendUint16(data, uint16(r.Failed)), r.IsFinal)
	for _, item := range r.Items {
		data = wire.AppendSized(append(data, item.Wrap[:]...), item.Packet)
	}
	return data
}

func readResend(reader *wire.Reader) Resend {
	resend := Resend{
		Slot:    reader.Uint32(),
		ID:      reader.Uint32(),
		Failed:  chain.ValidatorID(reader.Uint16()),
		IsFinal: reader.Bool(),
	}
	if resend.Failed >= chain.MaxValidators {
		reader.Fail("validator ID %d is not below %d", resend.Failed, chain.MaxValidators)
	}
	for reader.Err() == nil && reader.Len() > 0 && len(resend.Items) < MaxBundleReplies {
		var item WrappedPacket
		reader.Fill(item.Wrap[:])
		item.Packet = reader.Sized(OuterPacketSize)
		checkPacketSize(reader, item.Packet)
		resend.Items = append(resend.Items, item)
	}
	return resend
}

// ResendReplies holds one reply for each item of the Resend with the same Slot and ID, in order.
type ResendReplies struct {
	Slot, ID uint32
	Items    [][]byte
}

// Encode returns the message.
func (r ResendReplies) Encode() []byte {
	data := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{kindResendReplies}, r.Slot), r.ID)
	for _, item := range r.Items {
		data = append(data, item...)
	}
	return data
}

func readResendReplies(reader *wire.Reader) ResendReplies {
	replies := ResendReplies{Slot: reader.Uint32(), ID: reader.Uint32()}
	for reader.Err() == nil && reader.Len() > 0 && len(replies.Items) < MaxBundleReplies {
		replies.Items = append(replies.Items, reader.Bytes(ReplySize))
	}
	return replies
}
