package sphinx

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"
)

var updateVectors = flag.Bool("update", false, "rewrite testdata/vectors.json; needed only after a format change")

// traceRoundTrip returns the inputs and every packet of a round trip with fixed keys.
func traceRoundTrip(t *testing.T) map[string]any {
	t.Helper()
	network := newTestNetwork()
	entropy := make([]byte, hopCount*keySize)
	for i := range entropy {
		entropy[i] = byte(i)
	}
	request, answer := "request", "answer"
	packet := network.newEnvelope(t, bytes.NewReader(entropy)).Seal([]byte(request))
	var hops []map[string]any
	for i := range hopCount {
		input := hex.EncodeToString(packet[:])
		result := network.unwrap(i, packet)
		hops = append(hops, map[string]any{
			"node":                  network.getHop(i).Node,
			"delay_ms":              result.Delay.Milliseconds(),
			"private_key":           hex.EncodeToString(network.privateKeys[i][:]),
			"ephemeral_private_key": hex.EncodeToString(entropy[i*keySize:][:keySize]),
			"replay_tag":            hex.EncodeToString(result.ReplayTag[:]),
			"input_packet":          input,
		})
		if result.Command == CommandDeliver {
			packet, _, _ = result.ReplyBlock.Seal([]byte(answer))
		}
	}
	return map[string]any{
		"slot":                network.route.Slot,
		"exit_reply_delay_ms": network.route.ExitReplyDelay.Milliseconds(),
		"reply_address":       network.route.Address,
		"body":                request,
		"reply_body":          answer,
		"hops":                hops,
		"reply_payload":       hex.EncodeToString(packet.Payload()),
	}
}

func TestVectors(t *testing.T) {
	const path = "testdata/vectors.json"
	actual, err := json.MarshalIndent(traceRoundTrip(t), "", "  ")
	if err != nil {
		t.Fatal(err)
	}
	if *updateVectors {
		if err := os.WriteFile(path, append(actual, '\n'), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	expected, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if !bytes.Equal(actual, bytes.TrimSpace(expected)) {
		t.Fatalf("packets differ from %s; a format change also needs a new keyLabel", path)
	}
}
