package node

import (
	"encoding/json"
	"net/http"
	"time"
)

// RestartRequest is the body of POST /restart on the admin server.
type RestartRequest struct {
	Height uint64 `json:"height"`
	// DiskIsCurrent is the operator's statement that the data directory holds every vote of its key.
	DiskIsCurrent bool `json:"disk_is_current,omitempty"`
	// AbandonsOtherChain is the operators' decision to continue the stored chain after a fork.
	AbandonsOtherChain bool `json:"abandons_other_chain,omitempty"`
}

func (n *Node) addRestartRoutes(routes *http.ServeMux) {
	routes.HandleFunc("POST /restart", func(response http.ResponseWriter, request *http.Request) {
		writeResult(response, "ok", n.approveRestart(request))
	})
}

func (n *Node) approveRestart(request *http.Request) error {
	var arguments RestartRequest
	if err := json.NewDecoder(request.Body).Decode(&arguments); err != nil {
		return err
	}
	approve := n.replica.ApproveRestart
	if arguments.AbandonsOtherChain {
		approve = n.replica.ApproveRestartAfterFork
	} else if arguments.DiskIsCurrent {
		approve = n.replica.AttestAndApproveRestart
	}
	done := make(chan error, 1)
	err := n.callReplica(request.Context(), func(now time.Time) { done <- approve(now, arguments.Height) })
	if err != nil {
		return err
	}
	return <-done
}
