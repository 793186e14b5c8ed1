package node

import (
	"encoding/json"
	"errors"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/restart"
)

// RestartRequest is the body of the admin server's /restart endpoints.
type RestartRequest struct {
	Plan      restart.Plan       `json:"plan"` // only Change and Attempt for /restart/plan
	Approvals []restart.Approval `json:"approvals,omitempty"`
	// Authorization is the validator's own signature of Plan.BuildRequestSignBytes. /restart/approve requires it,
	// because any local user can reach the admin server.
	Authorization chain.Signature `json:"authorization"`
}

func (n *Node) addRestartRoutes(routes *http.ServeMux) {
	for path, call := range map[string]func(time.Time, *RestartRequest) (any, error){
		"plan": func(now time.Time, r *RestartRequest) (any, error) {
			return n.replica.PlanRestart(now, r.Plan.Change, r.Plan.Attempt)
		},
		"check": func(now time.Time, r *RestartRequest) (any, error) { return n.replica.CheckRestart(now, &r.Plan) },
		"approve": func(now time.Time, r *RestartRequest) (any, error) {
			if !n.scheme.Verify([]chain.VoteKey{n.signer.PublicKey()}, r.Plan.BuildRequestSignBytes(), r.Authorization) {
				return nil, errors.New("request is not signed with this validator's vote key")
			}
			return n.replica.ApproveRestart(now, &r.Plan, r.Approvals)
		},
		"submit": func(now time.Time, r *RestartRequest) (any, error) {
			return "ok", n.replica.CommitRestart(now, &r.Plan, r.Approvals)
		},
	} {
		routes.HandleFunc("POST /restart/"+path, func(response http.ResponseWriter, request *http.Request) {
			var arguments RestartRequest
			var result any
			done := make(chan error, 1)
			err := json.NewDecoder(request.Body).Decode(&arguments)
			if err == nil {
				err = n.callReplica(request.Context(), func(now time.Time) {
					var callErr error
					result, callErr = call(now, &arguments)
					done <- callErr
				})
			}
			if err == nil {
				err = <-done
			}
			writeResult(response, result, err)
		})
	}
}
