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
	if hasKernel && count >= laneCount {
		hashTweakedLanes(&outputs[0], &inputs[0], count/laneCount, salt, firstPosition)
		index = count - count%laneCount
	}
	var message [tweakedSize]byte
	for copy(message[:], salt[:]); index < count; index++ {
		// The first byte of this store is the last of the salt.
		binary.BigEndian.PutUint32(message[SaltSize-1:], uint32(salt[SaltSize-1])<<24|(firstPosition+uint32(index)))
		copy(message[inputOffset:], inputs[index*InputSize:])
		digest := sha256.Sum256(message[:])
		copy(outputs[index*OutputSize:], digest[:OutputSize])
	}
}
