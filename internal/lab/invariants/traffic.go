package invariants

import (
	"errors"
	"io/fs"
	"maps"
	"math"
	"slices"
)

const (
	// The configured rates are in onions per slot: one payload packet, and 12 loops an hour or 60 loops and drops.
	slottedRate, poissonRate = 1 + 1.0/30, 1 + 1.0/6
	// maxRetransmissionFactor covers the 2g profile, which loses a tenth of its round trips and then sends two copies.
	maxRetransmissionFactor = 1.5
	// maxSilentShare is the share of slots in which a phone on the slotted schedule may send no onion.
	maxSilentShare = 0.0005
	// reconnectMs is how long after an outage the phones of an unreachable entry may still be without a session.
	reconnectMs = 30_000
	// maxScore is in standard errors. A correct record exceeds it in about 1 of 10,000 runs, over all tests.
	maxScore = 4.5
)

// checkTraffic checks promise 3.
func checkTraffic(r *evidence, report *Report) error {
	c, err := readCapture(r)
	if errors.Is(err, fs.ErrNotExist) && !r.scenario.Capture {
		report.addNotef("promise 3: NOT CHECKED, since the scenario has no capture")
		return nil
	} else if err != nil {
		return err
	}
	if !c.hasOneOnionSize() {
		report.addViolationf(RulePacketSize, "onion datagrams by size are %v, expected one size and that of its shards", c.onionSizes)
	}
	phonesByLink := groupPhonesByLink(r)
	checkRates(r, c, phonesByLink, report)
	checkIndependence(r, c, phonesByLink, report)
	return nil
}

// groupPhonesByLink puts the phones that never paid in a group of their own: the record does not give their link.
func groupPhonesByLink(r *evidence) map[string][]int {
	links := slices.Repeat([]string{"never paid"}, r.scenario.Phones.Count)
	for _, p := range r.Payments {
		links[p.Sender] = p.Link
	}
	groups := map[string][]int{}
	for phone, link := range links {
		groups[link] = append(groups[link], phone)
	}
	return groups
}

// listConnectedWindows returns the windows in which every phone ran and could reach its entry. Halts are among them.
func listConnectedWindows(r *evidence, windowCount int) (windows []int) {
	disconnections := slices.DeleteFunc(slices.Clone(r.outages), func(o outage) bool { return o.EntriesReachable })
	for _, crash := range r.listPhoneCrashes() {
		disconnections = append(disconnections, crash.outage)
	}
	for window := range windowCount {
		startMs := computeWindowStartMs(window)
		if !slices.ContainsFunc(disconnections, func(o outage) bool { return o.StartMs < startMs+slotMs && startMs < o.EndMs+reconnectMs }) {
			windows = append(windows, window)
		}
	}
	return windows
}

// checkRates compares each link's rate with the configured one.
func checkRates(r *evidence, c *capture, phonesByLink map[string][]int, report *Report) {
	windows := listConnectedWindows(r, c.windowCount)
	if len(windows) == 0 {
		report.addNotef("promise 3: rates NOT CHECKED, since in no slot all phones were certain to be connected")
		return
	}
	configuredRate := slottedRate
	if r.scenario.Schedule == "poisson" {
		configuredRate = poissonRate
	}
	for _, link := range slices.Sorted(maps.Keys(phonesByLink)) {
		var sampleCount, onionCount, silentCount float64
		for _, phone := range phonesByLink[link] {
			for _, window := range windows {
				if startMs := computeWindowStartMs(window); r.mayBeOffline(uint32(phone), startMs, startMs+slotMs) {
					continue
				}
				count := c.counters[phone*c.windowCount+window][counterOnions]
				sampleCount, onionCount = sampleCount+1, onionCount+float64(count)/shardsPerOnion
				if count < shardsPerOnion {
					silentCount++
				}
			}
		}
		if sampleCount == 0 {
			report.addNotef("promise 3: %s: rate NOT CHECKED, since no phone was certain to be connected", link)
			continue
		}
		rate, margin := onionCount/sampleCount, maxScore*math.Sqrt(configuredRate/sampleCount)
		if rate < configuredRate-margin || rate > maxRetransmissionFactor*(configuredRate+margin) {
			report.addViolationf(RuleSendRate, "%s phones sent %.3f onions per slot, expected %.3f plus retransmissions", link, rate, configuredRate)
		}
		if r.scenario.Schedule != "poisson" && silentCount > maxSilentShare*sampleCount {
			report.addViolationf(RuleSendRate, "%s phones sent no onion in %.0f of %.0f slots, expected at most %.2f%%", link, silentCount, sampleCount, 100*maxSilentShare)
		}
		report.addNotef("promise 3: %s: %.3f onions per slot, none in %.0f of %.0f (%d of %d slots had all phones connected)",
			link, rate, silentCount, sampleCount, len(windows), c.windowCount)
	}
}
