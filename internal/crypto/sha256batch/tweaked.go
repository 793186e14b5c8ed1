package sha256batch

import (
	"crypto/sha256"
	"encoding/binary"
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
	if pairCount := (count - index) / 2; hasSHAExtensions && pairCount > 0 {
		hashTweakedPairs(&outputs[index*OutputSize], &inputs[index*InputSize], pairCount, salt, firstPosition+uint32(index))
		index += 2 * pairCount
	}
	var message [tweakedSize]byte
	for ; index < count; index++ {
		binary.BigEndian.PutUint32(message[SaltSize-1:], firstPosition+uint32(index)) // The salt overwrites the first byte.
		copy(message[:], salt[:])
		copy(message[inputOffset:], inputs[index*InputSize:])
		digest := sha256.Sum256(message[:])
		copy(outputs[index*OutputSize:], digest[:OutputSize])
	}
}
