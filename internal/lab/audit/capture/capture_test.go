package capture

import (
	"flag"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/record"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

var runDirectory = flag.String("capture", "", "apply the leaky variants to this slotted run and not to a generated capture")

const (
	testSlotCount = 24
	replyBytes    = 908
	ackBytes      = 57
)

// generateCapture returns the traffic of phones whose frames do not depend on their payments.
func generateCapture(schedule chain.Schedule, phoneCount int) *Capture {
	c := &Capture{
		Parameters: chain.GetDefaultParameters(schedule), Datagrams: make([][]Datagram, phoneCount),
		Scenario: &scenario.Scenario{
			Phones: scenario.Phones{Count: phoneCount, Links: map[string]float64{"4g": 1}},
			Phases: []scenario.Phase{{Duration: 120, PaymentsPerSecond: 1}, {Duration: 120, PaymentsPerSecond: 10}},
		},
	}
	random := rand.New(rand.NewPCG(1, 2))
	for phone := range phoneCount {
		sendFrame := func(at, replyAt int) {
			c.addDatagram(phone, at, frameBytes, true)
			c.addDatagram(phone, at+100+random.IntN(40), ackBytes, false)
			c.addDatagram(phone, replyAt+random.IntN(20), replyBytes, false)
		}
		for at := -60_000; at < testSlotCount*10_000; at += int(random.ExpFloat64() * 60_000) {
			sendFrame(at, at+1500)
		}
		lead, rank, previous := 800+random.IntN(500), random.IntN(400), -100_000
		for slot := -9; previous < (testSlotCount+3)*10_000; slot++ {
			at := slot*10_000 - lead + random.IntN(4)
			if schedule == chain.SchedulePoisson {
				at = previous + 1 + int(random.ExpFloat64()*10_000)
			}
			blockSlot := (at + 600 - 2450 + 10_000) / 10_000
			sendFrame(at, blockSlot*10_000+5000+rank)
			// One phone in four is busy.
			if at > 0 && random.ExpFloat64() < float64(at-previous)/10_000*[]float64{0.8, 0.03, 0.03, 0.03}[phone/2%4] {
				c.Payments = append(c.Payments, record.Payment{Sender: uint32(phone), OfferedMs: int64(at - random.IntN(at-previous))})
				c.Ledger = append(c.Ledger, record.Transaction{Sender: uint32(phone), ProposedMs: int64(blockSlot*10_000 + 2800)})
			}
			previous = at
		}
	}
	c.sortDatagrams()
	return c
}

func (c *Capture) addDatagram(phone, timeMs int, size uint16, isUplink bool) {
	c.Datagrams[phone] = append(c.Datagrams[phone], Datagram{TimeMs: int32(timeMs), Bytes: size, IsUplink: isUplink})
}

// applyLeak returns a copy of c in which leak has changed the traffic of each payment.
func (c *Capture) applyLeak(leak func(leaky *Capture, phone, offeredMs int)) *Capture {
	leaky := *c
	leaky.Datagrams = nil
	for _, datagrams := range c.Datagrams {
		leaky.Datagrams = append(leaky.Datagrams, slices.Clone(datagrams))
	}
	for _, payment := range c.Payments {
		leak(&leaky, int(payment.Sender), int(payment.OfferedMs))
	}
	leaky.sortDatagrams()
	return &leaky
}

// shiftNext returns a leak that moves by shiftMs the first datagram of a class from delayMs after a payment.
func shiftNext(original *Capture, target class, delayMs, shiftMs int) func(*Capture, int, int) {
	return func(leaky *Capture, phone, offeredMs int) {
		datagrams := original.Datagrams[phone]
		if index := slices.IndexFunc(datagrams, func(d Datagram) bool { return d.getClass() == target && int(d.TimeMs) >= offeredMs+delayMs }); index >= 0 {
			leaky.Datagrams[phone][index].TimeMs = datagrams[index].TimeMs + int32(shiftMs)
		}
	}
}

func TestClassifierFindsLeakyVariantsAndNothingElse(t *testing.T) {
	t.Parallel()
	c := generateCapture(chain.ScheduleSlotted, 400)
	if *runDirectory != "" {
		var err error
		if c, err = Load(*runDirectory); err != nil {
			t.Fatal(err)
		}
	}
	classify := func(c *Capture) float64 {
		return crossValidate(c.sampleActivity(c.countOffers(), c.countQueries(), c.listHealthySlots()))
	}
	// Most positive samples come from 100 busy phones, so chance moves the AUC by several hundredths.
	if auc := classify(c); math.Abs(auc-0.5) > 0.1 {
		t.Errorf("AUC without a leak is %.3f", auc)
	}
	for name, leak := range map[string]func(*Capture, int, int){
		"send on demand":                    func(c *Capture, phone, at int) { c.addDatagram(phone, at, frameBytes, true) },
		"resend on a 15 s timer":            func(c *Capture, phone, at int) { c.addDatagram(phone, at+15_000, frameBytes, true) },
		"answer real packets 200 ms sooner": shiftNext(c, downlinkReply, 6000, -200),
		"send real packets 10 ms later":     shiftNext(c, uplinkFrame, 0, 10),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			auc := classify(c.applyLeak(leak))
			if t.Logf("AUC %.3f", auc); auc < 0.8 {
				t.Error("expected an AUC of at least 0.8")
			}
		})
	}
}

func TestLoadClassifierFindsCoverThatFollowsLoad(t *testing.T) {
	t.Parallel()
	c := generateCapture(chain.ScheduleSlotted, 300)
	if auc := crossValidate(c.sampleLoad(c.listHealthySlots(), frameTimes)); math.Abs(auc-0.5) > 0.04 {
		t.Errorf("AUC without a leak is %.3f", auc)
	}
	for phone := range c.Datagrams {
		for at := 125_000; at < 260_000; at += 10_000 {
			c.addDatagram(phone, at, frameBytes, true)
		}
	}
	c.sortDatagrams()
	if auc := crossValidate(c.sampleLoad(c.listHealthySlots(), frameTimes)); auc < 0.8 {
		t.Errorf("AUC with more frames at peak is %.3f", auc)
	}
}

func TestIntersectionSucceedsOnlyAgainstPoisson(t *testing.T) {
	t.Parallel()
	if point := generateCapture(chain.SchedulePoisson, 200).intersectLedger().Points[10]; point.SetSize > 10 || point.TopOne < 0.3 {
		t.Errorf("Poisson: %+v, expected a set below 10", point)
	}
	c := generateCapture(chain.ScheduleSlotted, 200)
	c.Scenario.Faults = []scenario.Fault{{At: 200, Action: scenario.ActionKill, Count: 1, Duration: 10}}
	c.Datagrams[199] = nil
	report := c.Audit()
	if point := report.Points[9]; math.Abs(point.SetSize-199) > 0.1 {
		t.Errorf("slotted: %+v, expected every phone but the silent one", point)
	}
	if report.AbsentPhones[3] != 1 || math.Abs(report.Links[0].AbsentShare-1.0/200) > 1e-9 {
		t.Errorf("absent phones %v, links %+v; expected one absent phone", report.AbsentPhones, report.Links)
	}
}

func TestLoadRefusesARunThatLostAPhoneWorker(t *testing.T) {
	directory := t.TempDir()
	for name, contents := range map[string]string{
		record.ScenarioFile: "capture = true\n[validators]\ncount = 3\n[phones]\ncount = 2\n[[phases]]\nduration_s = 10\ntx_per_s = 1\n",
		record.SummaryFile:  `{"violations": {"incomplete_record": {"count": 1, "examples": ["phone worker 0 failed"]}}}`,
	} {
		if err := os.WriteFile(filepath.Join(directory, name), []byte(contents), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := Load(directory); err == nil || !strings.Contains(err.Error(), "phone worker 0 failed") {
		t.Errorf("Load gave %v, expected the violation", err)
	}
}

func TestShardsCountAsOneFrame(t *testing.T) {
	c := generateCapture(chain.ScheduleSlotted, 20)
	expected := c.measureLinks()
	for phone, datagrams := range c.Datagrams {
		for index, d := range datagrams {
			if d.Bytes == frameBytes {
				c.Datagrams[phone][index].Bytes = shardBytes
				for range 5 {
					c.addDatagram(phone, int(d.TimeMs), shardBytes, true)
				}
			}
		}
	}
	c.sortDatagrams()
	// Two frames of one phone that leave within maxShardSpreadMs count as one.
	if link := c.measureLinks()[0]; link.AbsentShare != expected[0].AbsentShare || math.Abs(link.DatagramsPerSlot-expected[0].DatagramsPerSlot) > 0.01 {
		t.Errorf("coded frames give %+v, expected %+v", link, expected[0])
	}
}
