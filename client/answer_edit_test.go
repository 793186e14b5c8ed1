package client

import (
	"slices"
	"testing"

	"github.com/bilvana/mixledger/internal/base/textcode"
	"github.com/bilvana/mixledger/internal/mixnet/mix/message"
)

// balanceOracle is a carrier that has no key. It edits a reply code and reads HasViewKey of the owner's next code.
type balanceOracle struct {
	owner      *testPhone
	genuine    string
	probeCount int
}

// isParseError shows the owner the reply with edit applied to its ciphertext, and reports whether the plaintext failed to parse.
func (o *balanceOracle) isParseError(edit func(ciphertext []byte) []byte) bool {
	n := o.owner.n
	payload, err := textcode.Decode(BalanceReplyPrefix, o.genuine, 0)
	n.Require(err)
	start := len(payload) - message.AnswerSize + 1 + 1 + 16 // flags, a height below 128, nonce
	edited := slices.Concat(payload[:start], edit(slices.Clone(payload[start:])))
	_, _ = o.owner.AcceptReceiptCode(textcode.Encode(BalanceReplyPrefix, edited)) // The carrier does not see the result.
	next, err := o.owner.SignBalanceCode()
	n.Require(err)
	decoded, err := n.network.decodeRequestCode(next)
	n.Require(err)
	if o.probeCount++; !decoded.HasViewKey {
		_, err = o.owner.AcceptReceiptCode(o.genuine) // Resets the flag.
		n.Require(err)
	}
	return !decoded.HasViewKey
}

func TestCarrierLearnsNoBalanceFromEditedReplies(t *testing.T) {
	runWithEachAccountCount(t, func(n *testNetwork) {
		const spent, offset = 123_457, 1 + 1 + 1 + 32 // plaintext flags, account, sent count, sent accumulator
		owner, carrier := n.openOfflinePhone(0), n.connectPhone(1, lossless)
		owner.acceptReceipt(carrier.carry(owner.signCode("p", newOutput(7, spent), ""), StatusConfirmed, settleTimeout))
		query, err := owner.SignBalanceCode()
		n.Require(err)
		oracle := &balanceOracle{owner: owner, genuine: carrier.carry(query, StatusConfirmed, settleTimeout).ReceiptCode}

		// The byte after the balance's varint is a boolean, which cannot be 2.
		size := 1
		for size < 9 && !oracle.isParseError(func(data []byte) []byte { data[offset+size] ^= 2; return data }) {
			size++
		}
		t.Logf("after %d probes the carrier knows that the balance has %d digits in base 128", oracle.probeCount, size)

		// A varint that ends in zero is not minimal. The known higher digits are rewritten to keep the later fields aligned.
		plaintext := make([]byte, size+1)
		for index := size - 1; index >= 0; index-- {
			continuation := byte(0x80)
			if index == size-1 {
				continuation = 0
			}
			for guess := range byte(128) {
				isMatch := oracle.isParseError(func(data []byte) []byte {
					data[offset+index] ^= continuation | guess
					if index == 0 { // Parse a page: its two entry counts are the first two bytes of the balance.
						data[0] ^= 3
						data[offset+1] ^= plaintext[1]
						return data[:offset+2]
					}
					for later := index + 1; later <= size; later++ {
						if data[offset+later] ^= plaintext[later]; later > index+1 {
							data[offset+later] ^= 0x80
						}
					}
					return data
				}) != (index == 0)
				if isMatch {
					plaintext[index] = continuation | guess
					break
				}
			}
		}
		var recovered uint64
		for index := range size {
			recovered |= uint64(plaintext[index]&0x7f) << (7 * index)
		}
		if recovered == openingBalance-spent {
			t.Errorf("the carrier recovered the balance %d with %d probes, expected it to learn nothing", recovered, oracle.probeCount)
		}
	})
}

// The owner accepts the edited receipt code in both cases and sees no error.
func TestSellerLearnsNoMagnitudeFromAnEditedReceiptCode(t *testing.T) {
	runWithAccounts(t, smallAccountCount, func(n *testNetwork) {
		seller := n.connectPhone(9, lossless)
		flags := map[uint64]bool{}
		for account, remaining := range []uint64{10_000, 20_000} { // 2 and 3 bytes as a varint
			buyer := n.openOfflinePhone(uint32(account))
			buyer.acceptReceipt(seller.carry(buyer.signCode("first", newOutput(7, openingBalance-remaining-1), ""), StatusConfirmed, settleTimeout))
			carried := seller.carry(buyer.signCode("second", newOutput(9, 1), ""), StatusConfirmed, settleTimeout)
			payload, err := textcode.Decode(ReceiptCodePrefix, carried.ReceiptCode, 0)
			n.Require(err)
			const privateSize, sizeWithoutBalance = 80, 1 + 1 + 2 + 34 // frozen, height, window, received checkpoint
			payload[len(payload)-privateSize+sizeWithoutBalance+2] ^= 1
			carried.ReceiptCode = textcode.Encode(ReceiptCodePrefix, payload)
			buyer.acceptReceipt(carried)
			next, err := n.network.decodeRequestCode(buyer.signCode("third", newOutput(9, 1), ""))
			n.Require(err)
			flags[remaining] = next.HasViewKey
		}
		if flags[10_000] != flags[20_000] {
			t.Errorf("HasViewKey of the next payment code by balance is %v, expected equal values", flags)
		}
	})
}
