package plan

import (
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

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

// assignShares gives each validator host consecutive validators, and each phone host the same number
// of workers. The first and the last validator host export the ledger, so that one may be lost.
func assignShares(hosts []Host, s *scenario.Scenario) (addresses []string, workerCount int, err error) {
	var validatorHosts, phoneHosts []*Host
	for i := range hosts {
		if hosts[i].RunsValidators {
			validatorHosts = append(validatorHosts, &hosts[i])
		}
		if hosts[i].RunsPhones {
			phoneHosts = append(phoneHosts, &hosts[i])
		}
	}
	if len(validatorHosts) == 0 || len(validatorHosts) > s.Validators.Count || len(phoneHosts) == 0 {
		return nil, 0, fmt.Errorf("the host list has %d validator hosts and %d phone hosts, expected 1 to %d and at least 1",
			len(validatorHosts), len(phoneHosts), s.Validators.Count)
	}
	firstAddress := net.JoinHostPort(validatorHosts[0].Address, "0")
	if !devnet.IsLoopback(firstAddress) && s.Phones.Count > maxPhonesPerHost*len(phoneHosts) {
		return nil, 0, fmt.Errorf("%d phones need at least %d phone hosts, because one host has ports for %d; the host list has %d",
			s.Phones.Count, (s.Phones.Count-1)/maxPhonesPerHost+1, maxPhonesPerHost, len(phoneHosts))
	}
	for i, host := range validatorHosts {
		for index := len(addresses); index < (i+1)*s.Validators.Count/len(validatorHosts); index++ {
			host.Validators = append(host.Validators, index)
		}
		addresses = append(addresses, devnet.ListAddresses(host.Address, host.FirstPort, len(host.Validators))...)
		host.ExportsLedger = i == 0 || i == len(validatorHosts)-1
	}
	for _, host := range phoneHosts {
		for range (s.Phones.Count-1)/(len(phoneHosts)*maxPhonesPerWorker) + 1 {
			host.Workers = append(host.Workers, workerCount)
			workerCount++
		}
	}
	return addresses, workerCount, nil
}
