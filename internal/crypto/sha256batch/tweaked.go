package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Sizes in bytes for HashTweaked. The salt, a 3-byte position and an input fill one SHA-256 block.
const (
	SaltSize   = 20
	InputSize  = 32
	OutputSize = 16

	inputOffset = SaltSize + 3
	tweakedSize = inputOffset + InputSize
)

// HashTweaked writes to outputs, for each input i in inputs, the first OutputSize bytes of
// SHA-256(salt ‖ firstPosition + i ‖ input). The position is big-endian and must be below 2^24.
func HashTweaked(outputs []byte, salt *[SaltSize]byte, firstPosition uint32, inputs []byte) {
	count, index := len(inputs)/InputSize, 0
	outputs = outputs[:count*OutputSize]
	if hasAVX512 && count >= laneCount {
		hashTweakedLanes(&outputs[0], &inputs[0], count/laneCount, salt, firstPosition)
		index = count - count%laneCount
	}
	if index < count {
		hashTweakedInQueue(outputs[index*OutputSize:], salt, firstPosition+uint32(index), inputs[index*InputSize:])
	}
}

func hashTweakedInQueue(outputs []byte, salt *[SaltSize]byte, position uint32, inputs []byte) {
	var queue Queue
	var digests [laneCount][sha256.Size]byte
	var message [tweakedSize]byte
	copy(message[:], salt[:])
	for group := range slices.Chunk(outputs, laneCount*OutputSize) {
		count := len(group) / OutputSize
		for lane := range count {
			// The first byte of this store is the last of the salt.
			binary.BigEndian.PutUint32(message[SaltSize-1:], uint32(salt[SaltSize-1])<<24|position)
			copy(message[inputOffset:], inputs)
			queue.Add(&digests[lane], message[:])
			position, inputs = position+1, inputs[InputSize:]
		}
		queue.Flush()
		for lane := range count {
			copy(group[lane*OutputSize:], digests[lane][:OutputSize])
		}
	}
}
