package client

import (
	"fmt"
	"slices"
	"time"

	"github.com/bilvana/mixledger/client/orderbook"
	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const maxReceiptTransitions = 1 << 16

// Receipt is what a receipt file proves.
type Receipt struct {
	TransactionID string  `json:"transaction_id"`
	Sender        Account `json:"sender"`
	Sequence      uint64  `json:"sequence"`
	// The transaction executed at or before Height, whose slot started at Time.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Rows   []Row     `json:"rows"`
	// IsPayout marks rows of a payout, which the office approved.
	IsPayout bool `json:"is_payout,omitempty"`
	// IsKindUnproven marks a receipt that hides its transaction. Its rows may be a payout's although IsPayout is false.
	IsKindUnproven bool `json:"kind_unproven,omitempty"`
}

// ExportReceipts returns one receipt file for each executed transaction of a payment. A receipt discloses
// that payment's rows, and neither the balance nor another payment in the same transaction. A receipt that
// version 0.1 stored discloses the balance, and is not exported if it holds another payment. A row that
// another wallet has paid has none.
func (c *Client) ExportReceipts(key string) ([][]byte, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	found := w.history.byKey[key]
	if found == nil {
		return nil, w.history.newUnknownKeyError(key)
	}
	records, err := w.config.Store.Load()
	if err != nil {
		return nil, fmt.Errorf("client: load receipts: %w", err)
	}
	var receipts [][]byte
	for _, id := range listTransactionIDs(found) {
		isExecutedBy := func(row orderbook.Row) bool { return row.TransactionID == id && row.Outcome.IsFirstExecution() }
		if record := records[receiptPrefix+id]; record != nil && slices.ContainsFunc(found.Rows, isExecutedBy) {
			receipt, err := restrictReceipt(found, id, record)
			if err != nil {
				return nil, err
			}
			receipts = append(receipts, receipt)
		}
	}
	if len(receipts) == 0 {
		return nil, ErrNoReceipt
	}
	return receipts, nil
}

// restrictReceipt returns the file of a stored receipt, with the rows of other payments hidden.
func restrictReceipt(order *orderbook.Order, id string, record []byte) ([]byte, error) {
	var file []byte
	if err := decodeRecord(receiptPrefix+id, record, &file); err != nil {
		return nil, err
	}
	receipt, err := ledger.DecodeReceipt(file)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrStoreCorrupt, err)
	}
	isOwnRow := func(index int) bool {
		return slices.ContainsFunc(order.Rows, func(row orderbook.Row) bool { return row.TransactionID == id && row.OutputIndex == index })
	}
	if err := receipt.Restrict(isOwnRow); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoReceipt, err)
	}
	return receipt.Encode(), nil
}

// VerifyReceipt checks a receipt file against genesis, offline.
func (n *Network) VerifyReceipt(data []byte) (Receipt, error) {
	decoded, err := ledger.DecodeReceipt(data)
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	header, err := n.verifyReceiptProof(decoded.Proof)
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: receipt's block proof: %w", ErrInvalidProof, err)
	}
	executed, err := decoded.Verify(header.AccountRoot)
	if err != nil {
		return Receipt{}, fmt.Errorf("%w: %w", ErrInvalidProof, err)
	}
	receipt := Receipt{
		TransactionID: executed.ID.String(), Sender: AccountFromIndex(executed.Account), Sequence: executed.Sequence,
		Height: header.Height, Time: n.genesis.GetSlotStart(header.Slot),
		IsPayout: executed.Kind == ledger.KindPayout, IsKindUnproven: len(decoded.Transaction) == 0,
	}
	for i, output := range executed.Outputs {
		row := Row{Output: convertOutput(output), TransactionID: receipt.TransactionID}
		row.Status, row.Reason = convertOutcome(executed.Outcomes[i])
		receipt.Rows = append(receipt.Rows, row)
	}
	return receipt, nil
}

func (n *Network) verifyReceiptProof(encoded []byte) (chain.Header, error) {
	reader := wire.NewReader(encoded)
	header := readCertifiedHeader(reader)
	if err := reader.Finish(); err != nil {
		return chain.Header{}, err
	}
	return header.proof.Header, n.verifyHeader(header)
}

func (n *Network) verifyHeader(header certifiedHeader) error {
	return n.genesis.VerifyHeader(n.scheme, header.proof, header.transitions)
}
