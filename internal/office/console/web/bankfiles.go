package web

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/approver"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// This file holds the calls by which an approver's computer gets the bank's file of each settlement that has debited a shop.

// settlementTitlePrefix precedes a settlement's name in the title of its request.
const settlementTitlePrefix = "Settlement "

var errLostSignature = errors.New("a restore has lost the second signature of this settlement, so an approver must sign it again")

// hasBankFile includes a settlement that may have executed before a restore, for which the inbox asks the ledger.
func hasBankFile(settlement records.Settlement) bool {
	isApproved := settlement.RequestState == records.RequestApproved
	return settlement.Redeemed.RowCount > 0 && (isApproved || settlement.RequestState == records.RequestExecuted) || isApproved && settlement.RestoredAt != 0
}

// listExportableSettlements returns approver.Inbox.Settlements.
func listExportableSettlements(tx *records.Tx) (entries []approver.Settlement, _ error) {
	settlements, err := tx.ListSettlements(maxListedRows)
	for _, settlement := range settlements {
		if !hasBankFile(settlement) {
			continue
		}
		request, requestError := tx.GetRequest(settlement.RequestID)
		entry := approver.Settlement{Entry: newEntry(request), RestoredAt: settlement.RestoredAt}
		for _, download := range settlement.Downloads {
			entry.Downloads = append(entry.Downloads, approver.Download(download))
		}
		entries, err = append(entries, entry), errors.Join(err, requestError)
	}
	return entries, err
}

// getExportableSettlement returns the settlement of the request in the path, if it has a bank file.
func (c *call) getExportableSettlement(tx *records.Tx) (records.Settlement, error) {
	request, requestError := tx.GetRequest(c.getID())
	settlement, err := tx.GetSettlement(request.SettlementID)
	if err = cmp.Or(requestError, err); err != nil || hasBankFile(settlement) {
		return settlement, err
	} else if settlement.Redeemed.RowCount > 0 {
		return settlement, errLostSignature
	}
	return settlement, errors.New("the console knows of no redeemed row of this settlement, so the bank has nothing to pay")
}

// exportSettlement returns the packed proposal from which an approver's computer builds the bank file.
func (c *call) exportSettlement() (any, error) {
	var encoded []byte
	err := c.update(func(tx *records.Tx) error {
		settlement, err := c.getExportableSettlement(tx)
		if err != nil {
			return err
		}
		encoded, err = tx.GetDocument(settlement.RequestID, records.DocumentProposal)
		return errors.Join(err, c.logEvent(tx, "opened", "settlement "+settlement.Name))
	})
	return encoded, err
}

func (c *call) decodeApproverCall(value any) error {
	return json.NewDecoder(http.MaxBytesReader(c.writer, c.request.Body, approver.MaxMessageSize)).Decode(value)
}

// recordDownload refuses a download if another approver has made one that the caller has not seen.
func (c *call) recordDownload() (any, error) {
	var notice approver.DownloadNotice
	if err := c.decodeApproverCall(&notice); err != nil {
		return nil, err
	}
	return nil, c.update(func(tx *records.Tx) error {
		settlement, err := c.getExportableSettlement(tx)
		if err != nil {
			return err
		}
		for index, download := range settlement.Downloads {
			if notice.ShownCount != nil && index >= *notice.ShownCount && download.UserName != c.user.Name {
				return fmt.Errorf("%s has downloaded this file meanwhile, and the bank must get it only once; to download it too, open the inbox again", download.UserName)
			}
		}
		return errors.Join(tx.AddDownload(settlement.ID, c.user.Name), c.logEvent(tx, "downloaded the bank's file of", settlementTitlePrefix+settlement.Name))
	})
}

// listCopyIDs returns approver.Inbox.CopyIDs.
func listCopyIDs(tx *records.Tx) (ids []string, _ error) {
	settlements, err := tx.ListSignedSettlements()
	for _, settlement := range settlements {
		for count := 1; count <= settlement.ApprovalCount; count++ {
			ids = append(ids, approver.FormatCopyID(settlement.Salt, count))
		}
	}
	return ids, err
}

// recoverSettlement stores an approver.SettlementCopy of the caller, unless the records have as many of its approvals.
func (c *call) recoverSettlement() (any, error) {
	var signed approver.SettlementCopy
	if err := c.decodeApproverCall(&signed); err != nil {
		return nil, err
	}
	proposal, err := office.UnpackProposal(c.runner.Genesis, signed.Proposal)
	switch {
	case err != nil:
	case proposal.Approvals[len(proposal.Approvals)-1].Key.String() != c.user.ApproverKey:
		err = errors.New("the proposal's last approval is not the caller's")
	case proposal.IsApproved():
		err = proposal.VerifyPayeeApprovals(c.runner.Genesis)
	default:
		signed.FirstApprover, signed.Author = c.user.Name, signed.Author+", according to "+c.user.Name
		err = proposal.CheckPayees()
	}
	if err != nil {
		return nil, err
	}
	return nil, c.update(func(tx *records.Tx) error {
		request, err := tx.FindSignedRequest(proposal)
		isNew := errors.Is(err, records.ErrNotFound)
		if isNew {
			request, err = addRecoveredRequest(tx, signed.Entry, proposal)
		}
		switch err = cmp.Or(err, tx.SetSettlementSalt(request.SettlementID, proposal.Salt)); {
		case err != nil || request.SecondApprover != "" || !isNew && !proposal.IsApproved():
			return err
		case proposal.IsApproved():
			err = c.markApproved(tx, &request)
		default:
			_, err = tx.AddJob(request.Subject, records.JobReadRequest, request.ID)
		}
		err = errors.Join(err, tx.UpdateRequest(request), tx.WriteDocument(request.ID, records.DocumentProposal, proposal))
		return errors.Join(err, tx.IndexTransactions(), tx.MarkRestored(request.SettlementID), c.logEvent(tx, "recovered", request.Title))
	})
}

// addRecoveredRequest adds the settlement of proposal, with a request that has the first approval.
func addRecoveredRequest(tx *records.Tx, entry approver.Entry, proposal *office.Proposal) (request records.Request, err error) {
	claims := make([]records.Claim, len(proposal.Outputs))
	for index := range claims {
		claims[index] = records.Claim{Output: proposal.Outputs[index], Payee: proposal.Payees[index]}
	}
	request = records.Request{Time: entry.Time, Title: entry.Title, Author: entry.Author, State: records.RequestWaiting}
	if request.SettlementID, err = tx.AddSettlement(strings.TrimPrefix(entry.Title, settlementTitlePrefix), claims); err != nil {
		return request, err
	}
	request.Subject, request.FirstApprover = records.FormatSettlementSubject(request.SettlementID), cmp.Or(entry.FirstApprover, proposal.Approvals[0].Key.String())
	request.ID, err = tx.AddRequest(request, map[records.DocumentKind]any{records.DocumentAction: buildRedemption(claims)})
	return request, err
}

// checkNotRedeemed refuses to stop a request of a settlement that has debited a shop.
func checkNotRedeemed(tx *records.Tx, request records.Request) error {
	if request.SettlementID == 0 {
		return nil
	}
	settlement, err := tx.GetSettlement(request.SettlementID)
	if err == nil && settlement.Redeemed.RowCount > 0 {
		err = errors.New("the ledger has redeemed rows of this settlement, and the bank must pay those")
	}
	return err
}
