package textfile

import (
	"bytes"
	"fmt"
	"io"
	"os"
)

// MaxSettingsSize bounds a genesis, roster change, configuration or scenario file.
const MaxSettingsSize = 16_000_000

// ReadFile is os.ReadFile for a file of at most maxSize bytes. It refuses a larger regular file without reading it,
// and reads no more than that from a pipe or a device.
func ReadFile(path string, maxSize int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var data bytes.Buffer
	if info.Size() <= maxSize {
		data.Grow(int(info.Size()) + bytes.MinRead)
		_, err = data.ReadFrom(io.LimitReader(file, maxSize+1))
	}
	if max(info.Size(), int64(data.Len())) > maxSize {
		return nil, fmt.Errorf("%s is larger than the limit of %g MB", path, float64(maxSize)/1e6)
	}
	return data.Bytes(), err
}
