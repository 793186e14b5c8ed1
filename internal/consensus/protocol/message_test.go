package protocol

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/erasure"
)

func listExamples() []Message {
	position, data := Position{Height: 300, Round: 2}, []byte{1, 2, 3}
	vote := &Vote{chain.Vote{Type: chain.Precommit, Height: 300, Round: 2, Block: chain.Hash{4}}, chain.Signature{5}}
	certificate := &Certificate{vote.Vote, chain.Bitmap{7}, chain.Signature{6}}
	request := ChunkRequest{Object: ObjectID{ObjectCandidate, 300, chain.Hash{8}}}
	actions := chain.Actions{
		Reports: []chain.LivenessReport{{}}, MixKeys: []chain.MixKeyAnnouncement{{Epoch: 1}},
		Evidence: []chain.Evidence{{Votes: [2]chain.Vote{vote.Vote, vote.Vote}}},
	}
	stripe := Stripe{3, 5000, 1, erasure.Hash{9}}
	plan := &Plan{[]Range{{1, 10}, {2, 20}}, 1000, chain.Bitmap{1}, chain.Bitmap{6}, chain.Bitmap{2}, 5e6, chain.Bitmap{8}, true, true}
	return []Message{
		&Lane{position, Part{Lane: 3, Size: 900, Hashes: []erasure.Hash{{1}}}},
		vote, certificate, &request, &Heartbeat{position, true, MaxHandoffDelay, 6, chain.Bitmap{5}, plan}, &Capacity{position, 2e7, true, true, time.Second}, &Probe{9, 2, chain.Vote{Height: 300, Round: 1}, ResumedChain{}},
		&Proposal{position, certificate, 4, []Part{{0, 3, nil, data}, {1, 5000, []erasure.Hash{{1}}, nil}}},
		&Shard{position, stripe, 255, data},
		&ShardRequest{position, stripe, chain.Bitmap{3}},
		&Handoff{position, 3, 1, 2, data},
		&Report{position, chain.Bitmap{2}, chain.Signature{3}, true},
		&Actions{position, actions},
		&Readiness{position, []chain.Hash{{1}, {2}}},
		&Status{position, 1, true, false, SnapshotOffer{240, 1000, 1, chain.Hash{3}}, []*Vote{vote}, []*Certificate{certificate}, 1 << 40, ResumedChain{200, chain.Hash{7}}, true, true},
		&ForkEvidence{chain.BlockProof{Header: chain.Header{Height: 299}}, chain.BlockProof{Header: chain.Header{Height: 300}}, chain.HeaderExtension{Round: 1}},
		&ProbeReply{9, 299, 301, DiskTrusted, certificate, []SignerKey{{ID: 300}}, true, true},
		&Chunk{request, 3, chain.BlockProof{Header: chain.Header{Height: 300}}, data},
	}
}

func TestEveryKindRoundTrips(t *testing.T) {
	examples := listExamples()
	if len(examples) != len(constructors) {
		t.Fatalf("%d examples for %d kinds", len(examples), len(constructors))
	}
	for _, expected := range examples {
		if actual, err := Decode(Encode(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Decode returned %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestHandoffSizeRevealsOnlyAMultipleOfTheAlignment(t *testing.T) {
	for size, expected := range map[int]int{0: 4096, 4000: 4096, 4096: 8192, MaxHandoffSize: MaxHandoffSize + 4096} {
		if actual := len(Encode(&Handoff{Transactions: make([]byte, size)})); actual != expected {
			t.Errorf("%d bytes of transactions encode to %d bytes, expected %d", size, actual, expected)
		}
	}
}

func TestDecodeRejectsValuesOutOfRange(t *testing.T) {
	for _, message := range []Message{
		&Vote{Vote: chain.Vote{Type: 3}}, &Vote{Vote: chain.Vote{Type: chain.Prevote, Round: MaxRound + 1}},
		&Heartbeat{Position: Position{Round: -1}}, &Heartbeat{Position: Position{Height: 1 << 63}}, &Status{Step: 3}, &Capacity{HandoffDelay: 2 * MaxHandoffDelay},
		&Shard{Stripe: Stripe{Lane: MaxLaneCount}}, &Heartbeat{Plan: new(Plan)}, &Shard{Data: make([]byte, MaxMessageSize)},
		&ChunkRequest{Object: ObjectID{Kind: 4}},
	} {
		if _, err := Decode(Encode(message)); err == nil {
			t.Errorf("Decode accepted a %T out of range", message)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for _, example := range listExamples() {
		f.Add(Encode(example))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		message, err := Decode(data)
		if err == nil && message.GetKind() != KindHandoff && !bytes.Equal(Encode(message), data) {
			t.Fatalf("%T has two encodings", message)
		}
	})
}
