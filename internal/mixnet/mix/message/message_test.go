package message

import (
	"bytes"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/mixnet/sphinx"
)

func TestBeaconSizeDoesNotDependOnTheChunk(t *testing.T) {
	chunk := chain.SliceObject(chain.ObjectID{Kind: chain.ObjectMixKeys}, make([]byte, 100), BeaconChunkSize, BeaconChunkSize)
	frame := EncodeBeacon(chain.BlockProof{}, chunk)
	if empty := EncodeBeacon(chain.BlockProof{}, chain.DirectoryChunk{}); len(frame) != len(empty) {
		t.Fatalf("beacons have %d and %d bytes", len(frame), len(empty))
	}
	if decoded, err := DecodeDownlink(frame); err != nil || len(decoded.Chunk.Data) != 100-BeaconChunkSize {
		t.Fatalf("chunk has %d bytes; error %v", len(decoded.Chunk.Data), err)
	}
}

func FuzzFrames(f *testing.F) {
	f.Add(Uplink{Kind: UplinkPayload, Packet: new(sphinx.Packet)}.Encode())
	f.Add(EncodeReply(1, make([]byte, sphinx.PayloadSize)))
	f.Add(EncodeBeacon(chain.BlockProof{}, chain.DirectoryChunk{}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if uplink, err := DecodeUplink(frame); err == nil && !bytes.Equal(uplink.Encode(), frame) {
			t.Fatal("uplink frame has a second encoding")
		}
		if downlink, err := DecodeDownlink(frame); err == nil && len(downlink.Chunk.Data) > int(downlink.Chunk.Total) {
			t.Fatal("chunk is longer than its object")
		}
	})
}
