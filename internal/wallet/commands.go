package wallet

import (
	"fmt"

	"github.com/bilvana/mixledger/client"
)

// Action is what a Command does.
type Action string

// The actions. Each names the fields of Command that it reads.
const (
	ActionGetOverview      Action = ""
	ActionGetSnapshot      Action = "get_snapshot"
	ActionFormatStatus     Action = "format_status" // returns text, which is far smaller than the rows of a long history
	ActionGetIncoming      Action = "get_incoming"
	ActionRefresh          Action = "refresh"
	ActionSignBalanceCode  Action = "sign_balance_code"
	ActionPay              Action = "pay"              // Order
	ActionGetPayment       Action = "get_payment"      // Key
	ActionCancel           Action = "cancel"           // Key
	ActionSignCancelCode   Action = "sign_cancel_code" // Key
	ActionSend             Action = "send"             // Key
	ActionPrepareRetry     Action = "prepare_retry"    // Key
	ActionConfirmNewKeys   Action = "confirm_new_keys"
	ActionTakeOver         Action = "take_over"
	ActionSignTakeoverCode Action = "sign_takeover_code"
	ActionExportReceipts   Action = "export_receipts" // Key
	ActionCreateSale       Action = "create_sale"     // Amount
	ActionGetSale          Action = "get_sale"        // Key
	ActionCollect          Action = "collect"         // Key of the sale, and the code in Text
	ActionCollectFurther   Action = "collect_further" // as ActionCollect
	ActionCloseSale        Action = "close_sale"      // Key, and the selector of an arrival, if any, in Text
	ActionScan             Action = "scan"            // Text
	ActionCarry            Action = "carry"           // Text
	ActionGetCarried       Action = "get_carried"     // Key
)

// Command is one request on the control socket.
type Command struct {
	Action Action `json:"action,omitempty"`
	Key    string `json:"key,omitempty"`
	Order  Order  `json:"order,omitzero"`
	Text   string `json:"text,omitempty"`
	Amount uint64 `json:"amount,omitempty"`
	// Follow asks for another reply after each change of the payment with Key, while it is in progress.
	Follow bool `json:"follow,omitempty"`
}

// Reply answers a Command. Its Snapshot has lists only where the action asks for them.
type Reply struct {
	Snapshot
	Payment client.Payment `json:"payment,omitzero"`
	Order   Order          `json:"order,omitzero"`
	Scan    ScanResult     `json:"scan,omitzero"` // also holds the sale or the carried code of other actions
	// IsRepeated marks the reply to an ActionPay that found its payment final, and started no attempt.
	IsRepeated bool     `json:"repeated,omitempty"`
	Text       string   `json:"text,omitempty"`
	Code       string   `json:"code,omitempty"`
	Receipts   [][]byte `json:"receipts,omitempty"`
}

// SummarizePayment describes the reply's payment.
func (r *Reply) SummarizePayment() Summary {
	if r.IsRepeated {
		return r.SummarizeRepeat(r.Payment)
	}
	return r.Summarize(r.Payment)
}

// HasAnswered reports whether r answers the ActionRefresh that had the reply first. A watched sale starts the next
// query at once, so a reading of a later block counts too. The block after the phone's last may precede the request.
func (r *Reply) HasAnswered(first *Reply) bool {
	return !r.Balance.QueryPending || first.Health.Ready && r.Balance.IncomingHeight > first.Health.Height+1
}

// buildPoll returns the command that reads the subject of r again.
func (r *Reply) buildPoll() Command {
	switch {
	case r.Scan.Sale != nil:
		return Command{Action: ActionGetSale, Key: r.Scan.Sale.ID}
	case r.Scan.Carried != nil:
		return Command{Action: ActionGetCarried, Key: r.Scan.Carried.ID}
	}
	return Command{Action: ActionGetIncoming}
}

// isInProgress reports whether payment can change without the user.
func isInProgress(payment client.Payment) bool {
	waitsForCarrier := (payment.Code != "" || payment.NeedsCode) && !payment.IsSentDirectly && !payment.CancelRequested
	return !payment.Status.IsFinal() && payment.Status != client.StatusHeld && !waitsForCarrier
}

func (s *Session) executeCommand(command Command) (reply Reply, err error) {
	if err := s.checkFork(command.Action); err != nil {
		return Reply{Snapshot: s.GetOverview()}, err
	}
	switch command.Action {
	case ActionGetOverview, ActionGetIncoming:
	case ActionGetSnapshot:
		return Reply{Snapshot: s.GetSnapshot()}, nil
	case ActionFormatStatus:
		snapshot := s.GetSnapshot()
		reply.Text = snapshot.FormatBalance() + snapshot.FormatActivity()
	case ActionRefresh:
		if err = ErrCodesOnly; !s.isCodesOnly() {
			err = s.Client.RequestIncoming()
		}
	case ActionSignBalanceCode:
		reply.Code, err = s.SignQueryCode()
	case ActionPay:
		reply.Payment, err = s.Pay(command.Order)
		reply.IsRepeated = reply.Payment.Status.IsFinal()
	case ActionGetPayment:
		reply.Payment, err = s.Client.GetPayment(command.Key)
	case ActionCancel:
		reply.Payment, err = s.Cancel(command.Key)
	case ActionSignCancelCode:
		reply.Code, err = s.Client.SignCancelCode(command.Key)
	case ActionSend:
		reply.Payment, err = s.SendDirectly(command.Key)
	case ActionPrepareRetry:
		reply.Order, err = s.PrepareRetry(command.Key, nil)
	case ActionConfirmNewKeys:
		err = s.Client.ConfirmNewKeys()
	case ActionTakeOver:
		if err = s.Client.TakeOver(); err == nil && !s.IsOffline {
			err = s.Client.RequestIncoming()
		}
	case ActionSignTakeoverCode:
		reply.Code, err = s.SignTakeoverCode()
	case ActionExportReceipts:
		reply.Receipts, err = s.Client.ExportReceipts(command.Key)
	case ActionCreateSale:
		reply.Scan.Sale, err = getPointer(s.CreateSale(command.Amount))
	case ActionGetSale:
		reply.Scan.Sale, err = getPointer(s.PollSale(command.Key))
	case ActionCollect:
		reply.Scan.Sale, err = getPointer(s.Collect(command.Key, command.Text))
	case ActionCollectFurther:
		reply.Scan.Sale, err = getPointer(s.collectCode(command.Key, command.Text, true))
	case ActionCloseSale:
		reply.Scan.Sale, err = getPointer(s.CloseSale(command.Key, command.Text))
	case ActionScan:
		reply.Scan, err = s.Scan(command.Text)
	case ActionCarry:
		reply.Scan, err = s.Carry(command.Text)
	case ActionGetCarried:
		reply.Scan.Carried, err = getPointer(s.Client.GetCarried(command.Key))
	default:
		err = fmt.Errorf("the running wallet does not know the action %q; restart it", command.Action)
	}
	reply.Snapshot = s.GetOverview()
	if command.Action == ActionGetIncoming || command.Action == ActionRefresh {
		reply.Incoming = s.Client.ListIncoming()
	}
	return reply, err
}

func getPointer[T any](value T, err error) (*T, error) { return &value, err }
