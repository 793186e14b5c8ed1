package wallet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	errorKindHeader       = "Error-Kind"
	maxControlRequestSize = 4 << 20
	maxSocketPathSize     = 103 // sun_path on macOS; Linux allows 107
	startTimeout          = 3 * time.Second
	pollInterval          = 100 * time.Millisecond
)

// ListenControl opens the control socket. The wallet directory's mode is its access control, so no other user can
// connect to it or imitate it.
func (w *Wallet) ListenControl(ctx context.Context) (net.Listener, error) {
	path := filepath.Join(w.Directory, socketName)
	if len(path) > maxSocketPathSize {
		return nil, fmt.Errorf("socket path %s is longer than %d bytes; pass a shorter or relative --wallet", path, maxSocketPathSize)
	}
	if err := os.Chmod(w.Directory, 0o700); err != nil {
		return nil, err
	}
	// This process holds the store's lock, so an existing socket was left by a crash.
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return new(net.ListenConfig).Listen(ctx, "unix", path)
}

// NewControlHandler serves the control socket. updates must receive the updates of session's client.
func NewControlHandler(session *Session, updates *Updates) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var command Command
		var reply Reply
		// Reading to the end lets the server detect that the caller has disconnected.
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxControlRequestSize))
		if err == nil {
			err = json.Unmarshal(body, &command)
		}
		changes, unsubscribe := updates.subscribe(command.Key)
		defer unsubscribe()
		if err == nil {
			reply, err = session.executeCommand(command)
		}
		if err != nil {
			writer.Header().Set(errorKindHeader, string(GetErrorKind(err)))
			http.Error(writer, FormatError(err), http.StatusBadRequest)
			return
		}
		// A write error means that the caller has disconnected.
		for json.NewEncoder(writer).Encode(reply) == nil && command.Follow && isInProgress(reply.Payment) {
			_ = http.NewResponseController(writer).Flush()
			select {
			case update := <-changes:
				if update.CreatedAt.Before(reply.Payment.CreatedAt) {
					continue // It is the outcome of the attempt that the command has retried.
				}
				reply.Payment = update
				// An update can be older than the previous reply. A final one is current, and may have left the history.
				if !isInProgress(reply.Payment) && !reply.Payment.Status.IsFinal() {
					if current, err := session.Client.GetPayment(command.Key); err == nil {
						reply.Payment = current
					}
				}
				reply.Snapshot = session.GetOverview()
			case <-request.Context().Done():
				return
			}
		}
	})
}

// dialControl connects to the wallet in directory. It gives one that is just starting startTimeout to listen.
func dialControl(ctx context.Context, directory string) (net.Conn, error) {
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(pollInterval) {
		connection, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(directory, socketName))
		if err == nil || ctx.Err() != nil || CheckExists(directory) != nil || time.Now().After(deadline) {
			return connection, err
		}
	}
}

// openReplies passes command to the wallet that runs in directory, and returns the stream of its replies.
func openReplies(ctx context.Context, directory string, command Command) (io.ReadCloser, error) {
	// The flag parser and JSON replace each invalid byte by U+FFFD, which makes different IDs equal.
	if strings.ContainsRune(command.Order.Key, utf8.RuneError) {
		return nil, WithKind(KindInvalidArgument, fmt.Errorf("the ID %q is not valid UTF-8, so nothing was paid now", command.Order.Key))
	}
	body, err := json.Marshal(command)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://wallet/", strings.NewReader(string(body)))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return dialControl(ctx, directory)
	}}
	response, err := transport.RoundTrip(request)
	if failed, ok := errors.AsType[*net.OpError](err); ok && failed.Op == "dial" {
		return nil, fmt.Errorf("the wallet in %s is not running; start it with mixledger wallet run (%w)", directory, err)
	} else if err != nil {
		return nil, newNoReplyError(command, err)
	}
	if response.StatusCode != http.StatusOK {
		message, err := io.ReadAll(response.Body)
		return nil, errors.Join(WithKind(ErrorKind(response.Header.Get(errorKindHeader)), errors.New(strings.TrimSpace(string(message)))), err, response.Body.Close())
	}
	return response.Body, nil
}

// newNoReplyError is for a command that the wallet may have received.
func newNoReplyError(command Command, err error) error {
	if key := cmp.Or(command.Order.GetKey(), command.Key); command.Action == ActionPay {
		return fmt.Errorf("no reply from the wallet (%w). The payment may be stored and may still go through; do not pay again "+
			"or in cash. While the wallet runs, see mixledger wallet status %s", err, QuoteText(key))
	}
	return fmt.Errorf("no reply from the wallet (%w). The command may have taken effect; while the wallet runs, see mixledger wallet status", err)
}

// SendCommand passes command to the wallet that runs in directory.
func SendCommand(ctx context.Context, directory string, command Command) (*Reply, error) {
	replies, err := openReplies(ctx, directory, command)
	if err != nil {
		return nil, err
	}
	defer func() { _ = replies.Close() }()
	var reply Reply
	if err := json.NewDecoder(replies).Decode(&reply); err != nil {
		return nil, newNoReplyError(command, err)
	}
	return &reply, nil
}

// FollowPayment sends command, and passes each reply to handleReply until the payment is final, needs the user, or timeout has passed
// since the first. It returns the latest reply, also with an error.
func FollowPayment(ctx context.Context, directory string, command Command, timeout time.Duration, handleReply func(*Reply)) (latest *Reply, err error) {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	command.Follow = true
	replies, err := openReplies(streamContext, directory, command)
	if err != nil {
		return nil, err
	}
	defer func() { _ = replies.Close() }()
	decoder := json.NewDecoder(replies)
	readReply := func() error {
		reply := new(Reply)
		if err := decoder.Decode(reply); err != nil {
			return newNoReplyError(command, err)
		}
		latest = reply
		handleReply(reply)
		return nil
	}
	err = readReply()
	defer time.AfterFunc(timeout, cancel).Stop()
	for err == nil && timeout > 0 && !latest.IsOffline && isInProgress(latest.Payment) {
		if err = readReply(); err != nil && streamContext.Err() != nil {
			return latest, context.Cause(ctx) // nil after the timeout
		}
	}
	return latest, err
}

// WaitForReply sends command, and then polls the wallet until isDone accepts a reply or timeout passes. The polls
// name the sale or the carried code of the first reply. It returns the latest reply, also with an error.
func WaitForReply(ctx context.Context, directory string, command Command, timeout time.Duration, isDone func(*Reply) bool) (latest *Reply, err error) {
	for deadline := time.Now().Add(timeout); ; command = latest.buildPoll() {
		reply, err := SendCommand(ctx, directory, command)
		if err != nil {
			return latest, err
		}
		if latest = reply; isDone(reply) || !time.Now().Before(deadline) {
			return latest, nil
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return latest, context.Cause(ctx)
		}
	}
}
