package message

import (
	"bytes"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/suspicion"
)

func TestCompactProofRestoresTheHeader(t *testing.T) {
	known := chain.Header{Height: 3, RosterEpoch: 2, RosterHash: chain.Hash{1}, MixKeysHash: chain.Hash{2}, Live: chain.Bitmap{0xff}}
	proof := chain.BlockProof{Header: known, Certificate: chain.Certificate{Round: 1, Signers: chain.Bitmap{7}}}
	proof.Header.Height, proof.Header.Slot, proof.Header.AccountRoot, proof.Header.ExtensionHash = 4, 9, chain.Hash{3}, chain.Hash{4}
	decoded, err := DecodeDownlink(Downlink{Proof: &proof, IsCompact: true}.Encode(), known)
	if err != nil || *decoded.Proof != proof || ComputeViewDigest(known) != ComputeViewDigest(proof.Header) {
		t.Fatalf("decoded %+v, %v; expected %+v", decoded.Proof, err, proof)
	}
	if known.Live.Clear(1); ComputeViewDigest(known) == ComputeViewDigest(proof.Header) {
		t.Fatal("the view digest ignores the live set")
	}
}

func TestUplinkWithAPacketHasOneSizeAndIsCompletedAcrossAWrapOfItsSlotByte(t *testing.T) {
	nextKeys := chain.DirectoryRequest{Object: chain.ObjectID{Kind: chain.ObjectMixKeys, Epoch: 70_000}, Offset: 1023 * BeaconChunkSize}
	urgent := chain.DirectoryRequest{Object: nextKeys.Object, Urgent: true}
	for sent, expected := range map[chain.DirectoryRequest]chain.DirectoryRequest{{}: {}, nextKeys: nextKeys, urgent: {}} {
		for _, currentSlot := range []uint64{0x1ff, 0x200, 0x202} {
			frame := Uplink{Kind: UplinkPayload, Request: sent, Slot: 0x200, Packet: make([]byte, OuterPacketSize)}.Encode()
			decoded, err := DecodeUplink(frame)
			if decoded.Complete(currentSlot, 70_000); err != nil || len(frame) != UplinkSize || decoded.Slot != 0x200 || decoded.Request != expected {
				t.Errorf("%d bytes gave slot %#x and %+v, %v; expected slot 0x200 and %+v", len(frame), decoded.Slot, decoded.Request, err, expected)
			}
		}
	}
}

func FuzzDecode(f *testing.F) {
	reply := make([]byte, ReplySize)
	f.Add(Uplink{Kind: UplinkPayload, Tag: 3, Slot: 5, Packet: make([]byte, OuterPacketSize)}.Encode())
	f.Add(Uplink{Kind: UplinkDirectory}.Encode())
	f.Add(Downlink{Proof: new(chain.BlockProof), Reply: reply, Suspicion: new(suspicion.Certificate)}.Encode())
	f.Add(Packet{Data: make([]byte, InnerPacketSize)}.Encode())
	f.Add(Replies{MessageCount: 1, Items: []Reply{{7, reply}}}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if uplink, err := DecodeUplink(data); err == nil && !bytes.Equal(uplink.Encode(), data) {
			t.Fatalf("uplink %+v is not canonical", uplink)
		}
		if downlink, err := DecodeDownlink(data, chain.Header{}); err == nil && data[0]&hasChunk == 0 && !bytes.Equal(downlink.Encode(), data) {
			t.Fatalf("downlink %+v is not canonical", downlink)
		}
		decoded, err := DecodePeerMessage(data)
		if content, ok := decoded.(interface{ Encode() []byte }); err == nil && ok && !bytes.Equal(content.Encode(), data) {
			t.Fatalf("message %+v is not canonical", decoded)
		}
	})
}
