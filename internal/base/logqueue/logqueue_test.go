package logqueue

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledReaderBlocksNoWriteAndLearnsOfTheDroppedLines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, destination := io.Pipe()
		writer := NewWriter(destination)
		for range 1 + maxQueuedLines + 7 {
			_, _ = io.WriteString(writer, "entry\n")
			synctest.Wait()
		}
		if writer.Drain(time.Second) {
			t.Fatal("Drain succeeded although nothing was read")
		}
		time.AfterFunc(time.Second, func() { _ = destination.Close() })
		output, _ := io.ReadAll(reader)
		if count := strings.Count(string(output), "entry\n"); count != 1+maxQueuedLines || !strings.Contains(string(output), "count=7\n") {
			t.Fatalf("the reader got %d lines, starting with %.80q", count, output)
		}
	})
}
