package labnode

import (
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/transport/udp"
)

type recordingConn struct {
	udp.Conn
	sent chan udp.Datagram
}

func (c recordingConn) Send(batch []udp.Datagram) {
	for _, datagram := range batch {
		c.sent <- datagram
	}
}

func TestLossesApplyToTheirDirectionAndCombine(t *testing.T) {
	var d degrader
	d.current.Store(&[]Degradation{{InboundLoss: 0.3}, {InboundLoss: 0.5}})
	batch := make([]udp.Datagram, 20_000)
	inboundShare := float64(len(d.removeLost(batch, true))) / float64(len(batch))
	if outboundCount := len(d.removeLost(batch, false)); math.Abs(inboundShare-0.35) > 0.03 ||
		outboundCount != len(batch) {
		t.Fatalf("%.3f of inbound and %d outbound datagrams pass, expected 0.35 and all", inboundShare, outboundCount)
	}
}

func TestOnionLossesCombineAndSpareDatagrams(t *testing.T) {
	var d degrader
	d.current.Store(&[]Degradation{{OnionLoss: 0.2}, {OnionLoss: 0.5}})
	batch, lostCount := make([]udp.Datagram, 20_000), 0
	for range batch {
		if d.drawOnionLoss() {
			lostCount++
		}
	}
	lostShare, datagramCount := float64(lostCount)/float64(len(batch)), len(d.removeLost(batch, true))
	if math.Abs(lostShare-0.6) > 0.03 || datagramCount != len(batch) {
		t.Fatalf("%.3f of the onions are lost and %d datagrams pass, expected 0.6 and all", lostShare, datagramCount)
	}
}

func TestOutagesRepeatAndDelaysKeepTheOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d degrader
		start, conn := time.Now(), recordingConn{sent: make(chan udp.Datagram, 16)}
		d.current.Store(&[]Degradation{
			{AddedDelay: 20 * time.Second, Outage: time.Second, OutagePeriod: 3 * time.Second, Start: start},
		})
		time.Sleep(time.Second / 2)
		for second := range byte(6) {
			d.sendBatch(conn, []udp.Datagram{{Data: []byte{second}}})
			time.Sleep(time.Second)
		}
		for _, second := range []byte{1, 2, 4, 5} {
			datagram := <-conn.sent
			expected := time.Duration(second)*time.Second + 20500*time.Millisecond
			if datagram.Data[0] != second || time.Since(start) != expected {
				t.Errorf("datagram %d left at %v, expected %d at %v", datagram.Data[0], time.Since(start), second,
					expected)
			}
		}
		close(d.delayed)
	})
}

func TestHungSyncReturnsWhenTheFaultIsUndone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d degrader
		d.current.Store(&[]Degradation{{SyncDelay: time.Hour}})
		time.AfterFunc(time.Minute, func() { d.current.Store(nil) })
		start := time.Now()
		d.delaySync()
		if elapsed := time.Since(start); elapsed < time.Minute || elapsed > time.Minute+syncPollInterval {
			t.Fatalf("the sync took %v, expected one minute", elapsed)
		}
	})
}
