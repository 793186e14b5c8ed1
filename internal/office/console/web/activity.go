package web

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

// activity is the work on a subject: its latest job and its requests.
type activity struct {
	Job      records.Job
	Requests []records.Request
	// Open is the request that may still take effect, if there is one.
	Open *records.Request
	// Approvers names who can sign.
	Approvers []string
	// CanAct reports whether the user may change the subject.
	CanAct bool
}

// getSubjectRole returns the role that may change subject.
func getSubjectRole(subject records.Subject) records.Roles {
	if strings.HasPrefix(string(subject), "/households/") || strings.HasPrefix(string(subject), "/imports/") {
		return records.RoleRegistrar
	}
	return records.RoleFinance
}

func (c *call) canAct(subject records.Subject) bool { return c.user.Roles&getSubjectRole(subject) != 0 }

// getShownJob is GetLatestJob, but the check of a household stays pending until the payouts have been read.
func getShownJob(tx *records.Tx, subject records.Subject) (records.Job, error) {
	job, err := tx.GetLatestJob(subject)
	if err != nil || job.Kind != records.JobCheckHousehold || job.State != records.JobDone {
		return job, err
	}
	isReading, err := tx.HasPendingJob("", records.JobCheckOffice, records.JobRefreshPayout)
	if isReading {
		job.State = records.JobPending
	}
	return job, err
}

func (c *call) getActivity(tx *records.Tx, subject records.Subject) (activity, error) {
	job, jobError := getShownJob(tx, subject)
	requests, requestsError := tx.ListRequests(subject)
	users, usersError := tx.ListUsers()
	result := activity{Job: job, Requests: requests, CanAct: c.canAct(subject)}
	if len(requests) > 0 && requests[0].State.IsOpen() {
		result.Open = &requests[0]
	}
	for _, user := range users {
		if user.ApproverKey != "" && (result.Open == nil || user.Name != result.Open.FirstApprover) {
			result.Approvers = append(result.Approvers, user.Name)
		}
	}
	return result, errors.Join(jobError, requestsError, usersError)
}

// startJob runs change, which returns the ID of a job that it has added, and shows that job's progress.
func (c *call) startJob(change func(*records.Tx) (int64, error)) error {
	var id int64
	err := c.update(func(tx *records.Tx) (err error) {
		id, err = change(tx)
		return err
	})
	if err != nil {
		return err
	}
	return c.redirect(fmt.Sprint("/jobs/", id))
}

// addRequest stores request as the user's. It waits for approval unless it has another State.
func (c *call) addRequest(tx *records.Tx, request records.Request, documents map[records.DocumentKind]any) error {
	if request.Author = c.user.Name; request.State == "" {
		request.State = records.RequestWaiting
	}
	_, err := tx.AddRequest(request, documents)
	return errors.Join(err, c.logEvent(tx, "requested", request.Title))
}

// showJob shows the progress of the jobs of one subject, and then that subject's page.
func (c *call) showJob() error {
	var job records.Job
	err := c.view(func(tx *records.Tx) (err error) {
		if job, err = tx.GetJob(c.getID()); err == nil {
			subject := job.Subject
			job, err = getShownJob(tx, subject)
			job.Subject = subject // The job is zero if the subject has only finished refreshes.
		}
		return err
	})
	switch {
	case err != nil:
		return err
	case !c.canAct(job.Subject) && (getSubjectRole(job.Subject) != records.RoleFinance || c.user.Roles&records.RoleAuditor == 0):
		return errForbidden
	case job.State != records.JobPending:
		return c.redirect(string(job.Subject))
	}
	return c.render("job", page.Data{"Title": describeJob(job.Kind), "Job": job, "Progress": c.runner.GetProgress(job.ID), "RefreshSeconds": 1})
}

func (c *call) retryJob() error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		job, err := tx.GetJob(c.getID())
		if err != nil {
			return 0, err
		} else if !c.canAct(job.Subject) {
			return 0, errForbidden
		}
		if latest, err := tx.GetLatestJob(job.Subject); err != nil || latest.ID != job.ID || job.State != records.JobFailed {
			return job.ID, err
		}
		return job.ID, errors.Join(tx.RetryJob(job.ID), c.logEvent(tx, "retried "+string(job.Kind), string(job.Subject)))
	})
}

// resubmitRequest submits an approved request again, also after other jobs have followed the one that failed.
func (c *call) resubmitRequest() error {
	return c.startJob(func(tx *records.Tx) (int64, error) {
		request, err := c.getOwnRequest(tx)
		if err := cmp.Or(err, request.RequireState(records.RequestApproved)); err != nil {
			return 0, err
		}
		id, err := tx.AddJob(request.Subject, records.JobSubmitRequest, request.ID)
		return id, errors.Join(err, c.logEvent(tx, "submitted again", request.Title))
	})
}

// getOwnRequest returns the request in the path, if the user may change its subject.
func (c *call) getOwnRequest(tx *records.Tx) (records.Request, error) {
	request, err := tx.GetRequest(c.getID())
	if err == nil && !c.canAct(request.Subject) {
		err = errForbidden
	}
	return request, err
}

func (c *call) withdrawRequest() error {
	var request records.Request
	err := c.update(func(tx *records.Tx) (err error) {
		if request, err = c.getOwnRequest(tx); err != nil {
			return err
		}
		job, err := tx.GetLatestJob(request.Subject)
		withdrawable := []records.RequestState{records.RequestDraft, records.RequestWaiting}
		// The rows of an approved settlement may have executed, and the bank must pay those.
		if job.State != records.JobPending && request.SettlementID == 0 {
			withdrawable = append(withdrawable, records.RequestChecking, records.RequestApproved)
		}
		if err := errors.Join(err, request.RequireState(withdrawable...), checkNotRedeemed(tx, request)); err != nil {
			return err
		}
		if request.State == records.RequestApproved { // If it has executed, the check corrects its state.
			_, err = tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
		}
		request.State, request.Message = records.RequestWithdrawn, ""
		return errors.Join(err, tx.UpdateRequest(request), tx.DismissFailedJobs(request), c.logEvent(tx, "withdrew", request.Title))
	})
	if err != nil {
		return err
	}
	return c.redirect(string(request.Subject))
}
