package record

import (
	"compress/gzip"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
)

// Packet is one datagram on a phone's link, as seen at the phone.
type Packet struct {
	TimeMs int64
	Phone  uint32
	// Bytes includes the IP and UDP headers.
	Bytes  uint16
	Uplink bool
}

// WritePackets stores packets, which are in time order, as the PacketsFile of directory.
func WritePackets(directory string, packets []Packet) error {
	return WriteFile(filepath.Join(directory, PacketsFile), func(w io.Writer) error {
		compressor, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
		if err != nil {
			return err
		}
		_, _ = io.WriteString(compressor, "time_ms,phone,direction,bytes\n") // errors are sticky, and Close returns them
		directions := map[bool]string{true: "up", false: "down"}
		for _, packet := range packets {
			_, _ = fmt.Fprintf(compressor, "%d,%d,%s,%d\n", packet.TimeMs, packet.Phone, directions[packet.Uplink], packet.Bytes)
		}
		return compressor.Close()
	})
}

// VisitPackets calls visit for each row of the PacketsFile of directory. Every phone is below phoneCount.
func VisitPackets(directory string, phoneCount int, visit func(Packet)) error {
	file, err := os.Open(filepath.Join(directory, PacketsFile))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	decompressor, err := gzip.NewReader(file)
	if err == nil {
		err = parsePackets(decompressor, phoneCount, visit)
	}
	if err != nil {
		return fmt.Errorf("decode %s: %w", file.Name(), err)
	}
	return nil
}

func parsePackets(input io.Reader, phoneCount int, visit func(Packet)) error {
	reader := csv.NewReader(input)
	reader.FieldsPerRecord, reader.ReuseRecord = 4, true
	if _, err := reader.Read(); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	for line := 2; ; line++ {
		fields, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		timeMs, timeErr := strconv.ParseInt(fields[0], 10, 32)
		phone, phoneErr := strconv.ParseUint(fields[1], 10, 31)
		size, sizeErr := strconv.ParseUint(fields[3], 10, 16)
		if err := errors.Join(timeErr, phoneErr, sizeErr); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if int(phone) >= phoneCount || fields[2] != "up" && fields[2] != "down" {
			return fmt.Errorf("line %d: expected a phone below %d and direction up or down", line, phoneCount)
		}
		visit(Packet{timeMs, uint32(phone), uint16(size), fields[2] == "up"})
	}
}
