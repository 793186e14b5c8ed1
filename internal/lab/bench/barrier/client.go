package barrier

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/lab/process"
)

const reportInterval = 500 * time.Millisecond

var errRefused = errors.New("refused")

// Client is one host's connection to the Server. It is safe for concurrent use.
type Client struct {
	address, token, hostName string
	// http ignores proxy settings, since the hosts reach each other directly.
	http http.Client

	mutex    sync.Mutex
	report   Report
	decision Decision
}

// NewClient returns a client for the Server at address, a host:port.
func NewClient(address, token, hostName string) *Client {
	return &Client{address: address, token: token, hostName: hostName, http: http.Client{Transport: &http.Transport{}}}
}

// FetchPlan stores the plan in directory. It waits for the Server to start.
func (c *Client) FetchPlan(ctx context.Context, directory string) error {
	archive, err := c.retryRequest(ctx, prepareTimeout, http.MethodGet, "plan", nil)
	if err != nil {
		return err
	}
	return unpackDirectory(directory, archive)
}

// UploadResult delivers the files in directory.
func (c *Client) UploadResult(ctx context.Context, directory string) error {
	archive, err := packDirectory(directory)
	if err == nil {
		_, err = c.retryRequest(ctx, prepareTimeout, http.MethodPut, "result", archive)
	}
	return err
}

// RunReports exchanges the report for the decision until ctx is done. If the Server is lost, it stops the run.
func (c *Client) RunReports(ctx context.Context) {
	for ctx.Err() == nil && c.SendReport(ctx) {
		process.SleepUntil(ctx, time.Now().Add(reportInterval))
	}
}

// SendReport makes one exchange and reports whether the Server answered.
func (c *Client) SendReport(ctx context.Context) bool {
	c.mutex.Lock()
	report, _ := json.Marshal(c.report) // A Report always encodes.
	c.mutex.Unlock()
	answer, err := c.retryRequest(ctx, silenceTimeout, http.MethodPut, "report", report)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.decision.Stop {
		return err == nil
	}
	if err == nil {
		err = json.Unmarshal(answer, &c.decision)
	}
	if err != nil {
		c.decision.Stop, c.decision.Failure = true, err.Error()
	}
	return err == nil
}

// UpdateReport changes the report that is sent next, and returns the latest decision.
func (c *Client) UpdateReport(update func(*Report)) Decision {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update(&c.report)
	return c.decision
}

// GetDecision returns the latest decision.
func (c *Client) GetDecision() Decision { return c.UpdateReport(func(*Report) {}) }

// WaitForGenesis reports the host as prepared, and returns the genesis time once every host is.
func (c *Client) WaitForGenesis(ctx context.Context) (time.Time, error) {
	for {
		decision := c.UpdateReport(func(report *Report) { report.Prepared = true })
		if decision.Stop {
			return time.Time{}, errors.New(decision.Failure)
		}
		if !decision.Genesis.IsZero() || !process.SleepUntil(ctx, time.Now().Add(reportInterval/10)) {
			return decision.Genesis, ctx.Err()
		}
	}
}

// retryRequest repeats a request until it succeeds, is refused or timeout has passed.
func (c *Client) retryRequest(ctx context.Context, timeout time.Duration, method, resource string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		answer, err := c.sendRequest(ctx, method, resource, body)
		if err == nil {
			return answer, nil
		}
		if errors.Is(err, errRefused) || !process.SleepUntil(ctx, time.Now().Add(reportInterval)) {
			return nil, fmt.Errorf("%s %s at coordinator %s: %w", method, resource, c.address, err)
		}
	}
}

func (c *Client) sendRequest(ctx context.Context, method, resource string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, fmt.Sprintf("http://%s/%s/%s", c.address, resource, c.hostName), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	answer, err := io.ReadAll(response.Body)
	switch {
	case err != nil || response.StatusCode == http.StatusOK:
		return answer, err
	case response.StatusCode == http.StatusServiceUnavailable:
		return nil, errors.New(string(bytes.TrimSpace(answer)))
	}
	return nil, fmt.Errorf("%w: %s", errRefused, bytes.TrimSpace(answer))
}
