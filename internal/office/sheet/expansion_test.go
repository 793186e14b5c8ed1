package sheet

import (
	"archive/zip"
	"bytes"
	"compress/flate"
	"errors"
	"hash/crc32"
	"runtime"
	"strings"
	"testing"
)

// buildExpandingWorkbook returns a workbook whose shared strings are prefix, repeatCount times chunk, and suffix. It
// compresses chunk once, since flushed DEFLATE blocks can be concatenated. paddingSize is the size of an unused part.
func buildExpandingWorkbook(t *testing.T, prefix, chunk, suffix string, repeatCount, paddingSize int) []byte {
	header := zip.FileHeader{Name: "xl/strings.xml", Method: zip.Deflate}
	var compressed, output bytes.Buffer
	appendText := func(text []byte, count int, finish func(*flate.Writer) error) error {
		var blocks bytes.Buffer
		writer, _ := flate.NewWriter(&blocks, flate.BestCompression) // The level is valid.
		_, err := writer.Write(text)
		err = errors.Join(err, finish(writer))
		for range count {
			compressed.Write(blocks.Bytes())
			header.CRC32, header.UncompressedSize64 = crc32.Update(header.CRC32, crc32.IEEETable, text), header.UncompressedSize64+uint64(len(text))
		}
		return err
	}
	errs := []error{
		appendText([]byte(prefix), 1, (*flate.Writer).Flush), appendText([]byte(chunk), repeatCount, (*flate.Writer).Flush),
		appendText([]byte(suffix), 1, (*flate.Writer).Close),
	}
	header.CompressedSize64 = uint64(compressed.Len())
	base, archive := buildWorkbook(t, "<sheetData/>"), zip.NewWriter(&output)
	reader, err := zip.NewReader(bytes.NewReader(base), int64(len(base)))
	if err != nil {
		t.Fatal(err)
	}
	for _, file := range reader.File {
		if file.Name != header.Name {
			errs = append(errs, archive.Copy(file))
		}
	}
	padding := zip.FileHeader{Name: "xl/media/image", CompressedSize64: uint64(paddingSize), UncompressedSize64: uint64(paddingSize)}
	for partHeader, data := range map[*zip.FileHeader][]byte{&header: compressed.Bytes(), &padding: make([]byte, paddingSize)} {
		part, err := archive.CreateRaw(partHeader)
		if err == nil {
			_, err = part.Write(data)
		}
		errs = append(errs, err)
	}
	if err := errors.Join(append(errs, archive.Close())...); err != nil {
		t.Fatal(err)
	}
	return output.Bytes()
}

func TestGigabyteOfTextIsRefusedInLittleMemory(t *testing.T) {
	const maxAllocatedBytes = 256 << 20
	megabyte, cell := strings.Repeat("a", 1<<20), "<si><t>"+strings.Repeat("a", 1008)+"</t></si>"
	for name, test := range map[string]struct {
		prefix, chunk, suffix string
		paddingSize           int
	}{
		"one string in a 1 MB file": {"<sst><si><t>", megabyte, "</t></si></sst>", 0},
		// A picture makes the file large enough to pass the limit on its expansion.
		"one string in a 20 MB file":   {"<sst><si><t>", megabyte, "</t></si></sst>", 20 << 20},
		"many strings in a 20 MB file": {"<sst>", strings.Repeat(cell, 1024), "</sst>", 20 << 20},
	} {
		data := buildExpandingWorkbook(t, test.prefix, test.chunk, test.suffix, 1000, test.paddingSize)
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := ListTables(data, "")
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err == nil || allocated > maxAllocatedBytes {
			t.Errorf("%s (%d B) allocated %d MB and gave %v; expected an error within %d MB", name, len(data), allocated>>20, err, maxAllocatedBytes>>20)
		}
	}
}
