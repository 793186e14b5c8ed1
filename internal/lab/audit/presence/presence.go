// Package presence computes what half a year of aid use shows to an adversary that knows when each phone could have sent a packet.
//
// Each phone is present at each event with one probability, independently. The adversary ranks the phones by the number of
// an account's events at which they were present. Its success then follows from binomial distributions, and only the
// guard exits are sampled. No production code runs. Amounts, daily habits and the start of a session would all help it.
package presence

import (
	"math"
	"math/rand/v2"
	"slices"
)

// The use that is modelled.
const (
	WeekCount       = 26
	PaymentsPerWeek = 3
	CarriedShare    = 0.9
	// ExitFailureShare is the probability that an exit is down at a balance check.
	ExitFailureShare = 0.05

	paymentCount = WeekCount * PaymentsPerWeek
	slotCount    = WeekCount * 7 * 24 * 360
	// packetsPerQuery leave before the wallet uses the first answer.
	packetsPerQuery = 2
	// guardSampleCount accounts are drawn for each QueryResult.
	guardSampleCount = 10_000
)

// Scale is the size of the network.
type Scale struct {
	Phones, LayerSize int
	Seed              uint64
}

// phoneKind is a population of phones and the adversary that watches it.
type phoneKind struct {
	name string
	// share is the probability that a phone can send in a slot.
	share float64
	// isEntry restricts the candidates to the phones of one entry.
	isEntry bool
}

var (
	// A phone that is online 0.15% of the time has ten sessions of 90 s a week.
	observedKinds = []phoneKind{{name: "online 60%", share: 0.6}, {name: "online 3%", share: 0.03}, {name: "online 0.15%", share: 0.0015}}
	blockedKinds  = []phoneKind{{name: "always online; link blocker", share: 0.04}, {name: "always online; its entry", share: 0.04, isEntry: true}}
)

// Report holds shares for which the adversary's first guess is right.
type Report struct {
	Phones   int             `json:"phones"`
	Payments []PaymentResult `json:"payments"`
	Queries  []QueryResult   `json:"queries"`
	Routes   []RouteResult   `json:"routes"`
}

// PaymentResult is for an adversary that also reads the ledger.
type PaymentResult struct {
	Phones string `json:"phones"`
	// IdentifiedAfter is the number of direct payments from which the first guess is right for half of the accounts.
	IdentifiedAfter int `json:"identified_after"`
	// Direct and Carried are shares of the accounts, with no payment carried and with CarriedShare of them.
	Direct  float64 `json:"direct"`
	Carried float64 `json:"carried"`
	// HiddenSender is a share of the direct payments, on a ledger that shows only their recipients. In HiddenSenderOnce
	// no recipient is paid twice.
	HiddenSender     float64 `json:"hidden_sender"`
	HiddenSenderOnce float64 `json:"hidden_sender_once"`
}

// QueryResult is for accounts that check their balance and make no direct payment.
type QueryResult struct {
	Phones         string `json:"phones"`
	QueriesPerWeek int    `json:"checks_per_week"`
	// MixCount exits are the adversary's.
	MixCount int `json:"mix_count"`
	// FreshExits and Guard are the shares of accounts whose phone those exits name, if each query draws its exit and in the product.
	FreshExits float64 `json:"fresh_exits"`
	Guard      float64 `json:"guard"`
}

// Run computes all results. scale.LayerSize is at least 1.
func Run(scale Scale) *Report {
	report, random := &Report{Phones: scale.Phones}, rand.New(rand.NewPCG(scale.Seed, 0))
	for _, kind := range slices.Concat(observedKinds, blockedKinds) {
		report.Payments = append(report.Payments, newAttack(scale, kind).attackPayments())
	}
	mixCounts := slices.Compact([]int{1, max(scale.LayerSize/10, 1)})
	for _, kind := range observedKinds {
		for index, mixCount := range mixCounts {
			for _, queriesPerWeek := range []int{1, 7} {
				a := newAttack(scale, kind)
				samples := a.drawGuardSamples(mixCount, queriesPerWeek, random)
				result := a.attackQueries(mixCount, queriesPerWeek, samples)
				if report.Queries = append(report.Queries, result); index == len(mixCounts)-1 {
					report.Routes = append(report.Routes, a.compareRoutes(result, samples)...)
				}
			}
		}
	}
	return report
}

type attack struct {
	Scale
	phoneKind
	rivalCount int
}

func newAttack(scale Scale, kind phoneKind) attack {
	candidateCount := scale.Phones
	if kind.isEntry {
		candidateCount /= scale.LayerSize
	}
	return attack{scale, kind, max(candidateCount-1, 0)}
}

// intersectEvents returns the first guess's success after eventCount events, all of which the target has sent.
func (a attack) intersectEvents(eventCount int) float64 {
	return computeTopOne(distribution{1}, distribution{math.Pow(a.share, float64(eventCount))}, a.rivalCount)
}
