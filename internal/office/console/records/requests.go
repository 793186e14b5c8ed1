package records

import (
	"encoding"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/ncruces/go-sqlite3"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// RequestState is the progress of a request. A subject has at most one request in the first four states.
type RequestState string

// The states, in order.
const (
	RequestDraft     RequestState = "draft"    // a payout file that its author is reviewing
	RequestChecking  RequestState = "checking" // being compared with the ledger
	RequestWaiting   RequestState = "waiting"  // in the approvers' inboxes
	RequestApproved  RequestState = "approved" // signed twice, and perhaps on the ledger
	RequestExecuted  RequestState = "executed"
	RequestRejected  RequestState = "rejected" // by the ledger
	RequestDeclined  RequestState = "declined" // by an approver
	RequestWithdrawn RequestState = "withdrawn"
)

// IsOpen reports whether a request in this state may still take effect.
func (s RequestState) IsOpen() bool {
	return slices.Contains([]RequestState{RequestDraft, RequestChecking, RequestWaiting, RequestApproved}, s)
}

// IsFinal reports whether the state is the ledger's result. Whoever holds both signatures can execute a request in any other.
func (s RequestState) IsFinal() bool { return s == RequestExecuted || s == RequestRejected }

// Request asks two approvers to sign an action.
type Request struct {
	ID, Time      int64
	Subject       Subject
	Title, Author string
	State         RequestState
	// Message says why the request was declined or rejected, or what did not take effect.
	Message string
	// PayoutID, HouseholdID and SettlementID are 0 unless that is the subject.
	PayoutID, HouseholdID, SettlementID int64
	FirstApprover, SecondApprover       string
}

// RequireState returns an error unless the request has one of states.
func (r Request) RequireState(states ...RequestState) error {
	if !slices.Contains(states, r.State) {
		return fmt.Errorf("the request %q has the state %q by now, so nothing was changed", r.Title, r.State)
	}
	return nil
}

const selectRequest = `SELECT id, time, subject, title, author, state, message, coalesce(payout_id, 0), coalesce(household_id, 0),
	coalesce(settlement_id, 0), first_approver, second_approver FROM requests `

func (r *Request) listFields() []any {
	return []any{&r.ID, &r.Time, &r.Subject, &r.Title, &r.Author, &r.State, &r.Message, &r.PayoutID, &r.HouseholdID, &r.SettlementID,
		&r.FirstApprover, &r.SecondApprover}
}

// DocumentKind names one of the values that belong to a request.
type DocumentKind string

// The kinds, and their types.
const (
	DocumentAction   DocumentKind = "action"   // office.Action, as far as the console knows it
	DocumentProposal DocumentKind = "proposal" // office.Proposal, once it has a signature
	DocumentRows     DocumentKind = "rows"     // FileRows
	DocumentReview   DocumentKind = "review"   // what the author of a payout file reads
	DocumentPhone    DocumentKind = "phone"    // enrolment.Request of the phone that replaces a lost one
)

// AddRequest stores request with documents, and returns its ID. A Time of 0 means now.
func (t *Tx) AddRequest(request Request, documents map[DocumentKind]any) (int64, error) {
	id, err := queryValue[int64](t, `INSERT INTO requests (subject, title, author, state, payout_id, household_id, settlement_id, time)
		VALUES (?, ?, ?, ?, nullif(?, 0), nullif(?, 0), nullif(?, 0), coalesce(nullif(?, 0), unixepoch())) RETURNING id`,
		request.Subject, request.Title, request.Author, request.State, request.PayoutID, request.HouseholdID, request.SettlementID, request.Time)
	if errors.Is(err, sqlite3.CONSTRAINT_UNIQUE) {
		return 0, errors.New("an earlier request is still open; withdraw it, or wait until it has executed")
	}
	for kind, document := range documents {
		if err == nil {
			err = t.WriteDocument(id, kind, document)
		}
	}
	return id, err
}

// UpdateRequest stores the state, the message and the approvers of request.
func (t *Tx) UpdateRequest(request Request) error {
	return t.execute(`UPDATE requests SET state = ?, message = ?, first_approver = ?, second_approver = ? WHERE id = ?`,
		request.State, request.Message, request.FirstApprover, request.SecondApprover, request.ID)
}

// GetRequest returns the request with id.
func (t *Tx) GetRequest(id int64) (Request, error) {
	return queryRow(t, (*Request).listFields, selectRequest+`WHERE id = ?`, id)
}

// ListRequests returns the requests of subject, latest first.
func (t *Tx) ListRequests(subject Subject) ([]Request, error) {
	return queryRows(t, (*Request).listFields, selectRequest+`WHERE subject = ? ORDER BY id DESC`, subject)
}

// ListWaitingRequests returns the requests that lack a signature, oldest first.
func (t *Tx) ListWaitingRequests() ([]Request, error) {
	return queryRows(t, (*Request).listFields, selectRequest+`WHERE state = 'waiting' ORDER BY id`)
}

// WriteDocument stores document in place of the request's earlier one of kind: in binary if it has that form, or else as JSON.
func (t *Tx) WriteDocument(requestID int64, kind DocumentKind, document any) (err error) {
	var encoded []byte
	if marshaler, isBinary := document.(encoding.BinaryMarshaler); isBinary {
		encoded, err = marshaler.MarshalBinary()
	} else {
		encoded, err = json.Marshal(document)
	}
	if err != nil {
		return err
	}
	return t.execute(`REPLACE INTO request_documents VALUES (?, ?, ?)`, requestID, kind, encoded)
}

// GetDocument returns the request's encoded document of kind.
func (t *Tx) GetDocument(requestID int64, kind DocumentKind) ([]byte, error) {
	return queryValue[[]byte](t, `SELECT contents FROM request_documents WHERE request_id = ? AND kind = ?`, requestID, kind)
}

// ReadDocument decodes the request's document of kind into document, which stays unchanged if there is none.
func (t *Tx) ReadDocument(requestID int64, kind DocumentKind, document any) error {
	encoded, err := t.GetDocument(requestID, kind)
	if errors.Is(err, ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	} else if unmarshaler, isBinary := document.(encoding.BinaryUnmarshaler); isBinary {
		return unmarshaler.UnmarshalBinary(encoded)
	}
	return json.Unmarshal(encoded, document)
}

// FileRows holds the rows of a payout file.
type FileRows []payout.Row

// MarshalBinary implements encoding.BinaryMarshaler.
func (f FileRows) MarshalBinary() ([]byte, error) {
	encoded := binary.AppendUvarint(nil, uint64(len(f)))
	for _, row := range f {
		encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(row.Number)), uint64(row.Recipient))
		encoded = wire.AppendSized(binary.AppendUvarint(encoded, row.Amount), []byte(row.Reference))
	}
	return encoded, nil
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (f *FileRows) UnmarshalBinary(data []byte) error {
	reader := wire.NewReader(data)
	*f = wire.ReadList(reader, len(data), func(reader *wire.Reader) payout.Row {
		return payout.Row{
			Number:    int(reader.Bounded(math.MaxInt32)),
			Output:    ledger.Output{Recipient: uint32(reader.Bounded(math.MaxUint32)), Amount: reader.Uvarint()},
			Reference: string(reader.Sized(len(data))),
		}
	})
	return reader.Finish()
}
