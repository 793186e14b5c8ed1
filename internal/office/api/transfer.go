package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/bilvana/mixledger/internal/base/jsonlimit"
)

// Invariant: the bodies that a validator holds take at most maxRequestSize and responseBudget bytes in all, plus
// smallBodySize for each connection. Small bodies need no budget, so large transfers delay no freeze or revocation.
const (
	smallBodySize  = 32 << 10
	responseBudget = 32 << 20
	// A request has maxFieldCount elements, and one for every minElementSize bytes: lists hold values of 64 digits.
	maxFieldCount, minElementSize = 16, 64
)

var errBusy = errors.New("the validator is busy with other large transfers; try again later")

// reserveRequestBudget waits until the body of request may be read, and returns the function that frees its budget.
func (h *handler) reserveRequestBudget(writer http.ResponseWriter, request *http.Request) (release func(), err error) {
	size := request.ContentLength
	switch {
	case size > maxRequestSize:
		return nil, fmt.Errorf("%w: body has %d bytes; the limit is %d", errInvalid, size, maxRequestSize)
	case size < 0:
		size = maxRequestSize
	case size <= smallBodySize:
		return func() {}, nil
	}
	// net/http does not notice a disconnection before the body is read, so the waiting requests have their own bound.
	select {
	case h.waitingCalls <- struct{}{}:
		defer func() { <-h.waitingCalls }()
	default:
		return nil, errBusy
	}
	if err := h.requestBytes.Acquire(request.Context(), size); err != nil {
		return nil, err
	}
	timeout := handshakeTimeout + time.Duration(size)*(transferTimeout/maxRequestSize)
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(timeout)) // The read reports a closed connection.
	return func() { h.requestBytes.Release(size) }, nil
}

func readArguments(request *http.Request, arguments any) error {
	body := bytes.NewBuffer(make([]byte, 0, max(request.ContentLength, 0)+bytes.MinRead))
	_, err := body.ReadFrom(request.Body)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); err != nil && !isTooLarge {
		return err
	}
	if err == nil {
		err = jsonlimit.Unmarshal(body.Bytes(), min(maxListLength, maxFieldCount+body.Len()/minElementSize), arguments)
	}
	if err != nil {
		return fmt.Errorf("%w: %.300s", errInvalid, err.Error())
	}
	return nil
}

// encodeResponse returns the JSON text of response and the function that frees its budget. It fails with errBusy
// rather than wait, since the caller would hold the text meanwhile.
func (h *handler) encodeResponse(response any) (data []byte, release func(), err error) {
	if data, err = json.Marshal(response); err != nil || len(data) <= smallBodySize {
		return data, func() {}, err
	}
	size := min(int64(len(data)), responseBudget)
	if !h.responseBytes.TryAcquire(size) {
		return nil, nil, errBusy
	}
	return data, func() { h.responseBytes.Release(size) }, nil
}
