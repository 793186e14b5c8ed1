package node

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
)

// RestartRequest is the body of POST /restart on the admin server.
type RestartRequest struct {
	Height uint64 `json:"height"`
	// DiskIsCurrent is the operator's statement that the data directory holds every vote of its key.
	DiskIsCurrent bool `json:"disk_is_current,omitempty"`
	// AbandonsOtherChain is the operators' decision to continue the stored chain after a fork.
	AbandonsOtherChain bool `json:"abandons_other_chain,omitempty"`
	// Authorization is the validator's own signature of BuildSignBytes, because any local user can reach the server.
	Authorization chain.Signature `json:"authorization"`
}

// BuildSignBytes returns the message with which an operator tells its own validator to approve the restart.
func (r *RestartRequest) BuildSignBytes(chainID chain.Hash) []byte {
	content := binary.AppendUvarint(nil, r.Height)
	if r.DiskIsCurrent {
		content = append(content, 1)
	}
	if r.AbandonsOtherChain {
		content = append(content, 2)
	}
	return chain.BuildSignBytes(chainID, "restart request", content)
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
	keys := []chain.VoteKey{n.signer.PublicKey()}
	if !n.scheme.Verify(keys, arguments.BuildSignBytes(n.genesis.ID()), arguments.Authorization) {
		return errors.New("request is not signed with this validator's vote key")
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
