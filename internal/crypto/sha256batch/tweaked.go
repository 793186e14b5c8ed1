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
	if count-index >= minLaneCount {
		hashTweakedInQueue(outputs[index*OutputSize:], salt, firstPosition+uint32(index), inputs[index*InputSize:])
		return
	}
	// A proof is verified one node at a time, which would not repay the queue's allocation.
	var message tweakedMessage
	for ; index < count; index++ {
		digest := sha256.Sum256(message.encode(salt, firstPosition+uint32(index), inputs[index*InputSize:]))
		copy(outputs[index*OutputSize:], digest[:OutputSize])
	}
}

type tweakedMessage [tweakedSize]byte

// encode fills m with salt, position and the first input of inputs, and returns it.
func (m *tweakedMessage) encode(salt *[SaltSize]byte, position uint32, inputs []byte) []byte {
	binary.BigEndian.PutUint32(m[SaltSize-1:], position) // The salt overwrites the first byte.
	*(*[SaltSize]byte)(m[:]) = *salt
	*(*[InputSize]byte)(m[inputOffset:]) = [InputSize]byte(inputs)
	return m[:]
}

func hashTweakedInQueue(outputs []byte, salt *[SaltSize]byte, position uint32, inputs []byte) {
	var queue Queue
	var digests [laneCount][sha256.Size]byte
	var message tweakedMessage
	for group := range slices.Chunk(outputs, laneCount*OutputSize) {
		count := len(group) / OutputSize
		for lane := range count {
			queue.Add(&digests[lane], message.encode(salt, position, inputs))
			position, inputs = position+1, inputs[InputSize:]
		}
		queue.Flush()
		for lane := range count {
			copy(group[lane*OutputSize:], digests[lane][:OutputSize])
		}
	}
}
