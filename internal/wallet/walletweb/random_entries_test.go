package walletweb

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"html"
	"net/http"
	"net/http/httptest"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bilvana/mixledger/internal/lab/phonenet"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
)

// maxEntrySteps bounds the questions and refusals of one entry.
const maxEntrySteps = 8

var (
	figurePattern   = regexp.MustCompile(`class="figure">([0-9.]+) XTS`)
	questionPattern = regexp.MustCompile(`(?s)id="earlier">(.*?)</div>`)
	listKeyPattern  = regexp.MustCompile(`value="(key:[^"]*)"`)
	listNamePattern = regexp.MustCompile(`, (\S+), rows in question|under the name (\S+);`)
)

// entry is one use of a command or a form by a debtModel.
type entry struct {
	debts  []*debt
	isList bool
	// name is the ID that the user types, or empty.
	name string
	// isTruthful keeps the user from mistaking a paid debt for a new one.
	isTruthful bool
}

func (e entry) listOutputs() (outputs []ledger.Output) {
	for _, owed := range e.debts {
		outputs = append(outputs, owed.getOutput())
	}
	return outputs
}

// enterPayment returns the total of the review that the user has confirmed, if it used the page.
func (m *debtModel) enterPayment(attempt entry) (reviewedTotal uint64, isReviewed bool) {
	if !attempt.isList && attempt.name != "" || m.drawChance(50) {
		m.enterByCommand(attempt)
		return 0, false
	}
	return m.enterByPage(attempt), true
}

// answersYes decides whether the user calls attempt a new debt after question. A wrong yes allows one more payment of
// each debt that the question has mentioned.
func (m *debtModel) answersYes(attempt entry, question string) bool {
	counts := m.countPayments()
	if !slices.ContainsFunc(attempt.debts, func(owed *debt) bool { return counts[owed] > 0 }) {
		return true
	}
	if attempt.isTruthful || !m.drawChance(25) {
		return false
	}
	// A command lists only the newest payments, and counts the others.
	isIncomplete := strings.Contains(question, "does not know all") || strings.Contains(question, "Further payments") || strings.Contains(question, ", ...")
	for _, owed := range attempt.debts {
		if isIncomplete || strings.Contains(question, " to "+ledger.FormatAccount(owed.recipient)) {
			owed.allowedCount = max(owed.allowedCount, counts[owed]+1)
		}
	}
	return true
}

// sendCommand passes command to the handler of the control socket, and repeats it while the wallet reads its history.
func (m *debtModel) sendCommand(command wallet.Command) (kind wallet.ErrorKind, message string) {
	m.network.WaitUntil("the wallet takes or refuses the command", 4*time.Hour, func() bool {
		response := httptest.NewRecorder()
		request := httptest.NewRequest(http.MethodPost, "/", bytes.NewReader(must(json.Marshal(command))))
		wallet.NewControlHandler(m.page.session, new(wallet.Updates)).ServeHTTP(response, request)
		if kind, message = "", ""; response.Code != http.StatusOK {
			kind, message = wallet.ErrorKind(response.Header().Get("Error-Kind")), response.Body.String()
		}
		isReading := kind == wallet.KindReadingHistory || kind == wallet.KindNotSynchronized
		if isReading {
			time.Sleep(phonenet.SlotLength / 2)
		}
		return !isReading
	})
	return kind, message
}

// enterByCommand sends the order of wallet pay or pay-list, and follows the advice of each refusal.
func (m *debtModel) enterByCommand(attempt entry) {
	order := wallet.Order{Key: attempt.name, Outputs: attempt.listOutputs(), IsList: attempt.isList, IsRetry: true}
	if attempt.name == "" && attempt.isList {
		order.NameListAfterFile("list.csv")
	} else if attempt.name == "" {
		order.Key, order.IsKeyNew, order.MayBeRerun, order.IsRetry = rand.Text(), true, true, false
	}
	for range maxEntrySteps {
		kind, message := m.sendCommand(wallet.Command{Action: wallet.ActionPay, Key: order.Key, Order: order})
		m.logStep("command %+v: %s %s", order, kind, message)
		isQuestion := kind == wallet.KindRepeatedList || kind == wallet.KindPaidSince || kind == wallet.KindRepeatedPayment
		names := listNamePattern.FindAllStringSubmatch(message, -1)
		switch {
		case isQuestion && m.answersYes(attempt, message):
			order.IsRepeat, order.PaysAgain, order.ContinuesLatestList = kind == wallet.KindRepeatedList, kind != wallet.KindRepeatedList, false
		case attempt.isList && len(names) > 0 && (!isQuestion || m.drawChance(60)):
			name := pickElement(m, names)
			order = wallet.Order{Key: strings.Trim(cmp.Or(name[1], name[2]), `"'`), Outputs: order.Outputs, IsList: true, IsRetry: true}
		case kind == wallet.KindRepeatedList:
			order.ContinuesLatestList = true
		case kind == wallet.KindNameInUse && m.drawChance(50):
			order.HasDefaultName = false
		case kind == wallet.KindNameInUse:
			order.Key, order.HasDefaultName = fmt.Sprint("renamed-", len(m.steps)), false
		case kind == wallet.KindCancelledRows:
			order.PaysCancelled = true
		case kind == wallet.KindForgottenKey, kind == "" && (attempt.isTruthful || m.drawChance(50)) && m.isForgotten(order.Key):
			m.sendCommand(wallet.Command{Action: wallet.ActionConfirmNewKeys})
		default:
			return
		}
	}
}

// isForgotten waits for the payment with key as a command does, and reports whether the ledger may have forgotten key.
func (m *debtModel) isForgotten(key string) bool {
	m.waitForOutcomes()
	payment, err := m.page.session.Client.GetPayment(key)
	return err == nil && wallet.CheckForgotten(payment) != nil
}

func (m *debtModel) submitEntryForm(attempt entry) {
	currency := m.page.session.Currency
	if output := attempt.debts[0].getOutput(); !attempt.isList {
		m.page.reviewPayment(ledger.FormatAccount(output.Recipient), currency.Format(output.Amount))
		return
	}
	file := []byte("account,amount\n")
	for _, output := range attempt.listOutputs() {
		file = fmt.Appendf(file, "%s,%s\n", ledger.FormatAccount(output.Recipient), currency.Format(output.Amount))
	}
	m.page.openPath("list")
	m.page.submitForm("list", map[string]string{"name": attempt.name}, file)
}

// enterByPage answers each review, and returns the total of the last one that it has confirmed.
func (m *debtModel) enterByPage(attempt entry) (reviewedTotal uint64) {
	m.logStep("page: list %v, name %q, rows %v", attempt.isList, attempt.name, attempt.listOutputs())
	m.submitEntryForm(attempt)
	for range maxEntrySteps {
		if strings.HasPrefix(m.page.path, "waiting") {
			m.network.WaitUntil("the wait ends", time.Hour, func() bool {
				time.Sleep(time.Second)
				m.page.updatePath(m.page.path)
				return !m.page.hasText(`id="waiting"`)
			})
			m.page.submitForm(strings.Replace(m.page.path, "waiting", "continue", 1), nil, nil)
			continue
		}
		fields, isConfirmed := m.answerReview(attempt)
		if !isConfirmed {
			break
		}
		reviewedTotal = must(strconv.ParseUint(strings.Replace(figurePattern.FindStringSubmatch(m.page.body)[1], ".", "", 1), 10, 64))
		m.logStep("confirm %d with %v", reviewedTotal, fields)
		m.page.submitForm("confirm", fields, nil)
	}
	return reviewedTotal
}

// answerReview returns the fields with which the user confirms the current page, if it is a review and the user does.
func (m *debtModel) answerReview(attempt entry) (fields map[string]string, isConfirmed bool) {
	if !m.page.hasText(`id="confirm"`) {
		return nil, false
	}
	fields = make(map[string]string)
	for _, name := range []string{"cancelled", "new_keys", "repeat", "paid_since"} {
		if m.page.hasText(`type="checkbox" name="` + name) {
			fields[name] = "on"
		}
	}
	match := questionPattern.FindStringSubmatch(m.page.body)
	if match == nil {
		return fields, true
	}
	isYes := m.answersYes(attempt, html.UnescapeString(match[1]))
	if !m.page.hasText(`id="new-list"`) {
		return fields, isYes
	}
	var choices []string
	if m.page.hasText(`id="same-list"`) {
		choices = append(choices, "same")
	}
	for _, key := range listKeyPattern.FindAllStringSubmatch(match[1], -1) {
		choices = append(choices, html.UnescapeString(key[1]))
	}
	if isYes {
		choices = []string{"new"}
	} else if len(choices) == 0 {
		return nil, false
	}
	fields["latest"] = pickElement(m, choices)
	return fields, true
}
