package chain

import (
	"bytes"
	"encoding/json"
	"errors"
	"time"
)

// parametersV1 is the parameters object of a format 1 genesis. The chain ID hashes its encoding, so it must never change.
type parametersV1 struct {
	Schedule          Schedule        `json:"schedule"`
	BlockInterval     time.Duration   `json:"block_interval_ns"`
	MeanHopDelay      time.Duration   `json:"mean_hop_delay_ns"`
	HandoffOffsets    []time.Duration `json:"handoff_offsets_ns"`
	AnswerDeadline    time.Duration   `json:"answer_deadline_ns"`
	ReplyDrain        time.Duration   `json:"reply_drain_ns"`
	RedundantPaths    int             `json:"redundant_paths,omitempty"`
	PhoneLoopInterval time.Duration   `json:"phone_loop_interval_ns"`
	PhoneDropInterval time.Duration   `json:"phone_drop_interval_ns"`
	NodeLoopInterval  time.Duration   `json:"node_loop_interval_ns"`
	UnconfirmedAfter  time.Duration   `json:"unconfirmed_after_ns"`
	ExitBatches       bool            `json:"exit_batches,omitempty"`
	CollectorCount    int             `json:"collector_count"`
	MaxBlockBytes     int             `json:"max_block_bytes"`
	SnapshotBlocks    uint64          `json:"snapshot_blocks"`
	MixKeyEpochBlocks uint64          `json:"mix_key_epoch_blocks"`
}

func getDefaultParametersV1(schedule Schedule) parametersV1 {
	defaults := parametersV1{
		MeanHopDelay:      200 * time.Millisecond,
		HandoffOffsets:    []time.Duration{800 * time.Millisecond, 1400 * time.Millisecond, 2450 * time.Millisecond},
		AnswerDeadline:    7 * time.Second,
		ReplyDrain:        1900 * time.Millisecond,
		PhoneLoopInterval: time.Minute,
		NodeLoopInterval:  2 * time.Second,
		UnconfirmedAfter:  time.Minute,
		CollectorCount:    3,
	}
	if schedule == SchedulePoisson {
		defaults.PhoneLoopInterval, defaults.PhoneDropInterval = 2*time.Minute, 2*time.Minute
	}
	return defaults
}

// convert returns today's defaults, overridden by each value that the network had customised and by those that its
// stored blocks depend on. The result may be invalid for a restart if the network has a short block interval.
func (v1 *parametersV1) convert() (Parameters, error) {
	if v1.BlockInterval < 100*time.Millisecond || v1.MaxBlockBytes <= 0 || v1.SnapshotBlocks == 0 || v1.MixKeyEpochBlocks == 0 {
		return Parameters{}, errors.New("parameters: block_interval_ns, max_block_bytes, snapshot_blocks or mix_key_epoch_blocks is too small")
	}
	var values, defaults map[string]json.RawMessage
	if err := errors.Join(copyFields(v1, &values), copyFields(getDefaultParametersV1(v1.Schedule), &defaults)); err != nil {
		return Parameters{}, err
	}
	for name, value := range defaults {
		if bytes.Equal(value, values[name]) {
			delete(values, name)
		}
	}
	parameters := GetDefaultParameters(v1.Schedule)
	if _, isCustomised := values["handoff_offsets_ns"]; isCustomised && len(v1.HandoffOffsets) > 0 {
		parameters.HandoffOffset = v1.HandoffOffsets[len(v1.HandoffOffsets)-1]
	}
	err := copyFields(values, &parameters)
	return parameters, err
}

// copyFields sets the fields of destination whose JSON names source has.
func copyFields(source, destination any) error {
	encoded, err := json.Marshal(source)
	if err != nil {
		return err
	}
	return json.Unmarshal(encoded, destination)
}

func (g *Genesis) decodeParametersV1(data []byte) error {
	g.parametersV1 = new(parametersV1)
	err := decodeStrictJSON(data, g.parametersV1)
	if err == nil {
		g.Parameters, err = g.parametersV1.convert()
	}
	return err
}

// getParametersV1 returns the parameters as they were read, or else the fields of Parameters that format 1 has.
func (g *Genesis) getParametersV1() *parametersV1 {
	if g.parametersV1 != nil {
		return g.parametersV1
	}
	converted := new(parametersV1)
	_ = copyFields(g.Parameters, converted) // Fields of equal names have equal types.
	return converted
}
