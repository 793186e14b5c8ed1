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
	fillMessage := func(message []byte, index int) {
		// The first byte of this store is the last of the salt.
		binary.BigEndian.PutUint32(message[SaltSize-1:], uint32(salt[SaltSize-1])<<24|(firstPosition+uint32(index)))
		*(*[InputSize]byte)(message[inputOffset:]) = [InputSize]byte(inputs[index*InputSize:])
	}
	var template [maxBlockCount * sha256.BlockSize]byte
	copy(template[:], salt[:])
	if hasKernel && count >= laneCount {
		template[tweakedSize] = 0x80
		binary.BigEndian.PutUint16(template[sha256.BlockSize-2:], 8*tweakedSize)
		var messages [laneCount][maxBlockCount * sha256.BlockSize]byte
		var results [laneCount][sha256.BlockSize]byte
		for lane := range messages {
			messages[lane] = template
		}
		for ; index+laneCount <= count; index += laneCount {
			for lane := range messages {
				fillMessage(messages[lane][:], index+lane)
			}
			hashLanes(&results, &messages, 1)
			for lane := range results {
				*(*[OutputSize]byte)(outputs[(index+lane)*OutputSize:]) = [OutputSize]byte(results[lane][:])
			}
		}
	}
	for ; index < count; index++ {
		fillMessage(template[:], index)
		digest := sha256.Sum256(template[:tweakedSize])
		copy(outputs[index*OutputSize:], digest[:OutputSize])
	}
}
