package records

import (
	"errors"
	"fmt"
)

// Subject is the path of the page on which a job or a request is shown. The jobs of one subject run in order, except
// that a freeze waits for none: an earlier unfreeze cannot lift it.
type Subject string

// OfficeSubject is that of the account that funds payouts.
const OfficeSubject Subject = "/funds"

// FormatPayoutSubject returns the subject of the payout with id.
func FormatPayoutSubject(id int64) Subject { return Subject(fmt.Sprint("/payouts/", id)) }

// FormatHouseholdSubject returns the subject of the household with id.
func FormatHouseholdSubject(id int64) Subject { return Subject(fmt.Sprint("/households/", id)) }

// FormatImportSubject returns the subject of the import with id.
func FormatImportSubject(id int64) Subject { return Subject(fmt.Sprint("/imports/", id)) }

// FormatSettlementSubject returns the subject of the settlement with id.
func FormatSettlementSubject(id int64) Subject { return Subject(fmt.Sprint("/settlements/", id)) }

// JobKind says what a job does on the ledger.
type JobKind string

// The kinds, and what Job.TargetID identifies.
const (
	JobCheckOffice    JobKind = "check-office"
	JobCheckRequest   JobKind = "check-request"   // a request
	JobSubmitRequest  JobKind = "submit-request"  // a request
	JobReadRequest    JobKind = "read-request"    // a request of which the office log shows a transaction; no user waits for it
	JobRunPayout      JobKind = "run-payout"      // a payout
	JobCheckPayout    JobKind = "check-payout"    // a payout
	JobRefreshPayout  JobKind = "refresh-payout"  // a payout; it is a check that no user waits for
	JobProcessUpload  JobKind = "process-upload"  // an upload; it does not use the ledger
	JobGrantImport    JobKind = "grant-import"    // an import
	JobGrantHousehold JobKind = "grant-household" // a household, like the following
	JobCheckHousehold JobKind = "check-household"
	JobFreeze         JobKind = "freeze"
	JobUnfreeze       JobKind = "unfreeze"
)

// JobState is the progress of a job.
type JobState string

// The states. A pending job is resumed after a restart.
const (
	JobPending JobState = "pending"
	JobDone    JobState = "done"
	JobFailed  JobState = "failed"
)

// Job is work on the ledger that a user has asked for.
type Job struct {
	ID       int64
	Subject  Subject
	Kind     JobKind
	TargetID int64
	State    JobState
	// Message is the error of the latest attempt.
	Message string
	// Salt and KnownHeight are signed in a freeze or an unfreeze, so that each attempt sends the same transaction.
	Salt        []byte
	KnownHeight uint64
}

const selectJob = `SELECT id, subject, kind, target_id, state, message, salt, known_height FROM jobs `

func (j *Job) listFields() []any {
	return []any{&j.ID, &j.Subject, &j.Kind, &j.TargetID, &j.State, &j.Message, &j.Salt, &j.KnownHeight}
}

// AddJob returns the ID of a new pending job.
func (t *Tx) AddJob(subject Subject, kind JobKind, targetID int64) (int64, error) {
	return queryValue[int64](t, `INSERT INTO jobs (subject, kind, target_id, salt) VALUES (?, ?, ?, randomblob(8)) RETURNING id`, subject, kind, targetID)
}

// AddRefreshJob queues a JobRefreshPayout for the payout with payoutID.
func (t *Tx) AddRefreshJob(payoutID int64) error {
	_, err := t.AddJob(FormatPayoutSubject(payoutID), JobRefreshPayout, payoutID)
	return err
}

// GetJob returns the job with id.
func (t *Tx) GetJob(id int64) (Job, error) {
	return queryRow(t, (*Job).listFields, selectJob+`WHERE id = ?`, id)
}

// GetLatestJob returns the first pending job of subject, or else its last job, or else a zero Job. A finished
// JobRefreshPayout or JobReadRequest counts only if it has failed and is the very last, and hides no user's failed job.
func (t *Tx) GetLatestJob(subject Subject) (Job, error) {
	job, err := queryRow(t, (*Job).listFields, selectJob+`WHERE subject = ? AND (state = 'pending' OR kind NOT IN (?, ?))
		ORDER BY state != 'pending', iif(state = 'pending', id, -id) LIMIT 1`, subject, JobRefreshPayout, JobReadRequest)
	if job.State == JobDone || errors.Is(err, ErrNotFound) {
		if last, err := queryRow(t, (*Job).listFields, selectJob+`WHERE subject = ? ORDER BY id DESC LIMIT 1`, subject); last.State == JobFailed {
			return last, err
		}
	}
	if errors.Is(err, ErrNotFound) {
		return Job{}, nil
	}
	return job, err
}

// ListRunnableJobs returns the pending jobs that wait for no other job of their subject.
func (t *Tx) ListRunnableJobs() ([]Job, error) {
	return queryRows(t, (*Job).listFields, selectJob+`WHERE id IN (
		SELECT min(id) FROM jobs WHERE state = 'pending' GROUP BY subject UNION SELECT id FROM jobs WHERE state = 'pending' AND kind = ?
	) ORDER BY id`, JobFreeze)
}

// SetJobState records the result of an attempt.
func (t *Tx) SetJobState(id int64, state JobState, message string) error {
	return t.execute(`UPDATE jobs SET state = ?, message = ?, attempt_count = 0 WHERE id = ?`, state, message, id)
}

// RetryJob makes the failed job with id pending, as a new instruction of its user. An unfreeze keeps its KnownHeight.
func (t *Tx) RetryJob(id int64) error {
	return t.execute(`UPDATE jobs SET state = 'pending', message = '', salt = randomblob(8), known_height = iif(kind = ?, known_height, 0)
		WHERE id = ?`, JobUnfreeze, id)
}

// SetKnownHeight stores the KnownHeight of the job with id.
func (t *Tx) SetKnownHeight(id int64, height uint64) error {
	return t.execute(`UPDATE jobs SET known_height = ? WHERE id = ?`, height, id)
}

// CountAttempt precedes an attempt of the job with id. It returns the number of earlier ones that have left no result.
func (t *Tx) CountAttempt(id int64) (int, error) {
	return queryValue[int](t, `UPDATE jobs SET attempt_count = attempt_count + 1 WHERE id = ? RETURNING attempt_count - 1`, id)
}

// HasPendingJob reports whether a job of one of the two kinds is pending for subject, or for any if that is empty.
func (t *Tx) HasPendingJob(subject Subject, kind, otherKind JobKind) (bool, error) {
	return queryValue[bool](t, `SELECT EXISTS (SELECT 1 FROM jobs WHERE state = 'pending' AND ? IN ('', subject) AND kind IN (?, ?))`, subject, kind, otherKind)
}

// DismissFailedJobs removes the failures of the jobs of request from its page.
func (t *Tx) DismissFailedJobs(request Request) error {
	return t.execute(`UPDATE jobs SET state = 'done', message = '' WHERE subject = ? AND state = 'failed' AND kind IN (?, ?) AND target_id = ?`,
		request.Subject, JobCheckRequest, JobSubmitRequest, request.ID)
}
