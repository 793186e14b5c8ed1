package barrier

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"io"
	"os"
)

func packDirectory(directory string) ([]byte, error) {
	var buffer bytes.Buffer
	archive := zip.NewWriter(&buffer)
	// The large files are already compressed.
	compressor, err := flate.NewWriter(nil, flate.NoCompression)
	archive.RegisterCompressor(zip.Deflate, func(w io.Writer) (io.WriteCloser, error) {
		compressor.Reset(w)
		return compressor, err
	})
	err = errors.Join(archive.AddFS(os.DirFS(directory)), archive.Close())
	return buffer.Bytes(), err
}

// unpackDirectory replaces directory with the files in data. No file can leave directory.
func unpackDirectory(directory string, data []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(directory), os.MkdirAll(directory, 0o700)); err != nil {
		return err
	}
	return os.CopyFS(directory, archive)
}
