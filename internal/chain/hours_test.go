package chain

import (
	"encoding/json"
	"strings"
	"testing"
	"time"
)

func decodeHours(text string) (Parameters, error) {
	parameters := GetDefaultParameters("")
	err := json.Unmarshal([]byte(`{"service_hours": "`+text+`"}`), &parameters)
	return parameters, err
}

func TestServiceHoursFindTheClosureOfAnInstant(t *testing.T) {
	const layout = "02 15:04"
	for _, testCase := range []struct{ hours, instant, expected string }{
		{"", "2027-01-10T03:00:00Z", ""},
		{"05:00-20:30", "2027-01-10T20:29:59Z", ""},
		{"05:00-20:30", "2027-01-10T20:30:00Z", "10 20:30 to 11 05:00"},
		{"05:00-20:30", "2027-01-11T07:59:59+03:00", "10 20:30 to 11 05:00"},
		{"05:00-20:30", "2027-01-11T05:00:00Z", ""},
		{"23:00-15:00", "2027-01-10T00:00:00Z", ""},
		{"23:00-15:00", "2027-01-10T22:00:00Z", "10 15:00 to 10 23:00"},
		{"00:00-18:00", "2027-01-10T23:59:59Z", "10 18:00 to 11 00:00"},
	} {
		parameters, err := decodeHours(testCase.hours)
		instant, _ := time.Parse(time.RFC3339, testCase.instant)
		actual := ""
		if closure, isClosed := parameters.ServiceHours.FindClosure(instant); isClosed {
			actual = closure.Start.Format(layout) + " to " + closure.End.Format(layout)
		}
		if err != nil || parameters.Validate() != nil || actual != testCase.expected {
			t.Errorf("%+v: closure is %q, errors are %v and %v", testCase, actual, err, parameters.Validate())
		}
		// The hashes of stored rosters need the key to be absent by default.
		if encoded := string(parameters.ListValues()["service_hours"]); strings.Trim(encoded, `"`) != testCase.hours || encoded == `""` {
			t.Errorf("%q is encoded as %s", testCase.hours, encoded)
		}
	}
}

func TestInvalidServiceHoursAreRefused(t *testing.T) {
	for _, text := range []string{"05:00", "5-20", "05:00-24:00", "05:00-05:00", "05:00-05:24", "05:24-05:00"} {
		parameters, err := decodeHours(text)
		if err == nil {
			err = parameters.Validate()
		}
		if err == nil || !strings.Contains(err.Error(), "service_hours") {
			t.Errorf("%q returned %v, expected an error about service_hours", text, err)
		}
	}
	parameters, _ := decodeHours("05:00-20:30")
	if parameters.validateInFormat(Format4) == nil {
		t.Error("format 4 accepts service_hours")
	}
	if parameters.Schedule = SchedulePoisson; parameters.Validate() == nil {
		t.Error("the Poisson schedule accepts service_hours")
	}
}
