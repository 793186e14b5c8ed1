package page

import (
	"context"
	"io"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/bilvana/mixledger/internal/base/pipelistener"
)

func TestOnlyAnAuthenticatedBodyMayTakeAnyTime(t *testing.T) {
	for _, isAuthenticated := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			listener, readErrors := pipelistener.New(), make(chan error, 1)
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			go func() {
				_ = Serve(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
					if isAuthenticated {
						RemoveBodyTimeout(writer)
					}
					_, err := io.ReadAll(request.Body)
					readErrors <- err
				}))
			}()
			connection, err := listener.Dial(ctx)
			if err != nil {
				t.Fatal(err)
			}
			defer connection.Close()
			go func() { _, _ = io.Copy(io.Discard, connection) }()
			_, _ = io.WriteString(connection, "POST / HTTP/1.1\r\nHost: console\r\nContent-Length: 1\r\n\r\n")
			time.Sleep(time.Hour)
			_, _ = io.WriteString(connection, "x")
			if err := <-readErrors; (err == nil) != isAuthenticated {
				t.Errorf("isAuthenticated is %v, and the body's error after an hour is %v", isAuthenticated, err)
			}
		})
	}
}
