package operator

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node"
)

const (
	requestTimeout  = 10 * time.Second
	maxResponseSize = 4 << 20
	pollInterval    = 500 * time.Millisecond
	// changeTimeout is how long SubmitChange waits for a block to hold the change.
	changeTimeout = 2 * time.Minute
	// submitTimeout allows the members to read back many years of blocks.
	submitTimeout = 24 * time.Hour
)

// Admin calls the admin server of the operator's own validator.
type Admin struct {
	Client *http.Client
	// SkipsHistoryCheck lets SubmitChange remove a member that falsely claims to be a last holder of old blocks. It
	// is off by default, since a true claim would lose those blocks. See journal/format-3-review-storage.md.
	SkipsHistoryCheck bool
	// AttestsDisk makes ApproveRestart state that the data directory holds every vote of its key. That resumes a chain
	// whose peers cannot confirm it. It is off by default, since a false statement can revert blocks. See
	// journal/bug-restored-disks-fork.md.
	AttestsDisk bool
	// AbandonsOtherChain makes ApproveRestart count a lost disk as intact. It is off by default, since it reverts the
	// blocks that only lost disks knew. See journal/bug-fork-continues.md.
	AbandonsOtherChain bool
	directory, address string
}

// NewAdmin returns the Admin of the validator that runs from nodeDirectory.
func NewAdmin(nodeDirectory string) (Admin, error) {
	config, err := node.LoadConfig(nodeDirectory)
	return Admin{Client: http.DefaultClient, directory: nodeDirectory, address: config.AdminAddress}, err
}

func (a Admin) call(ctx context.Context, method, path string, argument, result any) error {
	return a.callWithTimeout(ctx, requestTimeout, method, path, argument, result)
}

func (a Admin) callWithTimeout(
	ctx context.Context, timeout time.Duration, method, path string, argument, result any,
) error {
	body, err := json.Marshal(argument)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "http://"+a.address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	return a.sendRequest(request, result)
}

// sendRequest adds the admin token to any request but a GET, and decodes the response into result.
func (a Admin) sendRequest(request *http.Request, result any) error {
	if request.Method != http.MethodGet {
		token, err := node.ReadAdminToken(a.directory)
		if err != nil {
			return err
		}
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := a.Client.Do(request)
	if err != nil {
		return fmt.Errorf("no validator answers at admin_address %s: %w", a.address, err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseSize))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("validator refused the request: %s", bytes.TrimSpace(body))
	}
	return json.Unmarshal(body, result)
}

// GetStatus returns the validator's status.
func (a Admin) GetStatus(ctx context.Context) (status node.Status, err error) {
	err = a.call(ctx, http.MethodGet, "/status", nil, &status)
	if err != nil {
		return node.Status{}, err
	} else if status.ProgramFormat != chain.CurrentFormat {
		return node.Status{}, errors.New("the validator runs another release; restart it with this binary first")
	}
	// A removed validator's keys are erased.
	if key, keyErr := node.LoadVoteKey(a.directory); keyErr == nil && status.VoteKey != key.PublicKey() {
		return node.Status{}, fmt.Errorf("the validator at admin_address %s has other keys than %s", a.address, a.directory)
	}
	return status, nil
}

// GetRoster returns the roster after the validator's last block.
func (a Admin) GetRoster(ctx context.Context) (*chain.Roster, error) {
	var fields chain.Roster
	if err := a.call(ctx, http.MethodGet, "/roster", nil, &fields); err != nil {
		return nil, err
	}
	return restoreRoster(&fields)
}

// restoreRoster derives the fields that JSON omits.
func restoreRoster(fields *chain.Roster) (*chain.Roster, error) {
	return chain.NewRoster(fields.Epoch, fields.Members, fields.Protocol)
}

// SubmitChange certifies and submits change, and returns the roster once a block holds it.
func (a Admin) SubmitChange(ctx context.Context, change chain.RosterChange, approvals []Approval) (*chain.Roster, error) {
	status, statusErr := a.GetStatus(ctx)
	roster, rosterErr := a.GetRoster(ctx)
	if err := cmp.Or(statusErr, rosterErr); err != nil {
		return nil, err
	}
	if roster.Epoch == change.Epoch+1 && holdsChange(roster, change) {
		return roster, nil
	} else if roster.Epoch > change.Epoch {
		return nil, fmt.Errorf("change is for roster epoch %d, which this or another change has ended; "+
			"check mixledger roster show, and propose it again only if it is missing", change.Epoch)
	}
	if _, err := DescribeChange(roster, change); err != nil {
		return nil, err
	}
	certified, err := CertifyChange(status.ChainID, roster, change, approvals)
	path := "/roster"
	if a.SkipsHistoryCheck {
		path += "?" + node.SkipHistoryCheckParameter
	}
	if err == nil {
		err = a.callWithTimeout(ctx, submitTimeout, http.MethodPut, path, certified, new(string))
	}
	deadline, next := time.After(changeTimeout), roster
	for err == nil && next.Epoch == change.Epoch {
		select {
		case <-time.After(pollInterval):
			next, err = a.GetRoster(ctx)
		case <-deadline:
			err = fmt.Errorf("no block holds the change after %v; it stays pending, and submitting it again is safe", changeTimeout)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	if err == nil && !isResultOf(next, roster, change) {
		err = fmt.Errorf("another change ended roster epoch %d first; propose this one again", change.Epoch)
	}
	return next, err
}

// holdsChange reports whether roster has all effects of change. It cannot show those of Roles, which an earlier change may have set.
func holdsChange(roster *chain.Roster, change chain.RosterChange) bool {
	isRemoved := func(member chain.Member) bool {
		return slices.Contains(change.Remove, member.Name) && findMember(change.Upsert, member.Name) < 0
	}
	repeated := chain.RosterChange{Epoch: roster.Epoch, Upsert: change.Upsert, Parameters: cmp.Or(change.Parameters, roster.Parameters)}
	return change.Roles == nil && change.RestartHeight == 0 && !slices.ContainsFunc(roster.Members, isRemoved) && isResultOf(roster, roster, repeated)
}

// isResultOf ignores the mix key epoch in which the change was applied.
func isResultOf(next, roster *chain.Roster, change chain.RosterChange) bool {
	expected, err := roster.Apply(change, 0, 0)
	return err == nil && reflect.DeepEqual(expected.Parameters, next.Parameters) && reflect.DeepEqual(expected.Roles, next.Roles) && slices.EqualFunc(expected.Members, next.Members, func(a, b chain.Member) bool {
		a.FirstTableEpoch = b.FirstTableEpoch
		return a == b
	})
}
