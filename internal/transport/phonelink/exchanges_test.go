package phonelink

import (
	"bytes"
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

func TestBatchAdmitsEachValidInitiationOnceAmongInvalidOnes(t *testing.T) {
	runFixture(t, func(f *fixture) {
		var batch []request
		var handshakes []*Handshake
		for index := range maxBatchSize - 1 {
			handshake, initiation := f.startHandshake()
			switch index {
			case 1: // a low-order ephemeral key, which fails the first key agreement
				clear(initiation[handshakeHeaderSize:][:keySize])
			case 4: // fails after the second
				initiation[len(initiation)-1] ^= 1
			default:
				handshakes = append(handshakes, handshake)
			}
			from := path{remote: netip.AddrPortFrom(phoneAddress.Addr(), uint16(index+1))}
			batch = append(batch, request{from, initiation, time.Now(), time.Now()})
		}
		f.server.answerBatch(append(batch, batch[0]))
		responses := f.takeDown()
		if len(responses) != len(handshakes)+1 || !bytes.Equal(responses[0], responses[len(handshakes)]) {
			f.t.Fatalf("%d responses, expected %d and then a copy of the first", len(responses), len(handshakes))
		}
		for index, handshake := range handshakes {
			if _, _, err := handshake.Finish(time.Now(), responses[index], nil); err != nil {
				f.t.Errorf("response %d: %v", index, err)
			}
		}
		f.expectDrops("malformed", 2)
	})
}

// BenchmarkHandshake measures the entry's side.
func BenchmarkHandshake(b *testing.B) {
	device := must(NewDevice([32]byte{}, phoneKey, getToken()))
	initiation := must(device.NewHandshake(DerivePublicKey(serverKey))).BuildInitiation(time.Now())
	for _, size := range []int{1, maxBatchSize} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			server := NewServer(Config{
				PrivateKey: serverKey, TokenAuthority: [32]byte(authorityKey[32:]), Send: func(udp.Datagram) {},
				BuildHandshakeFrame: func() []byte { return make([]byte, 300) },
			})
			defer server.Close()
			batch, port := make([]request, size), uint16(0)
			for b.Loop() {
				for index := range batch {
					port++
					batch[index] = request{path{remote: netip.AddrPortFrom(phoneAddress.Addr(), port)}, initiation, time.Now(), tokenExpiry.Add(-time.Hour)}
				}
				server.answerBatch(batch)
			}
			b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(server.GetStatistics().Handshakes), "µs/handshake")
		})
	}
}
