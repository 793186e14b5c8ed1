package plan

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/lab/bench/scenario"
)

const designEntryCount = 80

// BuildParameters returns the product's defaults with the scenario's overrides. The number of cohorts is that of a
// network with designEntryCount entries and as many phones on each as the scenario has.
func BuildParameters(s *scenario.Scenario) (chain.Parameters, error) {
	parameters := chain.GetDefaultParameters(chain.Schedule(s.Schedule))
	entryCount := max(1, (s.Validators.Count+chain.LayerCount-1)/chain.LayerCount)
	if count := chain.AdviseCohortCount(s.Phones.Count / entryCount * designEntryCount); count > 1 && parameters.Schedule == chain.ScheduleSlotted {
		parameters.CohortCount = count
	}
	overrides := map[string]any{}
	for name, value := range s.Parameters {
		overrides[name] = convertDurations(value)
	}
	data, err := json.Marshal(overrides)
	if err == nil {
		err = textfile.DecodeJSON(data, &parameters)
	}
	if err != nil {
		return parameters, fmt.Errorf("[parameters]: %w", err)
	}
	return parameters, parameters.Validate()
}

// convertDurations replaces strings such as "1.5s", also in arrays, with nanoseconds.
func convertDurations(value any) any {
	switch value := value.(type) {
	case string:
		if duration, err := time.ParseDuration(value); err == nil {
			return duration
		}
	case []any:
		converted := make([]any, len(value))
		for i := range value {
			converted[i] = convertDurations(value[i])
		}
		return converted
	}
	return value
}
