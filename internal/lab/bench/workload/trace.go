package workload

import (
	"cmp"
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

var traceColumns = []string{"time_ms", "sender", "recipient", "amount"}

func loadTrace(path string, phones scenario.Phones, includeSender func(uint32) bool) (*Workload, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("open trace: %w", err)
	}
	defer func() { _ = file.Close() }()
	var source io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if source, err = gzip.NewReader(file); err != nil {
			return nil, fmt.Errorf("trace %s: %w", path, err)
		}
	}
	w, err := readTrace(source, phones, includeSender)
	if err != nil {
		return nil, fmt.Errorf("trace %s: %w", path, err)
	}
	return w, nil
}

// readTrace accepts rows in any order. Rows of one list keep their order in the file.
func readTrace(source io.Reader, phones scenario.Phones, includeSender func(uint32) bool) (*Workload, error) {
	reader := csv.NewReader(source)
	reader.ReuseRecord = true
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read header: %w", err)
	}
	header[0] = strings.TrimPrefix(header[0], "\ufeff")
	if !slices.EqualFunc(header, traceColumns, func(a, b string) bool { return strings.TrimSpace(a) == b }) {
		return nil, fmt.Errorf("header is %q, expected %q", header, traceColumns)
	}
	w := &Workload{}
	for {
		row, err := reader.Read()
		if errors.Is(err, io.EOF) {
			groupLists(w.Payments)
			return w, nil
		}
		if err != nil {
			return nil, err
		}
		payment, err := parseTraceRow(row, phones)
		if err != nil {
			line, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		w.Duration = max(w.Duration, time.Duration(payment.OfferedMs)*time.Millisecond)
		if includeSender(payment.Sender) {
			w.Payments = append(w.Payments, payment)
		}
	}
}

func parseTraceRow(row []string, phones scenario.Phones) (Payment, error) {
	minimums := [4]uint64{0, 0, 0, 1}
	maximums := [4]uint64{math.MaxUint32, uint64(phones.Count - 1), uint64(phones.CountAccounts() - 1), math.MaxInt64}
	var values [4]uint64
	for i, field := range row {
		value, err := strconv.ParseUint(strings.TrimSpace(field), 10, 64)
		if err != nil || value < minimums[i] || value > maximums[i] {
			return Payment{}, fmt.Errorf("%s is %q, expected an integer from %d to %d", traceColumns[i], field, minimums[i], maximums[i])
		}
		values[i] = value
	}
	return Payment{OfferedMs: int64(values[0]), Sender: uint32(values[1]), Recipient: uint32(values[2]), Amount: values[3]}, nil
}

// groupLists sorts payments by time and sender, and sets RowCount.
func groupLists(payments []Payment) {
	compare := func(a, b Payment) int {
		return cmp.Or(cmp.Compare(a.OfferedMs, b.OfferedMs), cmp.Compare(a.Sender, b.Sender))
	}
	slices.SortStableFunc(payments, compare)
	for len(payments) > 0 {
		rowCount := 1
		for rowCount < len(payments) && compare(payments[0], payments[rowCount]) == 0 {
			rowCount++
		}
		for i := range rowCount {
			payments[i].RowCount = int32(rowCount)
		}
		payments = payments[rowCount:]
	}
}
