package plan

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
	"github.com/bilvana/mixledger/internal/lab/devnet"
)

const (
	defaultFirstPort = 9000
	// maxPhonesPerWorker keeps a worker far below the usual limit on open files, and within what
	// the one goroutine that receives for all of its phones can handle.
	maxPhonesPerWorker = 4000
	// maxPhonesPerHost leaves a quarter of a host's ports free, so that a random one is found quickly.
	maxPhonesPerHost = 48_000
)

// A host's name becomes the name of its output directory.
var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]*$`)

// Host is one machine of a run and its share of the work.
type Host struct {
	Name           string `json:"name"`
	Address        string `json:"address"`
	FirstPort      int    `json:"first_port"`
	RunsValidators bool   `json:"runs_validators"`
	RunsPhones     bool   `json:"runs_phones"`

	// Prepare assigns the fields below.
	Validators    []int `json:"validators"`
	Workers       []int `json:"workers"`
	ExportsLedger bool  `json:"exports_ledger"`
}

// ParseHosts reads a host list. Each line is "NAME ROLES [ADDRESS[:FIRST_PORT]]", where ROLES is
// "validators", "phones" or both with a comma. ADDRESS defaults to NAME. A # starts a comment.
func ParseHosts(text string) ([]Host, error) {
	var hosts []Host
	for i, line := range strings.Split(text, "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		host, err := parseHost(fields)
		if err != nil {
			return nil, fmt.Errorf("host list line %d: %w", i+1, err)
		}
		if slices.ContainsFunc(hosts, func(other Host) bool { return other.Name == host.Name }) {
			return nil, fmt.Errorf("host list line %d: name %q is repeated", i+1, host.Name)
		}
		hosts = append(hosts, host)
	}
	return hosts, nil
}

func parseHost(fields []string) (Host, error) {
	if len(fields) < 2 || len(fields) > 3 || !hostNamePattern.MatchString(fields[0]) {
		return Host{}, fmt.Errorf("fields are %q, expected NAME ROLES [ADDRESS[:FIRST_PORT]]", fields)
	}
	host := Host{Name: fields[0], Address: fields[0], FirstPort: defaultFirstPort}
	for role := range strings.SplitSeq(fields[1], ",") {
		switch role {
		case "validators":
			host.RunsValidators = true
		case "phones":
			host.RunsPhones = true
		default:
			return Host{}, fmt.Errorf("role is %q, expected validators or phones", role)
		}
	}
	if len(fields) == 2 {
		return host, nil
	}
	host.Address = fields[2]
	if address, portText, err := net.SplitHostPort(fields[2]); err == nil {
		port, err := strconv.ParseUint(portText, 10, 16)
		if err != nil || port == 0 {
			return Host{}, fmt.Errorf("first port is %q, expected 1 to 65535", portText)
		}
		host.Address, host.FirstPort = address, int(port)
	}
	return host, nil
}

// assignValidators gives each validator host consecutive validators. The first and the last one export the ledger, so
// that one may be lost.
func assignValidators(hosts []Host, s *scenario.Scenario) (addresses []string, err error) {
	validatorHosts := selectHosts(hosts, func(h Host) bool { return h.RunsValidators })
	phoneHostCount := len(selectHosts(hosts, func(h Host) bool { return h.RunsPhones }))
	if len(validatorHosts) == 0 || len(validatorHosts) > s.Validators.Count || phoneHostCount == 0 {
		return nil, fmt.Errorf("the host list has %d validator hosts and %d phone hosts, expected 1 to %d and at least 1",
			len(validatorHosts), phoneHostCount, s.Validators.Count)
	}
	for i, host := range validatorHosts {
		for index := len(addresses); index < (i+1)*s.Validators.Count/len(validatorHosts); index++ {
			host.Validators = append(host.Validators, index)
		}
		addresses = append(addresses, devnet.ListAddresses(host.Address, host.FirstPort, len(host.Validators))...)
		host.ExportsLedger = i == 0 || i == len(validatorHosts)-1
	}
	return addresses, nil
}

// assignWorkers gives each phone host the same number of workers. With LocalPhones it gives them for each home entry.
func (p *Plan) assignWorkers() error {
	shares, phoneCount := selectHosts(p.Hosts, func(h Host) bool { return h.RunsPhones }), p.Scenario.Phones.Count
	genesis := p.Network.BuildGenesis(time.Time{})
	if p.LocalPhones {
		shares = nil
		for _, entry := range genesis.Directory().Roster.ListRegularMixes(chain.LayerEntry) {
			host := selectHosts(p.Hosts, func(h Host) bool { return slices.Contains(h.Validators, int(entry)) })[0]
			if !host.RunsPhones {
				return fmt.Errorf("host %s runs entry %d, so it needs the role phones for local phones", host.Name, entry)
			}
			shares = append(shares, host)
		}
	}
	for _, host := range shares {
		for range (phoneCount-1)/(len(shares)*maxPhonesPerWorker) + 1 {
			host.Workers = append(host.Workers, p.WorkerCount)
			p.WorkerCount++
		}
	}
	for _, host := range shares {
		if count := phoneCount * len(host.Workers) / p.WorkerCount; count > maxPhonesPerHost && !devnet.IsLoopback(genesis.Members[0].Address) {
			return fmt.Errorf("host %s would run %d phones, but has ports for %d; %d phones need at least %d phone hosts",
				host.Name, count, maxPhonesPerHost, phoneCount, (phoneCount-1)/maxPhonesPerHost+1)
		}
	}
	return nil
}

func selectHosts(hosts []Host, match func(Host) bool) (selected []*Host) {
	for i := range hosts {
		if match(hosts[i]) {
			selected = append(selected, &hosts[i])
		}
	}
	return selected
}
