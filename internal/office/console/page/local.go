package page

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"net"
	"net/http"
)

// Local is an application for a browser on the same computer. Its paths start with a secret of this run, which excludes
// other sites and other users of the computer; a cookie would not, since browsers send those to every port of a host.
type Local struct {
	// Root is the secret path, without the last slash.
	Root    string
	handler http.Handler
}

// NewLocal returns the application that serves routes and Static below a new Root.
func NewLocal(routes *http.ServeMux) Local {
	root := "/" + rand.Text()
	routes.Handle("GET /static/", Static)
	return Local{root, Protect(http.StripPrefix(root, routes))}
}

func (l Local) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	path, prefix := request.URL.Path, l.Root+"/"
	if subtle.ConstantTimeCompare([]byte(path[:min(len(path), len(prefix))]), []byte(prefix)) != 1 {
		http.Error(writer, "Open the address that the command has printed.", http.StatusForbidden)
		return
	}
	l.handler.ServeHTTP(writer, request)
}

// Serve answers on a free loopback port until ctx is done. onReady receives the secret URL.
func (l Local) Serve(ctx context.Context, onReady func(url string)) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	onReady("http://" + listener.Addr().String() + l.Root + "/")
	return Serve(ctx, listener, l)
}
