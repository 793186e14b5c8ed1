package egress

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/gridtimer"
	"github.com/bilvana/mixledger/internal/transport/udp"
)

const (
	uplinkBitsPerSecond = 20e6
	wireSize            = 1250 // 0.5 ms of the uplink
)

type departure struct {
	class Class
	time  time.Time
}

// recordingConn records each datagram's class, which is its first byte.
type recordingConn struct {
	udp.Conn
	mutex      sync.Mutex
	departures []departure
}

func (c *recordingConn) Send(batch []udp.Datagram) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, datagram := range batch {
		c.departures = append(c.departures, departure{Class(datagram.Data[0]), time.Now()})
	}
}

// runScheduler runs test on the clock of a synctest bubble and returns what was sent within a minute.
func runScheduler(t *testing.T, config Config, test func(*Scheduler)) ([]departure, Statistics) {
	conn := &recordingConn{}
	var statistics Statistics
	synctest.Test(t, func(*testing.T) {
		scheduler := New(config)
		defer scheduler.Close()
		scheduler.Start(conn)
		test(scheduler)
		time.Sleep(time.Minute)
		statistics = scheduler.GetStatistics()
	})
	return conn.departures, statistics
}

func sendDatagrams(scheduler *Scheduler, class Class, count int) {
	data := make([]byte, wireSize-28)
	data[0] = byte(class)
	for range count {
		scheduler.SendDatagram(class, udp.Datagram{Data: data})
	}
}

func TestPacingUsesUplinkWithoutFillingItsQueue(t *testing.T) {
	departures, statistics := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) { sendDatagrams(s, ClassBulk, 1900) })
	if duration := departures[len(departures)-1].time.Sub(departures[0].time); (duration - time.Second).Abs() > minBacklog+gridtimer.Tick {
		t.Errorf("1,900 datagrams took %v, expected 1s", duration)
	}
	linkIdleTime := departures[0].time
	for _, sent := range departures {
		if queueDelay := linkIdleTime.Sub(sent.time); queueDelay > minBacklog {
			t.Fatalf("link queue is %v, expected at most %v", queueDelay, minBacklog)
		} else if queueDelay < 0 {
			linkIdleTime = sent.time
		}
		linkIdleTime = linkIdleTime.Add(500 * time.Microsecond)
	}
	if statistics.Bytes[ClassBulk] != 1900*wireSize || statistics.DirectBytes != 1900*wireSize || statistics.Datagrams[ClassBulk] != 1900 {
		t.Errorf("unexpected statistics %+v", statistics)
	}
}

func TestClassesHaveStrictPriority(t *testing.T) {
	var queueTime time.Time
	departures, _ := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) {
		sendDatagrams(s, ClassSync, 1000)
		time.Sleep(100*time.Millisecond + time.Microsecond)
		queueTime = time.Now()
		for _, class := range []Class{ClassBulk, ClassMix, ClassVote} {
			sendDatagrams(s, class, 50)
		}
	})
	later := departures[slices.IndexFunc(departures, func(d departure) bool { return d.time.After(queueTime) }):]
	if len(departures) != 1150 || !slices.IsSortedFunc(later, func(a, b departure) int { return int(a.class) - int(b.class) }) {
		t.Errorf("%d datagrams left, expected 1150 in order of class", len(departures))
	}
	if delay := later[0].time.Sub(queueTime); later[0].class != ClassMix || delay > gridtimer.Tick {
		t.Errorf("class %v left after %v, expected mix within %v", later[0].class, delay, gridtimer.Tick)
	}
}

func TestDisabledSchedulerSendsEverythingInOneTick(t *testing.T) {
	departures, _ := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond, Disabled: true}, func(s *Scheduler) { sendDatagrams(s, ClassBulk, 1000) })
	if len(departures) != 1000 || !departures[0].time.Equal(departures[999].time) {
		t.Errorf("%d datagrams left, expected 1000 at one time", len(departures))
	}
}

func TestOverloadDropsAreCounted(t *testing.T) {
	const offeredCount, acceptedCount = 15000, maxDirectQueueBytes / wireSize
	departures, statistics := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) { sendDatagrams(s, ClassMix, offeredCount) })
	refused, expired := statistics.Drops["egress_queue_full"], statistics.Drops["egress_expired"]
	if refused != offeredCount-acceptedCount || expired == 0 || int(expired)+len(departures) != acceptedCount {
		t.Errorf("%d refused, %d expired and %d sent of %d", refused, expired, len(departures), offeredCount)
	}
}

func TestHistogramQuantiles(t *testing.T) {
	var histogram Histogram
	for range 98 {
		histogram.Add(time.Millisecond)
	}
	earlier := histogram
	histogram.Add(9 * time.Millisecond)
	histogram.Add(time.Hour)
	for quantile, expected := range map[float64]time.Duration{0: time.Millisecond, 0.98: time.Millisecond, 0.99: 10 * time.Millisecond, 1: 5 * time.Second} {
		if actual := histogram.Quantile(quantile); actual != expected {
			t.Errorf("quantile %v is %v, expected %v", quantile, actual, expected)
		}
	}
	if count := histogram.Subtract(earlier).Count(); count != 2 || (Histogram{}).Quantile(0.5) != 0 {
		t.Errorf("difference has %d samples, expected 2, and an empty histogram must give 0", count)
	}
}

func TestPacerKeepsLinkBusyWhenTicksAreLate(t *testing.T) {
	p := pacer{bytesPerSecond: uplinkBitsPerSecond / 8}
	now := gridtimer.RoundUp(time.Now())
	// runTicks returns the share of duration for which the link was given datagrams.
	runTicks := func(duration, lateness time.Duration) float64 {
		datagramCount := 0
		for end := now.Add(duration); now.Before(end); now = p.scheduleTick().Add(lateness) {
			for p.startTick(now); !p.isFull(); datagramCount++ {
				p.addDatagram(wireSize)
			}
		}
		return float64(datagramCount) * 0.0005 / duration.Seconds()
	}
	if share := runTicks(2*time.Second, 100*time.Millisecond); share < 0.9 || share > 1.06 {
		t.Errorf("link use with late ticks is %f, expected about 1", share)
	}
	runTicks(time.Second, 0)
	if backlog := p.getBacklog(); backlog > minBacklog+2*time.Millisecond {
		t.Errorf("backlog is %v after 1 s of punctual ticks, expected about %v", backlog, minBacklog)
	}
	runTicks(time.Minute, 10*time.Second)
	if backlog := p.getBacklog(); backlog > maxBacklog+time.Millisecond {
		t.Errorf("backlog is %v after a long stall, expected at most %v", backlog, maxBacklog)
	}
}

// listSource holds the number of datagrams of each class that are ready.
type listSource struct{ counts [ClassCount]int }

func (*listSource) Advance(time.Time) {}

func (s *listSource) BuildDatagram(_ time.Time, class Class, buffer []byte) (Outgoing, bool) {
	if s.counts[class] == 0 {
		return Outgoing{}, false
	}
	s.counts[class]--
	return Outgoing{Datagram: udp.Datagram{Data: append(buffer, byte(class), 1)}}, true
}

func (*listSource) GetDeadline() time.Time { return time.Time{} }

func TestVotesFollowOnionsAndPrecedePhoneFrames(t *testing.T) {
	departures, _ := runScheduler(t, Config{UplinkBitsPerSecond: uplinkBitsPerSecond}, func(s *Scheduler) {
		time.Sleep(time.Microsecond)
		s.SetSource(&listSource{counts: [ClassCount]int{ClassMix: 2, ClassVote: 1, ClassBulk: 1}})
		sendDatagrams(s, ClassMix, 3)
	})
	var classes []Class
	for _, sent := range departures {
		classes = append(classes, sent.class)
	}
	if expected := []Class{ClassMix, ClassMix, ClassVote, ClassMix, ClassMix, ClassMix, ClassBulk}; !slices.Equal(classes, expected) {
		t.Errorf("the classes left in the order %v, expected %v", classes, expected)
	}
}
