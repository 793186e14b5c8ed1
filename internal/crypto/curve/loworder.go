package curve

import (
	"encoding/hex"
	"slices"
)

// lowOrderPoints holds the u coordinates below 2^255 whose order on the curve or its twist divides 8:
// 0, 1, the two of order 8, p-1, p and p+1.
var lowOrderPoints = []string{
	"0000000000000000000000000000000000000000000000000000000000000000",
	"0100000000000000000000000000000000000000000000000000000000000000",
	"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
	"5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
	"ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
	"eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
}

// IsLowOrder reports whether X25519 with publicKey gives the all-zero output. It is not constant-time.
func IsLowOrder(publicKey [32]byte) bool {
	publicKey[31] &= 0x7f // RFC 7748 ignores the top bit.
	return slices.Contains(lowOrderPoints, hex.EncodeToString(publicKey[:]))
}
