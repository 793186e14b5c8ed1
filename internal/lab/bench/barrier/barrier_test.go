package barrier

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

var testStart = time.Unix(1000, 0)

func newTestState() *state {
	return newState(Config{HostNames: []string{"a", "b"}, StartupTime: 2 * time.Second, BlockInterval: 10 * time.Second}, testStart)
}

func sendReport(s *state, seconds int, report Report) Decision {
	return s.applyReport(report, testStart.Add(time.Duration(seconds)*time.Second))
}

// startLoad returns a state whose load starts 22 s after testStart.
func startLoad(t *testing.T) *state {
	t.Helper()
	s := newTestState()
	if decision := sendReport(s, 0, Report{Name: "a", Prepared: true}); !decision.Genesis.IsZero() {
		t.Fatalf("genesis is %v before host b is prepared", decision.Genesis)
	}
	sendReport(s, 0, Report{Name: "b", Prepared: true})
	if decision := sendReport(s, 5, Report{Name: "a", Connected: true}); !decision.LoadStart.IsZero() {
		t.Fatalf("the load starts at %v before host b is connected", decision.LoadStart)
	}
	// The boundary at 12 s is too close to be announced.
	decision := sendReport(s, 11, Report{Name: "b", Connected: true})
	if decision.Genesis.Sub(testStart) != 2*time.Second || decision.LoadStart.Sub(testStart) != 22*time.Second {
		t.Fatalf("the decision is %+v, expected genesis after 2 s and the load after 22 s", decision)
	}
	return s
}

func TestRunStopsWhenAllHostsAreFinishedAtOneHeight(t *testing.T) {
	s := startLoad(t)
	for i, step := range []struct {
		seconds int
		report  Report
	}{
		{20, Report{Name: "b"}},
		{30, Report{Name: "a", Finished: true, Height: 3}},
		{35, Report{Name: "b", Finished: true, Height: 3}},
		{36, Report{Name: "a", Finished: true, Height: 3}},
		{39, Report{Name: "a", Finished: true, Height: 4}},
	} {
		if sendReport(s, step.seconds, step.report).Stop {
			t.Fatalf("the run stopped at step %d", i)
		}
	}
	if decision := sendReport(s, 40, Report{Name: "b", Finished: true, Height: 4}); !decision.Stop || decision.Failure != "" {
		t.Errorf("the decision is %+v, expected a regular stop", decision)
	}
}

func TestLostHostDoesNotBlockTheEnd(t *testing.T) {
	s := startLoad(t)
	sendReport(s, 60, Report{Name: "a", Finished: true})
	if !sendReport(s, 64, Report{Name: "a", Finished: true}).Stop {
		t.Error("the run waits for a lost host")
	}
	if pending := s.listPendingUploads(testStart.Add(65 * time.Second)); !slices.Equal(pending, []string{"a"}) {
		t.Errorf("pending uploads are %v, expected only a", pending)
	}
}

func TestFailuresStopTheRunAndNameTheHost(t *testing.T) {
	lostBeforeLoad := newTestState()
	sendReport(lostBeforeLoad, 0, Report{Name: "a", Prepared: true})
	sendReport(lostBeforeLoad, 0, Report{Name: "b", Prepared: true})
	for expected, decision := range map[string]Decision{
		"[b] have not joined": sendReport(newTestState(), 121, Report{Name: "a", Prepared: true}),
		"[b] were lost":       sendReport(lostBeforeLoad, 30, Report{Name: "a", Connected: true}),
		"host b: disk full":   sendReport(startLoad(t), 30, Report{Name: "b", Failure: "disk full"}),
	} {
		if !decision.Stop || !strings.Contains(decision.Failure, expected) {
			t.Errorf("the decision is %+v, expected failure %q", decision, expected)
		}
	}
}

func TestPlanAndResultCrossTheServerOnlyWithTheToken(t *testing.T) {
	config := Config{Token: "token", HostNames: []string{"a"}, BlockInterval: time.Second, PlanDirectory: t.TempDir(), ResultDirectory: t.TempDir()}
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err := errors.Join(err, os.WriteFile(filepath.Join(config.PlanDirectory, "file"), []byte("content"), 0o600)); err != nil {
		t.Fatal(err)
	}
	server, err := Serve(listener, config)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = server.Close() }()
	address, directory := listener.Addr().String(), t.TempDir()
	for _, client := range []*Client{NewClient(address, "other", "a"), NewClient(address, "token", "b")} {
		if err := client.FetchPlan(t.Context(), directory); !errors.Is(err, errRefused) {
			t.Errorf("host %s with token %q: error is %v, expected a refusal", client.hostName, client.token, err)
		}
	}
	client := NewClient(address, "token", "a")
	if err := errors.Join(client.FetchPlan(t.Context(), directory), client.UploadResult(t.Context(), directory)); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(filepath.Join(config.ResultDirectory, "a", "file")); string(data) != "content" {
		t.Errorf("the uploaded file holds %q (%v)", data, err)
	}
}

func TestHostsOfTheNextRunWaitForThePreviousCoordinator(t *testing.T) {
	for _, nextToken := range []string{"previous", "next"} {
		serve := func(address, token, plan string) (*Server, string, error) {
			config := Config{Token: token, HostNames: []string{"a"}, BlockInterval: time.Second, PlanDirectory: t.TempDir()}
			listener, err := Listen(t.Context(), address)
			err = errors.Join(err, os.WriteFile(filepath.Join(config.PlanDirectory, "file"), []byte(plan), 0o600))
			if err != nil {
				return nil, "", err
			}
			server, err := Serve(listener, config)
			return server, listener.Addr().String(), err
		}
		previous, address, err := serve("127.0.0.1:0", "previous", "previous plan")
		if err != nil {
			t.Fatal(err)
		}
		previous.mutex.Lock()
		previous.state.applyReport(Report{Name: "a", Prepared: true}, time.Now())
		previous.mutex.Unlock()
		time.AfterFunc(reportInterval/2, func() { _ = previous.Close() })

		directory, fetched := t.TempDir(), make(chan error, 1)
		go func() { fetched <- NewClient(address, nextToken, "a").FetchPlan(t.Context(), directory) }()
		next, _, err := serve(address, nextToken, "next plan")
		if err != nil {
			t.Fatal(err)
		}
		if err := errors.Join(<-fetched, next.Close()); err != nil {
			t.Fatal(err)
		}
		if data, err := os.ReadFile(filepath.Join(directory, "file")); string(data) != "next plan" {
			t.Errorf("token %q: the plan holds %q (%v)", nextToken, data, err)
		}
	}
}
