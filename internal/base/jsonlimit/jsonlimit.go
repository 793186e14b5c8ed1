// Package jsonlimit decodes untrusted JSON in bounded memory.
package jsonlimit

import (
	"bytes"
	"encoding/json"
	"fmt"
)

// Unmarshal is json.Unmarshal for data with at most maxElementCount commas. A limit on bytes is not enough: two bytes
// of an array allocate a whole element of value's type, even after a type error.
func Unmarshal(data []byte, maxElementCount int, value any) error {
	if count := bytes.Count(data, []byte(",")); count > maxElementCount {
		return fmt.Errorf("JSON text has %d elements; the limit is %d", count, maxElementCount)
	}
	return json.Unmarshal(data, value)
}
