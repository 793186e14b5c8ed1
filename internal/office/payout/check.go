package payout

import (
	"fmt"
	"strings"

	"github.com/bilvana/mixledger/internal/ledger/amount"
)

// Check is the output of the check command. Totals are strings, since JSON readers parse numbers as floats.
type Check struct {
	Valid    bool      `json:"valid"`
	RowCount int       `json:"rows"`  // without problems
	Total    string    `json:"total"` // of those rows
	Currency string    `json:"currency,omitempty"`
	Digest   string    `json:"digest,omitempty"` // of a valid file
	Source   Source    `json:"source,omitzero"`
	Problems []Problem `json:"problems"`
	Notices  []string  `json:"notices,omitempty"`

	Ambiguities   []Ambiguity `json:"ambiguities,omitempty"`
	Uninterpreted []string    `json:"uninterpreted,omitempty"`
	NeedsTotal    bool        `json:"needs_total,omitempty"`
}

// NewCheck summarises the results of ReadList. An error becomes a problem of row 0.
func NewCheck(currency amount.Currency, list *List, err error) Check {
	if err != nil {
		list = &List{Problems: []Problem{{Message: err.Error()}}}
	}
	check := Check{
		Valid: list.Validate() == nil, RowCount: len(list.Rows), Total: currency.Format(list.Total), Currency: currency.Code,
		Problems: append([]Problem{}, list.Problems...), Notices: list.Notices, Source: list.Source,
		Ambiguities: list.Ambiguities, Uninterpreted: list.Uninterpreted, NeedsTotal: list.NeedsTotal(),
	}
	if check.Valid {
		check.Digest = ComputeDigest(list.ListOutputs())
	}
	return check
}

func (c Check) String() string {
	var text strings.Builder
	fmt.Fprintln(&text, "Read:  ", c.Source)
	for _, problem := range c.Problems {
		fmt.Fprintln(&text, problem)
	}
	for _, ambiguity := range c.Ambiguities {
		fmt.Fprintln(&text, ambiguity.Message)
	}
	for _, notice := range c.Notices {
		fmt.Fprintln(&text, "Note:", notice)
	}
	text.WriteString(FormatUninterpreted(c.Uninterpreted))
	total := strings.TrimSpace(c.Total + " " + c.Currency)
	if c.Valid {
		fmt.Fprintf(&text, "Rows:   %d\nTotal:  %s\nDigest: %s\n", c.RowCount, total, c.Digest)
	} else {
		fmt.Fprintf(&text, "Rows without problems: %d, total %s\n", c.RowCount, total)
	}
	return text.String()
}
