// Command remote compares designs for hiding the payers of remote payments, on a payment graph with
// recurring recipients. None of the alternatives is built. journal/remote-payments.md has the results.
//
//	go run ./internal/lab/audit/remote
package main

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/bilvana/mixledger/internal/base/parallel"
	"github.com/bilvana/mixledger/internal/lab/audit/posterior"
)

// Times are in slots of 10 s.
const (
	hour        = 360
	day         = 24 * hour
	onlineShare = 0.6
	// minLikelihood keeps the logarithm of an excluded phone finite.
	minLikelihood = 1e-30
)

var (
	phoneCount  = flag.Int("phones", 6000, "number of phones")
	targetCount = flag.Int("accounts", 200, "number of attacked accounts")
	meanOffline = flag.Float64("offline-hours", 2, "mean length of an offline period")
)

// An account pays once a day. The checkpoints count its payments.
var checkpoints = []int{10, 40, 100}

// recurringRecipients get these shares of an account's payments. Each is paid by payerCount accounts
// at the same rate. The other payments go to recipients that never recur.
var recurringRecipients = []struct {
	share      float64
	payerCount int
}{{0.4, 1}, {0.2, 5}, {0.1, 100}}

// design is a way of sending a payment.
type design struct {
	name string
	// waitsOnline spreads a payment that was made offline over the phone's later online time.
	waitsOnline bool
	// exitDelay is the mean of an exponential delay at the exit, which the share maliciousExits sees through.
	exitDelay, maliciousExits float64
	// usesPockets hides the sender. A payment then shows its recipient and when its pocket was opened.
	usesPockets bool
}

var designs = []design{
	{name: "today"},
	{name: "the phone delays by hours of online time", waitsOnline: true},
	{name: "the exit delays by 1 h", exitDelay: hour},
	{name: "the exit delays by 6 h", exitDelay: 6 * hour},
	{name: "the exit delays by 6 h; 10% of exits tell", exitDelay: 6 * hour, maliciousExits: 0.1},
	{name: "both delay; 10% of exits tell", waitsOnline: true, exitDelay: 6 * hour, maliciousExits: 0.1},
	{name: "pockets", usesPockets: true},
	{name: "pockets, and the phone delays", usesPockets: true, waitsOnline: true},
}

// observation is the time at which the adversary sees a transaction.
type observation struct {
	at        float64
	isDelayed bool
}

type simulation struct {
	design
	phones []timeline
}

// observePayment draws what the adversary sees of a payment that phone's user makes at time offered.
func (s *simulation) observePayment(random *rand.Rand, phone int, offered float64) observation {
	sent := s.phones[phone].findConnection(offered)
	if s.waitsOnline {
		sent = s.phones[phone].drawOnlineTime(random, offered, 6*hour)
	}
	if s.exitDelay == 0 || random.Float64() < s.maliciousExits {
		return observation{at: sent}
	}
	return observation{sent + s.exitDelay*random.ExpFloat64(), true}
}

// addEvidence updates belief with an observation that the target's phone caused with probability share.
func (s *simulation) addEvidence(belief *posterior.Posterior, seen observation, share float64) {
	for phone, own := range s.phones {
		exposure := own.computeExposure(seen.at, s.waitsOnline)
		if seen.isDelayed {
			exposure = own.computeDelayedExposure(seen.at, s.waitsOnline, s.exitDelay)
		}
		belief.ScalePhone(phone, max(1-share+share*exposure, minLikelihood))
	}
}

// attackAccount returns, for each checkpoint, the probability that a first guess names the account's phone. With
// pockets the adversary guesses a payer for each recurring recipient, and succeeds if any guess is this phone.
func (s *simulation) attackAccount(owner int) (successes []float64) {
	random := rand.New(rand.NewPCG(2, uint64(owner)))
	var beliefs []*posterior.Posterior
	var payers [][]int
	for _, recipient := range recurringRecipients {
		beliefs, payers = append(beliefs, posterior.New(len(s.phones), 1)), append(payers, random.Perm(len(s.phones))[:recipient.payerCount-1])
	}
	for count := 1; count <= checkpoints[len(checkpoints)-1]; count++ {
		drawTime := func() float64 { return (float64(count) + 2 + random.Float64()) * day }
		if !s.usesPockets {
			s.addEvidence(beliefs[0], s.observePayment(random, owner, drawTime()), 1)
		}
		for index, recipient := range recurringRecipients {
			for _, payer := range append(payers[index], owner) {
				if !s.usesPockets || random.Float64() >= recipient.share {
					continue
				}
				// The pocket was opened in an earlier online period. Counting the two times apart favours the payer slightly.
				s.addEvidence(beliefs[index], s.observePayment(random, payer, drawTime()), 1/float64(recipient.payerCount))
				s.addEvidence(beliefs[index], s.observePayment(random, payer, drawTime()-day), 1/float64(recipient.payerCount))
			}
		}
		if slices.Contains(checkpoints, count) {
			failure := 1.0
			for _, belief := range beliefs {
				if failure *= 1 - belief.Evaluate(owner).TopOne; !s.usesPockets {
					break
				}
			}
			successes = append(successes, 1-failure)
		}
	}
	return successes
}

func main() {
	flag.Parse()
	random, phones := rand.New(rand.NewPCG(1, 1)), make([]timeline, max(*phoneCount, *targetCount, 100))
	for index := range phones {
		phones[index] = drawTimeline(random, math.Max(*meanOffline, 0.1)*hour, float64(checkpoints[len(checkpoints)-1]+30)*day)
	}
	fmt.Printf("Share of accounts whose phone is a first guess, after %v payments\n", checkpoints)
	for _, d := range designs {
		s, successes := &simulation{d, phones}, make([][]float64, max(*targetCount, 1))
		parallel.RunRanges(len(successes), 1, func(start, end int) {
			for owner := start; owner < end; owner++ {
				successes[owner] = s.attackAccount(owner)
			}
		})
		fmt.Printf("%-45s", d.name)
		for index := range checkpoints {
			total := 0.0
			for _, row := range successes {
				total += row[index]
			}
			fmt.Printf("%7.1f%%", 100*total/float64(len(successes)))
		}
		fmt.Println()
	}
}
