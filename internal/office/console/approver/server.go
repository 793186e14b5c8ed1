// Package approver serves an approver's inbox on that approver's own computer, which alone holds the key.
//
// The console is not trusted: this process derives what it shows from the fields that it signs, checks them against
// the validators itself, and signs exactly the proposal that it has shown.
package approver

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/payout"
)

const (
	callTimeout = 5 * time.Minute
	// maxReviews bounds the proposals that are on the screen and can be signed.
	maxReviews = 8
)

//go:embed templates
var templates embed.FS

// Config holds the arguments of NewServer.
type Config struct {
	Genesis      *chain.Genesis
	APIAddresses []string
	// Dial is nil except in tests.
	Dial api.DialFunc
	Key  ed25519.PrivateKey
	// ConsoleURL is the console's address, which Transport reaches. A nil Transport is the default one.
	ConsoleURL *url.URL
	Transport  http.RoundTripper
	// SettlementDirectory holds a copy of each settlement that this approver has signed. It is created when needed.
	SettlementDirectory string
}

// review is a proposal that has been shown under a random token.
type review struct {
	token, path string
	entry       Entry
	proposal    *office.Proposal
}

// Server is the http.Handler of an approver's pages.
type Server struct {
	Config
	page.Local
	renderer page.Renderer

	mutex   sync.Mutex
	reviews []review
}

// NewServer refuses a console that would be reached without TLS beyond loopback.
func NewServer(config Config) (*Server, error) {
	address, _ := netip.ParseAddr(config.ConsoleURL.Hostname()) // The zero address is not loopback.
	if scheme := config.ConsoleURL.Scheme; scheme != "https" && (scheme != "http" || !address.IsLoopback()) {
		return nil, fmt.Errorf("the console's address is %q, expected https://HOST, or http:// with a loopback IP address", config.ConsoleURL)
	}
	server := &Server{Config: config, renderer: page.NewRenderer(templates, amount.GetCurrency(config.Genesis), nil)}
	routes := http.NewServeMux()
	for pattern, handle := range map[string]func(*http.Request) (string, page.Data, error){
		"GET /{$}":                    server.showInbox,
		"GET /requests/{id}":          server.showRequest,
		"POST /requests/{id}":         server.showRequest,
		"POST /requests/{id}/decline": server.declineRequest,
		"POST /sign":                  server.signReview,
	} {
		routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			name, data, err := handle(request)
			status := http.StatusOK
			if data == nil {
				name, data = "result", page.Data{"Title": "Nothing was signed"}
			}
			if data["Root"], data["Form"] = server.Root, request.PostForm; err != nil {
				status, data["Error"] = http.StatusUnprocessableEntity, err
			}
			server.renderer.Render(writer, status, name, data)
		})
	}
	routes.HandleFunc("POST /requests/{id}/bank", func(writer http.ResponseWriter, request *http.Request) {
		if err := server.sendBankFile(writer, request); err != nil {
			server.renderer.Render(writer, http.StatusUnprocessableEntity, "result", page.Data{"Title": "No file for the bank", "Root": server.Root, "Error": err})
		}
	})
	server.Local = page.NewLocal(routes)
	return server, nil
}

// callConsole sends body to path, and decodes the response into result if that is not nil.
func (s *Server) callConsole(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, s.ConsoleURL.ResolveReference(&url.URL{Path: path}).String(), bytes.NewReader(body))
	if err != nil {
		return err
	}
	SignCall(s.Genesis.ID(), s.Key, request)
	client := http.Client{Transport: s.Transport, Timeout: callTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	response, err := client.Do(request)
	if err != nil {
		return fmt.Errorf("the console did not answer: %w", err)
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, MaxMessageSize))
	switch {
	case err != nil:
		return err
	case response.StatusCode != http.StatusOK:
		return fmt.Errorf("the console refused: %.1000s", data)
	case response.Header.Get(VersionHeader) != Version:
		return errOtherVersion
	case result == nil:
		return nil
	}
	return json.Unmarshal(data, result)
}

func (s *Server) showInbox(request *http.Request) (string, page.Data, error) {
	var inbox Inbox
	err := s.callConsole(request.Context(), http.MethodGet, "/approvals", nil, &inbox)
	if err == nil {
		var hasRecovered bool
		if hasRecovered, err = s.recoverSettlements(request.Context(), inbox.CopyIDs); hasRecovered {
			inbox = Inbox{}
			err = errors.Join(err, s.callConsole(request.Context(), http.MethodGet, "/approvals", nil, &inbox))
		}
	}
	return "inbox", page.Data{"Title": "Approvals", "Inbox": inbox, "RefreshSeconds": 30}, err
}

// showRequest shows what the approver would sign. For a payout or a settlement it first asks for the row count and the total.
func (s *Server) showRequest(request *http.Request) (string, page.Data, error) {
	var task Task
	path := "/approvals/" + request.PathValue("id")
	if err := s.callConsole(request.Context(), http.MethodGet, path, nil, &task); err != nil {
		return "result", page.Data{"Title": "The request cannot be shown"}, err
	} else if !task.Status.IsWaiting {
		return "result", page.Data{"Title": task.Title, "Message": task.Status.Text}, nil
	}
	data := page.Data{"Title": task.Title, "Entry": task.Entry, "Warnings": task.Warnings}
	proposal, err := s.decodeTask(task)
	if err != nil {
		return "request", data, err
	}
	if proposal.IsPayoutApproval() || proposal.Kind == ledger.KindRedeem {
		statement, err := payout.ParseStatement(amount.GetCurrency(s.Genesis), request.PostFormValue("rows"), request.PostFormValue("total"))
		if err == nil {
			err = proposal.CheckStatement(statement)
		}
		if data["NeedsStatement"] = err != nil; request.Method == http.MethodGet {
			return "request", data, nil
		} else if err != nil {
			return "request", data, err
		}
	}
	proposal, notes, err := s.reviewProposal(request.Context(), proposal, task.IsCorrection)
	if err != nil {
		return "request", data, err
	}
	var lines [][]string
	for line := range strings.Lines(proposal.Describe(s.Genesis)) {
		lines = append(lines, strings.SplitN(line, ":", 2))
	}
	shown := review{rand.Text(), path, task.Entry, proposal}
	data["Lines"], data["Notes"], data["Token"] = lines, notes, shown.token
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reviews = append(s.reviews[max(0, len(s.reviews)+1-maxReviews):], shown)
	return "request", data, nil
}

// signReview can be repeated: it sends the same signatures again.
func (s *Server) signReview(request *http.Request) (string, page.Data, error) {
	token := request.PostFormValue("token")
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.IndexFunc(s.reviews, func(shown review) bool { return shown.token == token })
	if index < 0 {
		return "result", page.Data{"Title": "This page is out of date"}, errors.New("open the request again, to see whether it has your signature")
	}
	proposal := *s.reviews[index].proposal
	if err := proposal.Approve(s.Genesis, s.Key); err != nil {
		return "", nil, err
	}
	encoded, err := proposal.MarshalBinary()
	if err == nil { // No signature leaves this computer unless the second approver would accept the file.
		_, err = office.UnpackProposal(s.Genesis, encoded)
	}
	if err == nil && proposal.IsSettlement() {
		err = s.storeCopy(SettlementCopy{s.reviews[index].entry, encoded}, &proposal)
	}
	if err != nil {
		return "", nil, err
	}
	var status Status
	if err := s.callConsole(request.Context(), http.MethodPost, s.reviews[index].path, encoded, &status); err != nil {
		return "result", page.Data{"Title": "The console has not confirmed your signature"}, err
	}
	return "result", page.Data{"Title": "Signed", "Message": status.Text}, nil
}

func (s *Server) declineRequest(request *http.Request) (string, page.Data, error) {
	if err := s.callConsole(request.Context(), http.MethodPost, "/approvals/"+request.PathValue("id")+"/decline", []byte(request.PostFormValue("reason")), nil); err != nil {
		return "", nil, err
	}
	return "result", page.Data{"Title": "Declined", "Message": "The request's author sees your reason."}, nil
}
