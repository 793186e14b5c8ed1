package node_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/node"
)

func TestPaymentCrossesWholeNodes(t *testing.T) {
	inprocess.Run(t, 6, func(t *testing.T, n *inprocess.Network) {
		payer, recipient := n.OpenPhone(0), n.OpenPhone(1)
		n.ConfirmPayment(payer, "bread", 1, 125)
		if paid, received := n.QueryBalance(payer), n.QueryBalance(recipient); paid != inprocess.OpeningBalance-125 || received != inprocess.OpeningBalance+125 {
			t.Fatalf("balances are %d and %d after a payment of 125", paid, received)
		}
	})
}

// requireResponse checks that the status line and the body of an admin endpoint hold each expected text.
func requireResponse(t *testing.T, n *inprocess.Network, index int, path string, expected ...string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+n.Validators[index].AdminAddress+path, nil)
	n.RequireNoError(err)
	response, err := n.HTTPClient.Do(request)
	n.RequireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	n.RequireNoError(err)
	for _, text := range expected {
		if actual := response.Status + string(body); !strings.Contains(actual, text) {
			t.Fatalf("validator %d: %s lacks %q:\n%s", index, path, text, actual)
		}
	}
}

func TestStatusTellsTheTruthUnderFaults(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		requireResponse(t, n, 0, "/", "no, it has just started")
		n.WaitForStatus(0, "the link reports", func(status node.Status) bool { return !status.LacksLinkReports })
		requireResponse(t, n, 0, "/", "1 more validator may fail", "yes, the others hold a quorum", inprocess.Version+", chain format 6")
		requireResponse(t, n, 0, "/readyz", "200 OK")

		n.SetIsolated(3, true)
		n.WaitForStatus(3, "isolation", func(status node.Status) bool { return !status.Ready })
		requireResponse(t, n, 3, "/readyz", "503", "cut off")
		n.WaitForStatus(0, "a smaller margin", func(status node.Status) bool { return status.VotingStake == 3 })
		requireResponse(t, n, 0, "/", "Unreachable<td>validator-003", "one more failure can stop blocks", "no, the others lack a quorum")
		requireResponse(t, n, 0, "/metrics", `mixledger_member_down{member="validator-003",state="unreachable"} 1`, "mixledger_tolerated_failures 0")
		requireResponse(t, n, 0, "/readyz", "200 OK")

		// The directory still routes through the only middle, so every loop fails, also through the healthy exit.
		n.StopValidators(1)
		halted := n.WaitForStatus(0, "a long halt", func(status node.Status) bool { return status.BlockAge > 3*time.Minute })
		requireResponse(t, n, 0, "/readyz", "503", "no quorum")
		requireResponse(t, n, 0, "/", "validator-001, validator-003", "Degraded<td>none", "<title>validator-000: halted</title>", "Layer 2<td>0 of 1 live")
		requireResponse(t, n, 0, "/metrics", "mixledger_halted 1", "mixledger_ready 0")
		alerts, err := os.ReadFile("../../deploy/alerts.yml")
		n.RequireNoError(err)
		for _, metric := range regexp.MustCompile(`mixledger_\w+`).FindAllString(string(alerts), -1) {
			requireResponse(t, n, 0, "/metrics", "# TYPE "+metric+" ")
		}

		n.StopValidators(0)
		n.StartValidators(0)
		if age := n.GetStatus(0).BlockAge; age < halted.BlockAge {
			t.Fatalf("block age fell from %v to %v in a restart", halted.BlockAge, age)
		}
		n.SetIsolated(3, false)
		n.StartValidators(1)
		n.WaitForStatus(0, "recovery", func(status node.Status) bool { return status.Ready && status.CountToleratedFailures() == 1 })
		time.Sleep(70 * time.Second)
		recovered := n.GetStatus(0)
		for _, row := range recovered.ListReportRows() {
			if row.Warning && row.Label != "Disk left" {
				t.Errorf("%+v outlasts the recovery", row)
			}
		}
	})
}

func TestWipedValidatorIsNotReadyAndNotInTheMarginWhileItAbstains(t *testing.T) {
	inprocess.Run(t, 4, func(t *testing.T, n *inprocess.Network) {
		n.StopValidators(3)
		n.RequireNoError(n.Validators[3].WipeData())
		n.StartValidators(3)
		n.WaitForStatus(3, "catch-up", func(status node.Status) bool { return status.Serving })
		n.WaitForStatus(0, "a smaller margin", func(status node.Status) bool { return status.VotingStake == 3 })
		requireResponse(t, n, 3, "/readyz", "503", "abstaining")
		requireResponse(t, n, 0, "/", "Abstaining<td>validator-003", "no, the others lack a quorum")
		n.WaitForStatus(3, "readiness", func(status node.Status) bool { return status.Ready })
		n.WaitForStatus(0, "a safe stop", func(status node.Status) bool { return status.MayStop() })
		n.StopValidators(0)
		height := n.GetStatus(1).Height
		n.WaitForStatus(1, "blocks without validator 0", func(status node.Status) bool { return status.Height > height+1 })
	})
}

func TestStatusPageBeforeTheStartAndBeforeJoining(t *testing.T) {
	members := []node.MemberStatus{{Name: "a", Stake: 1, Layer: 1, State: node.MemberVoting, Live: true}}
	for name, test := range map[string]struct {
		status             node.Status
		expected, excluded []string
	}{
		"before the start": {
			node.Status{Name: "a", Ready: true, StartsIn: time.Hour, Members: members, TotalStake: 1},
			[]string{"the network starts in 1h", "no block yet"}, []string{"saved"},
		},
		"not a member": {
			node.Status{BlockAge: time.Hour, BlockInterval: 10 * time.Second, TotalStake: 4},
			[]string{"Safe to stop yes"}, []string{"Quorum margin", "Unreachable", "Layer 1", "no block yet true"},
		},
	} {
		text := fmt.Sprint(test.status.ListReportRows())
		for _, expected := range test.expected {
			if !strings.Contains(text, expected) {
				t.Errorf("%s: the rows lack %q: %s", name, expected, text)
			}
		}
		for _, excluded := range test.excluded {
			if strings.Contains(text, excluded) {
				t.Errorf("%s: the rows hold %q: %s", name, excluded, text)
			}
		}
	}
}
