package web

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"

	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

// review is the records.DocumentReview of a payout file.
type review struct {
	Source, Digest         string
	RowCount               int
	Total                  uint64
	Notices, Uninterpreted []string
	// Comparison is with the payout BaselineID, whose rows had BaselineTotal. Its Changes are only the largest.
	Comparison    *office.Comparison
	BaselineID    int64
	BaselineTotal uint64
	// Doubts describes the first of DoubtCount rows that disagree with the register of households.
	Doubts     []string
	DoubtCount int
}

func (c *call) showUpload() error { return c.renderUpload(page.Data{}) }

// renderUpload shows the form for a new payout, or for a correction of the payout in the path.
func (c *call) renderUpload(data page.Data) error {
	data["Title"], data["Path"] = "New payout", c.request.URL.Path
	return c.view(func(tx *records.Tx) error {
		if c.getID() != 0 {
			record, err := tx.GetPayout(c.getID())
			if err != nil {
				return err
			}
			data["Title"], data["IsCorrection"] = "Correct "+record.Name, true
		}
		return c.render("upload", data)
	})
}

func (c *call) uploadPayout() error {
	list, _, err := c.readStatedList()
	if err == nil {
		err = c.storeUpload(func(tx *records.Tx) (string, error) {
			record, err := selectPayout(tx, c.getID(), c.getField("name"))
			if err != nil {
				return "", err
			}
			if record.CheckedAt == 0 { // The API must not list rows that the approvers will not see.
				if err := tx.DeleteStagedRows(record.ID); err != nil {
					return "", err
				}
			}
			request, err := c.addDraft(tx, record, list.Source.String(), list)
			return string(request.Subject), err
		})
	}
	if err != nil {
		return c.renderUpload(page.Data{"Error": err, "Ambiguities": list.Ambiguities})
	}
	return nil
}

// addDraft stores list, which source describes, as the first approval of record or as its correction.
func (c *call) addDraft(tx *records.Tx, record records.Payout, source string, list *payout.List) (records.Request, error) {
	request := records.Request{Subject: records.FormatPayoutSubject(record.ID), Title: "Payout " + record.Name, State: records.RequestDraft, PayoutID: record.ID}
	if record.CheckedAt != 0 {
		request.Title = "Correction of " + record.Name
	}
	summary, reviewError := buildReview(tx, record, source, list)
	account, accountError := getOfficeAccount(tx)
	if err := errors.Join(reviewError, accountError); err != nil {
		return request, err
	}
	err := c.addRequest(tx, request, map[records.DocumentKind]any{
		records.DocumentAction: office.NewPayoutAction(record.Name, []uint32{account}, list), records.DocumentRows: records.FileRows(list.Rows), records.DocumentReview: summary,
	})
	if err != nil {
		return request, err
	}
	return getLatestRequest(tx, record.ID)
}

// selectPayout returns the payout with correctedID, or if that is 0 an unapproved one with name.
func selectPayout(tx *records.Tx, correctedID int64, name string) (records.Payout, error) {
	if correctedID != 0 {
		return getOpenPayout(tx, correctedID)
	}
	record, err := tx.FindOrAddPayout(name)
	if err == nil && record.CheckedAt != 0 {
		err = fmt.Errorf("the payout %q is approved already, and pays each account once; choose a new name, or correct that payout", record.Name)
	}
	return record, err
}

// buildReview compares list with the register, and with the rows of record or else of the latest approved payout.
func buildReview(tx *records.Tx, record records.Payout, source string, list *payout.List) (review, error) {
	outputs := ledger.SortOutputs(list.ListOutputs())
	summary := review{
		Source: source, Digest: payout.ComputeDigest(outputs), RowCount: len(outputs), Total: list.Total,
		Notices: list.Notices, Uninterpreted: list.Uninterpreted,
	}
	references, referencesError := tx.ListReferences()
	payouts, payoutsError := tx.ListPayouts()
	if err := errors.Join(referencesError, payoutsError); err != nil {
		return summary, err
	}
	getEnrolled := sync.OnceValue(func() map[string]bool { // Only a row with another reference than its household's needs it.
		isEnrolled := make(map[string]bool, len(references))
		for _, reference := range references {
			isEnrolled[payout.NormalizeReference(reference)] = true
		}
		return isEnrolled
	})
	unknownCount := 0
	for _, row := range list.Rows {
		doubt := "belongs to no enrolled household"
		if reference, hasHousehold := references[row.Recipient]; hasHousehold {
			if row.Reference == reference {
				continue
			} else if named := payout.NormalizeReference(row.Reference); named == "" || named == payout.NormalizeReference(reference) {
				continue
			} else if !getEnrolled()[named] {
				unknownCount++
				continue
			}
			doubt = fmt.Sprintf("belongs to household %s, but the row names household %s", reference, row.Reference)
		}
		if summary.DoubtCount++; summary.DoubtCount <= maxListedRows {
			summary.Doubts = append(summary.Doubts, fmt.Sprintf("Row %d: account %s %s.", row.Number, ledger.FormatAccount(row.Recipient), doubt))
		}
	}
	if unknownCount > 0 {
		summary.Notices = append(slices.Clip(summary.Notices), fmt.Sprintf(
			"the references of %d rows are those of no household, so the register cannot confirm whose accounts those rows pay", unknownCount))
	}
	index := slices.IndexFunc(payouts, func(other records.Payout) bool {
		return other.CheckedAt != 0 && (other.ID == record.ID || record.CheckedAt == 0)
	})
	if index < 0 {
		return summary, nil
	}
	baseline := payouts[index]
	before, err := tx.ListOutputs(baseline.ID)
	summary.Comparison, summary.BaselineID, summary.BaselineTotal = office.CompareRows(baseline.Name, before, outputs), baseline.ID, baseline.Subtotals.Sum().Total
	summary.Comparison.Changes = summary.Comparison.Changes[:min(len(summary.Comparison.Changes), maxListedRows)]
	return summary, err
}

// getLatestRequest returns a zero Request if the payout with payoutID has none.
func getLatestRequest(tx *records.Tx, payoutID int64) (records.Request, error) {
	requests, err := tx.ListRequests(records.FormatPayoutSubject(payoutID))
	if len(requests) == 0 {
		return records.Request{}, err
	}
	return requests[0], err
}

// downloadChanges sends every difference of which the review of a payout's open request lists the largest.
func (c *call) downloadChanges() error {
	var action office.Action
	var summary review
	err := c.view(func(tx *records.Tx) error {
		request, err := getLatestRequest(tx, c.getID())
		if err := errors.Join(err, tx.ReadDocument(request.ID, records.DocumentAction, &action), tx.ReadDocument(request.ID, records.DocumentReview, &summary)); err != nil {
			return err
		} else if !request.State.IsOpen() || summary.Comparison == nil {
			return records.ErrNotFound
		}
		before, err := tx.ListOutputs(summary.BaselineID)
		action.Replaces = &office.ReplacedApproval{Outputs: before}
		return err
	})
	if err == nil {
		err = c.update(func(tx *records.Tx) error {
			return c.logEvent(tx, "downloaded the changes of", "payout "+action.PayoutName)
		})
	}
	if err != nil {
		return err
	}
	return c.sendTable(action.PayoutName+" changes", func(output io.Writer) error { return action.WriteRowChanges(output, c.currency) })
}

func (c *call) submitDraft() error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		request, err := getLatestRequest(tx, c.getID())
		if err != nil {
			return 0, err
		} else if fmt.Sprint(request.ID) != c.getField("request") {
			return 0, errors.New("the file has been replaced since you opened the page; review the new one")
		}
		return c.sendForApproval(tx, request, c.request.PostForm["repeats"])
	})
}

// checkStagedRows refuses the first approval of the payout with payoutID if the API has acknowledged other rows.
func checkStagedRows(tx *records.Tx, payoutID int64, action office.Action) error {
	record, err := tx.GetPayout(payoutID)
	if err != nil || record.CheckedAt != 0 {
		return err
	}
	rows, err := tx.ListRowsFrom(record, 0, payout.MaxRowCount)
	isEqual := func(row records.Row, output ledger.Output) bool { return row.Output == output }
	if len(rows) > 0 && !slices.EqualFunc(rows, ledger.SortOutputs(action.Outputs), isEqual) {
		return errors.New("the beneficiary system has other rows for this payout now; it must submit them, or you upload a file")
	}
	return err
}

// sendForApproval starts the check of a draft, which pays rows of the payouts named in repeats again. It returns the job's ID.
func (c *call) sendForApproval(tx *records.Tx, request records.Request, repeats []string) (int64, error) {
	var action office.Action
	if err := errors.Join(request.RequireState(records.RequestDraft), tx.ReadDocument(request.ID, records.DocumentAction, &action)); err != nil {
		return 0, err
	}
	if err := checkStagedRows(tx, request.PayoutID, action); err != nil {
		return 0, err
	}
	action.SetRepeats(repeats)
	request.State, request.Message = records.RequestChecking, ""
	id, err := tx.AddJob(request.Subject, records.JobCheckRequest, request.ID)
	return id, errors.Join(err, tx.UpdateRequest(request), tx.WriteDocument(request.ID, records.DocumentAction, action), c.logEvent(tx, "sent for approval", request.Title))
}
