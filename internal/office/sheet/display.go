package sheet

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// FormatText returns the cell's value as text for a file that is returned to its author. Dates are in ISO 8601.
func (c Cell) FormatText() (string, error) {
	switch {
	case c.display != "":
		return c.display, nil
	case c.Kind == Invalid:
		return "", fmt.Errorf("the cell is %s; type its value", c.Value)
	case c.Label != "":
		return c.Value + " " + c.Label, nil
	}
	return c.Value, nil
}

// formatSerial returns the date or percentage that a stored number denotes. A number that is neither stays as stored.
func (w *workbook) formatSerial(text, problem string) string {
	const secondsPerDay, maxSerial, firstSerialOfMarch1900 = 86400, 2958465, 61
	value, err := strconv.ParseFloat(text, 64)
	if err == nil && problem == percentageProblem {
		return strconv.FormatFloat(100*value, 'g', significantDigits, 64) + "%"
	}
	if isDate := err == nil && value >= 0 && value <= maxSerial; !isDate {
		return text
	}
	epoch := time.Date(1899, time.December, 30, 0, 0, 0, 0, time.UTC)
	if w.hasEpoch1904 {
		epoch = time.Date(1904, time.January, 1, 0, 0, 0, 0, time.UTC)
	} else if value < firstSerialOfMarch1900 { // The format counts a 29 February 1900.
		epoch = epoch.AddDate(0, 0, 1)
	}
	instant := time.Unix(epoch.Unix()+int64(math.Round(value*secondsPerDay)), 0).UTC()
	if value < 1 {
		return instant.Format(time.TimeOnly)
	}
	return strings.TrimSuffix(instant.Format(time.DateTime), " 00:00:00")
}
