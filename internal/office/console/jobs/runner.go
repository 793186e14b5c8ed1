// Package jobs does the console's work on the ledger. A page only stores a job; the Runner executes it, and after a
// crash executes it again from its start. That repeats nothing, because the ledger executes each step at most once.
package jobs

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const (
	maxConcurrentJobs = 64
	// attemptTimeout is the longest wait without progress before a job shows an error and starts again.
	attemptTimeout = time.Minute
	// maxUploadAttempts bounds the attempts of an upload that end the process, as a lack of memory does.
	maxUploadAttempts = 3
)

// Config holds the network and the keys with which the console acts.
type Config struct {
	Genesis      *chain.Genesis
	APIAddresses []string
	// Dial is nil except in tests.
	Dial                   api.DialFunc
	PayerKey, RegistrarKey ed25519.PrivateKey
	Period                 office.Period
}

// CheckKeys refuses a configuration with the key of one of the approvers in roles.
func (c Config) CheckKeys(roles ledger.RoleTable) error {
	for _, key := range []chain.Key{office.GetPublicKey(c.PayerKey), office.GetPublicKey(c.RegistrarKey)} {
		if roles.FindRoles(key)&ledger.RoleApprover != 0 {
			return fmt.Errorf("key %s is an approver's, and belongs on that approver's own computer; give the console another key", key)
		}
	}
	return nil
}

// Progress is the state of a running job. Stage is empty before its first report.
type Progress struct {
	Stage                 string
	DoneCount, TotalCount int
}

// Runner executes the pending jobs of a store.
type Runner struct {
	Config
	// ProcessUpload executes a records.JobProcessUpload. It must be set before Run.
	ProcessUpload func(ctx context.Context, id int64, reportProgress func(stage string, doneCount, totalCount int)) error

	store   *records.Store
	wakeups chan struct{}
	// copyTurn admits one copyPayout at a time, which bounds the memory of many checks.
	copyTurn chan struct{}

	// accountCount is the highest number of accounts that the ledger has proven. It never closes one.
	accountCount atomic.Uint32

	mutex   sync.Mutex
	running map[int64]Progress // by job ID
}

// NewRunner returns a runner for store. Commands may have run meanwhile, so it queues
// a JobCheckOffice, and a refresh of each payout that has payable rows.
func NewRunner(ctx context.Context, config Config, store *records.Store) (*Runner, error) {
	runner := &Runner{
		Config: config, store: store, wakeups: make(chan struct{}, 1), copyTurn: make(chan struct{}, 1), running: make(map[int64]Progress),
	}
	return runner, store.Update(ctx, func(tx *records.Tx) error {
		payouts, err := tx.ListPayouts()
		for _, record := range payouts {
			if err == nil && record.Subtotals.Sum(payout.StatusPayable).RowCount > 0 {
				err = tx.AddRefreshJob(record.ID)
			}
		}
		_, officeError := tx.AddJob(records.OfficeSubject, records.JobCheckOffice, 0)
		return errors.Join(err, officeError, tx.BindNetwork(config.Genesis.ID()))
	})
}

// Wake makes Run look for new jobs.
func (r *Runner) Wake() {
	select {
	case r.wakeups <- struct{}{}:
	default:
	}
}

// GetProgress returns the progress of the job with id. A call inside a transaction can deadlock with startJobs.
func (r *Runner) GetProgress(id int64) Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.running[id]
}

// Run executes jobs until ctx is done. Those that it interrupts stay pending.
func (r *Runner) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for {
		var retryTimer <-chan time.Time
		if err := r.startJobs(ctx, &group); err != nil && ctx.Err() == nil {
			slog.Error("cannot list the pending jobs", "error", err)
			retryTimer = time.After(r.Genesis.Parameters.BlockInterval)
		}
		select {
		case <-ctx.Done():
			return
		case <-r.wakeups:
		case <-retryTimer:
		}
	}
}

func (r *Runner) startJobs(ctx context.Context, group *sync.WaitGroup) error {
	// The lock covers the query, so that a job which has just ended is not started again.
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.store.View(ctx, func(tx *records.Tx) error {
		runnable, err := tx.ListRunnableJobs()
		for _, job := range runnable {
			if _, isRunning := r.running[job.ID]; !isRunning && (len(r.running) < maxConcurrentJobs || job.Kind == records.JobFreeze) {
				r.running[job.ID] = Progress{}
				group.Go(func() { r.attemptJob(ctx, job) })
			}
		}
		return err
	})
}

// isTransient reports whether a later attempt may succeed without any action of the job's user.
func isTransient(err error) bool {
	return records.IsStorageError(err) || errors.Is(err, api.ErrUnavailable) || errors.Is(err, api.ErrNotCurrent) ||
		errors.Is(err, api.ErrOldFormat) || errors.Is(err, api.ErrIncomplete) || errors.Is(err, office.ErrUnconfirmed)
}

// waitForRetry reports whether a block interval has passed before the end of ctx.
func (r *Runner) waitForRetry(ctx context.Context) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(r.Genesis.Parameters.BlockInterval):
		return true
	}
}

// storeResult repeats change until the storage accepts it, so that a full disk does not repeat the work that it records.
func (r *Runner) storeResult(ctx context.Context, change func(*records.Tx) error) error {
	for {
		err := r.store.Update(ctx, change)
		if !records.IsStorageError(err) || ctx.Err() != nil {
			return err
		}
		if slog.Error("cannot store the result of a job", "error", err); !r.waitForRetry(ctx) {
			return err
		}
	}
}

// attemptJob executes job once and records the result. A job that stays pending is held back for a block interval.
func (r *Runner) attemptJob(ctx context.Context, job records.Job) {
	state, message := records.JobDone, ""
	// A refresh whose rows do not fit would fill the disk again in every block, and hold up its payout. The next check repeats it.
	if err := r.executeJob(ctx, job); isTransient(err) && (job.Kind != records.JobRefreshPayout || !records.IsStorageError(err)) {
		state, message = records.JobPending, describeError(err)
	} else if err != nil {
		state, message = records.JobFailed, describeError(err)
	}
	if ctx.Err() != nil { // The console is stopping, and a stop does not count as a crash.
		_ = r.store.Update(context.WithoutCancel(ctx), func(tx *records.Tx) error { return tx.SetJobState(job.ID, records.JobPending, job.Message) })
	} else if err := r.storeResult(ctx, func(tx *records.Tx) error { return tx.SetJobState(job.ID, state, message) }); err != nil || state == records.JobPending {
		r.waitForRetry(ctx)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.running, job.ID)
	r.Wake()
}

// attempt is one execution of a job, with its own connection to the validators.
type attempt struct {
	*Runner
	records.Job
	session *office.Office
}

// countUploadAttempt refuses an upload during which the process has ended too often. The other jobs are never given
// up, since their size is bounded by what the ledger or an upload has accepted.
func (r *Runner) countUploadAttempt(ctx context.Context, id int64) error {
	return r.store.Update(ctx, func(tx *records.Tx) error {
		crashCount, err := tx.CountAttempt(id)
		if crashCount >= maxUploadAttempts {
			return fmt.Errorf("the console has ended %d times while it processed this file; if it lacked memory, split the file", crashCount)
		}
		return err
	})
}

func (r *Runner) executeJob(ctx context.Context, job records.Job) (err error) {
	defer func() {
		if value := recover(); value != nil {
			slog.Error("a job has panicked", "job", job.ID, "kind", job.Kind, "panic", value, "stack", string(debug.Stack()))
			err = fmt.Errorf("internal error: %v", value)
		}
	}()
	reportProgress := func(stage string, doneCount, totalCount int) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.running[job.ID] = Progress{stage, doneCount, totalCount}
	}
	key, execute := r.PayerKey, (*attempt).checkOffice
	switch job.Kind {
	case records.JobProcessUpload:
		if err := r.countUploadAttempt(ctx, job.ID); err != nil {
			return err
		}
		return r.ProcessUpload(ctx, job.TargetID, reportProgress)
	case records.JobCheckOffice:
	case records.JobCheckRequest:
		execute = (*attempt).checkRequest
	case records.JobSubmitRequest, records.JobReadRequest:
		execute = (*attempt).completeRequest
	case records.JobRunPayout:
		execute = (*attempt).runPayout
	case records.JobCheckPayout, records.JobRefreshPayout:
		execute = (*attempt).checkPayout
	case records.JobGrantImport, records.JobGrantHousehold:
		key, execute = r.RegistrarKey, (*attempt).grantRequests
	case records.JobCheckHousehold, records.JobFreeze, records.JobUnfreeze:
		key, execute = r.RegistrarKey, (*attempt).updateHousehold
	default:
		return fmt.Errorf("the job's kind %q is unknown", job.Kind)
	}
	session, err := r.connectOffice(ctx, key)
	if err != nil {
		return err
	}
	defer session.Client.Close()
	session.OnProgress = reportProgress
	return execute(&attempt{r, job, session}, ctx)
}

func (r *Runner) connectOffice(ctx context.Context, key ed25519.PrivateKey) (*office.Office, error) {
	client, err := api.Connect(ctx, r.Genesis, key, r.APIAddresses, r.Dial)
	if err != nil {
		return nil, err
	}
	proof, err := client.GetRoles(ctx)
	if err == nil {
		err = r.CheckKeys(proof.Roles)
	}
	if err != nil {
		client.Close()
		return nil, err
	}
	return &office.Office{Client: client, Key: key, Timeout: attemptTimeout}, nil
}

// checkOffice stores the balance of the payer key's account, which it opens if there is none. It then compares the
// records with the ledger.
func (a *attempt) checkOffice(ctx context.Context) error {
	statement, err := a.session.Client.GetStatement(ctx, a.PayerKey, nil)
	if errors.Is(err, api.ErrNoAccount) {
		if err = a.enrolPayer(ctx); err == nil {
			statement, err = a.session.Client.GetStatement(ctx, a.PayerKey, nil)
		}
	}
	if err != nil {
		return err
	}
	now, err := a.session.GetTime(ctx)
	if err != nil {
		return err
	}
	err = a.store.Update(ctx, func(tx *records.Tx) error {
		return tx.SetOffice(records.Office{Account: &statement.Number, Balance: statement.Balance, CheckedAt: now.Unix()})
	})
	if a.raiseAccountCount(statement.AccountCount); err == nil {
		err = a.unlinkUnopenedAccounts(ctx)
	}
	if err == nil {
		err = a.markContestedAccounts(ctx)
	}
	if err == nil {
		err = a.reconcileRequests(ctx)
	}
	if err != nil {
		return err
	}
	return a.reconcilePayouts(ctx)
}

func (a *attempt) enrolPayer(ctx context.Context) error {
	registrar, err := a.connectOffice(ctx, a.RegistrarKey)
	if err != nil {
		return err
	}
	defer registrar.Client.Close()
	key := office.GetPublicKey(a.PayerKey)
	enrolments, err := registrar.EnrolKeys(ctx, []chain.Key{key})
	return errors.Join(err, enrolments[key].Refusal)
}
