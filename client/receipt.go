package client

import (
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/wire"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
)

const maxReceiptTransitions = 1 << 16

// Receipt is what a receipt file proves.
type Receipt struct {
	TransactionID string `json:"transaction_id"`
	Sender        uint32 `json:"sender"`
	Sequence      uint64 `json:"sequence"`
	// The transaction executed at or before Height, whose slot started at Time.
	Height uint64    `json:"height"`
	Time   time.Time `json:"time"`
	Rows   []Row     `json:"rows"`
}

func encodeReceipt(statement provenStatement, page ledger.Page, transaction ledger.Transaction) []byte {
	proof := wire.AppendList(statement.header.proof.Append(nil), statement.header.transitions)
	receipt := ledger.Receipt{Proof: proof, Statement: *statement.Statement, Page: page, Transaction: transaction}
	return receipt.Encode()
}

// ExportReceipts returns one receipt file for each executed transaction of a payment. A
// receipt discloses the account's balance and every row of its transaction, which may
// include rows of other payments that were queued at the same time.
func (c *Client) ExportReceipts(key string) ([][]byte, error) {
	w := c.wallet
	w.mutex.Lock()
	defer w.unlock()
	found := w.byKey[key]
	if found == nil {
		return nil, ErrUnknownPayment
	}
	records, err := w.config.Store.Load()
	if err != nil {
		return nil, fmt.Errorf("client: load receipts: %w", err)
	}
	var receipts [][]byte
	for _, id := range listTransactionIDs(found) {
		if record := records[receiptPrefix+id]; record != nil {
			var receipt []byte
			if err := decodeRecord(receiptPrefix+id, record, &receipt); err != nil {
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

// VerifyReceipt checks a receipt file against genesis, offline.
func (n *Network) VerifyReceipt(data []byte) (Receipt, error) {
	decoded, err := ledger.DecodeReceipt(data)
	if err != nil {
		return Receipt{}, err
	}
	header, err := n.verifyReceiptProof(decoded.Proof)
	if err != nil {
		return Receipt{}, fmt.Errorf("client: receipt's block proof: %w", err)
	}
	executed, err := decoded.Verify(header.AccountRoot)
	if err != nil {
		return Receipt{}, err
	}
	receipt := Receipt{
		TransactionID: executed.ID.String(), Sender: executed.Account, Sequence: executed.Sequence,
		Height: header.Height, Time: n.genesis.GetSlotStart(header.Slot),
	}
	for i, output := range executed.Outputs {
		row := Row{Output: Output(output), TransactionID: receipt.TransactionID}
		row.Status, row.Reason = convertOutcome(executed.Outcomes[i])
		receipt.Rows = append(receipt.Rows, row)
	}
	return receipt, nil
}

func (n *Network) verifyReceiptProof(encoded []byte) (chain.Header, error) {
	reader := wire.NewReader(encoded)
	proof, transitions := chain.ReadBlockProof(reader), wire.ReadList(reader, maxReceiptTransitions, chain.ReadTransition)
	if err := reader.Finish(); err != nil {
		return chain.Header{}, err
	}
	roster := n.genesis.Directory().Roster
	for _, transition := range transitions {
		next, err := roster.Follow(n.scheme, n.genesis.ID(), transition)
		if err != nil {
			return chain.Header{}, err
		}
		// The block that holds a change is signed by the roster before it.
		if transition.Proof.Header == proof.Header {
			return proof.Header, nil
		}
		roster = next
	}
	return proof.Header, proof.Verify(n.scheme, n.genesis.ID(), roster)
}

func convertOutcome(outcome ledger.Outcome) (status Status, reason string) {
	if outcome == ledger.OutcomeConfirmed {
		return StatusConfirmed, ""
	}
	return StatusRejected, outcome.String()
}
