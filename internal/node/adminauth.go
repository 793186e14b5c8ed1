package node

import (
	"crypto/rand"
	"crypto/subtle"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	"github.com/bilvana/mixledger/internal/base/hostcheck"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/node/release"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// Invariant: the admin server changes nothing for a caller that cannot read AdminTokenFile.
//
// The token is valid for one process, and is written once that process holds the port. Whoever binds the port while the
// validator is down therefore collects only expired tokens. A browser gets a derived token, and never as a cookie, which
// it would send to every port of the host and with other sites' requests.

// AdminTokenFile is the entry of a node directory that holds the running validator's token.
const AdminTokenFile = "admin-token"

// ReadAdminToken returns the token of the validator that runs from directory.
func ReadAdminToken(directory string) (string, error) {
	token, err := os.ReadFile(filepath.Join(directory, AdminTokenFile))
	if err != nil {
		return "", fmt.Errorf("read the admin token, which a running validator writes for its own user: %w", err)
	}
	return string(token), nil
}

// DerivePageToken returns a token that can only approve proposals. token itself can also run a staged binary.
func DerivePageToken(token string) string {
	return chain.ComputeHash("page token", []byte(token)).String()[:32]
}

func hasToken(request *http.Request, token string) bool {
	return subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+token)) == 1
}

func createAdminToken(directory string) (string, error) {
	files, err := vfs.OpenOS(directory)
	if err != nil {
		return "", err
	}
	token := rand.Text()
	return token, vfs.WriteFileAtomic(files, AdminTokenFile, []byte(token))
}

// guardAdmin requires token for each route whose method can change something, and an allowed host for each that
// discloses more than the validator's health. It also bounds the request's body.
func guardAdmin(routes *http.ServeMux, token string, hosts []string) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		_, pattern := routes.Handler(request)
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		switch {
		case hasToken(request, token):
		case pattern == "POST /proposals/{number}/approve" && hasToken(request, DerivePageToken(token)):
		case pattern == "GET /healthz" || pattern == "GET /readyz":
		case !hostcheck.IsAllowed(request, hosts):
			http.Error(response, fmt.Sprintf("host %q is not in admin_hosts of %s; add it, or use the IP address", request.Host, ConfigFile),
				http.StatusMisdirectedRequest)
			return
		case !isRead && pattern != adminFallbackPattern:
			response.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(response, "the admin token is missing, or is of an earlier start; `mixledger login` prints a link with the current one",
				http.StatusUnauthorized)
			return
		}
		response.Header().Set("X-Content-Type-Options", "nosniff")
		maxBodySize := int64(maxAdminBodySize)
		if pattern == stagePattern {
			maxBodySize = release.MaxBinarySize
		}
		http.MaxBytesHandler(routes, maxBodySize).ServeHTTP(response, request)
	}
}
