// Package operator implements what operators do around a validator: assemble and verify genesis, change
// the roster, and read a running validator's status. No step needs a trusted machine or another operator's secret.
package operator

import (
	"encoding/json"
	"fmt"

	"github.com/bilvana/mixledger/internal/base/textfile"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

// ReadJSON decodes the file at path and refuses unknown fields.
func ReadJSON[T any](path string) (value T, err error) {
	err = ReadJSONInto(path, &value)
	return value, err
}

// ReadJSONInto is ReadJSON for a target whose fields keep their values if the file omits them.
func ReadJSONInto(path string, target any) error {
	data, err := textfile.ReadFile(path, textfile.MaxSettingsSize)
	if err != nil {
		return err
	}
	if err := textfile.DecodeJSON(data, target); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// ReadEach calls ReadJSON for each path.
func ReadEach[T any](paths []string) (values []T, err error) {
	for _, path := range paths {
		value, err := ReadJSON[T](path)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// WriteJSON creates the file at path. It never replaces an existing file.
func WriteJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return createFile(path, data)
}

func createFile(path string, data []byte) error { return vfs.CreateFile(path, data, 0o644) }
