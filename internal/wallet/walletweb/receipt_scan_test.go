package walletweb

import (
	"testing"

	"github.com/bilvana/mixledger/internal/lab/inprocess"
)

func TestReceiptScannedFromHomeShowsANewPurchaseWithoutItsOldError(t *testing.T) {
	t.Parallel()
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		buyer, other, seller := openOfflinePage(t, n, 0), openOfflinePage(t, n, 2), openPage(t, n.GetPhoneConfig(1))
		request, _, scanPath := seller.startSale("2")
		code := buyer.signCode(request)
		buyer.submitForm("payment", map[string]string{"change": "send"}, nil, "it sent nothing")
		errorPath := buyer.path
		seller.pasteCode(scanPath, code)
		seller.waitForText(n, greenStatus)

		other.pasteCode("scan", seller.getCode(), "can still be paid")
		if buyer.pasteCode("scan", seller.getCode(), greenStatus); buyer.hasText(`id="revisited"`) {
			t.Errorf("the first scan of the receipt reads as a repeat:\n%s", buyer.body)
		}
		if buyer.openPath(errorPath, greenStatus); buyer.hasText("it sent nothing") {
			t.Errorf("the paid payment shows its earlier error:\n%s", buyer.body)
		}
	})
}
