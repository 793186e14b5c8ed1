package blocksync

import (
	"bytes"
	"testing"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/consensus/protocol"
	"github.com/bilvana/mixledger/internal/storage/vfs"
)

func TestCandidateDownloadsShareAMemoryLimit(t *testing.T) {
	const candidateCount, chunkCount = 8, 100
	fs := vfs.NewMemory()
	c := NewClient(Config{Environment: new(manualClock), Snapshots: NewSnapshots(fs)}, nil)
	for index := range candidateCount {
		c.downloads = append(c.downloads, c.getDownload(protocol.ObjectID{Kind: protocol.ObjectCandidate, Number: 1, Hash: chain.Hash{byte(index)}}, protocol.MaxObjectSize))
	}
	memorySize := 0
	for _, d := range c.downloads {
		var expected []byte
		for index := range chunkCount {
			data := bytes.Repeat([]byte{d.id.Hash[0], byte(index)}, protocol.ChunkSize/2)
			expected = append(expected, data...)
			c.addChunk(d, 1, &protocol.Chunk{ChunkRequest: protocol.ChunkRequest{Object: d.id, Index: index}, Size: chunkCount * protocol.ChunkSize, Data: data})
		}
		if !d.isComplete() || !bytes.Equal(d.readContent(), expected) {
			t.Fatalf("candidate %d is incomplete, or has other content", d.id.Hash[0])
		}
		memorySize += len(d.chunks) * protocol.ChunkSize
	}
	if memorySize > maxDownloadedBytes {
		t.Errorf("the downloads hold %d bytes of memory, expected at most %d", memorySize, maxDownloadedBytes)
	}
	c.Close()
	if names, err := fs.ListFiles(); err != nil || len(names) > 0 {
		t.Errorf("ListFiles returned %v, %v; expected no scratch file", names, err)
	}
}
