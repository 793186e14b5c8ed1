package presence

import "math"

// recipientClass is a share of an account's direct payments, which all go to one recipient with payerCount payers.
type recipientClass struct {
	share      float64
	payerCount int
}

// recipientClasses is the assumed mix of journal/remote-payments.md. The other payments' recipients do not recur.
var recipientClasses = []recipientClass{{0.4, 1}, {0.2, 5}, {0.1, 100}}

func (a attack) attackPayments() PaymentResult {
	result := PaymentResult{Phones: a.name, IdentifiedAfter: 1, Direct: a.intersectEvents(paymentCount), HiddenSenderOnce: a.intersectEvents(1)}
	for a.intersectEvents(result.IdentifiedAfter) < 0.5 {
		result.IdentifiedAfter++
	}
	// The target is present at each of its direct payments, and at a carried one by chance.
	target := computeBinomial(paymentCount, 1-CarriedShare+CarriedShare*a.share)
	result.Carried = computeTopOne(target, computeBinomial(paymentCount, a.share), a.rivalCount)
	result.HiddenSender = result.HiddenSenderOnce
	for _, class := range recipientClasses {
		result.HiddenSender += class.share * (a.attackRecipient(class) - result.HiddenSenderOnce)
	}
	return result
}

// attackRecipient returns the success for one payment whose sender is hidden. Among the phones that are present at it, the
// adversary names the one that was present at most of the recipient's other payments.
func (a attack) attackRecipient(class recipientClass) (topOne float64) {
	countPerPayer := int(math.Round(class.share * paymentCount))
	foreignCount, payerShare := (class.payerCount-1)*countPerPayer, min(float64(class.payerCount-1)/float64(a.Phones), 1)
	for ownCount, probability := range computeBinomial(paymentCount-1, class.share) {
		target := distribution{}.addWeighted(computeBinomial(foreignCount, a.share), ownCount, 1)
		rival := distribution{}.addWeighted(computeBinomial(foreignCount+ownCount, a.share), 0, a.share*(1-payerShare))
		if class.payerCount > 1 {
			rival = rival.addWeighted(computeBinomial(foreignCount+ownCount-countPerPayer, a.share), countPerPayer, a.share*payerShare)
		}
		topOne += probability * computeTopOne(target, rival, a.rivalCount)
	}
	return topOne
}
