package wallet

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"

	"github.com/bilvana/mixledger/client"
)

// FormatBalance returns the account, its balance and the balance's age, for a terminal.
func (s Snapshot) FormatBalance() string {
	balance := "unknown"
	if s.Balance.Known {
		balance = s.Currency.FormatWithCode(s.Balance.Amount)
	}
	text := fmt.Sprintf("Account:   %s\nBalance:   %s (%s)\n", s.Account, balance, s.DescribeBalanceAge())
	if s.Balance.Frozen {
		text += "This account is frozen. Contact the office.\n"
	}
	return text
}

// FormatIncoming returns one line per verified incoming payment or debit by the office.
func (s Snapshot) FormatIncoming() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Incoming:  %s\n", s.DescribeIncomingAge())
	for _, incoming := range s.Incoming {
		switch amount := s.FormatAmount(incoming.Amount); incoming.Kind {
		case client.IncomingRedemption:
			fmt.Fprintf(&text, "Redeemed:  %s by the office", amount)
		case client.IncomingReversal:
			fmt.Fprintf(&text, "Reversed:  %s by the office", amount)
		default:
			fmt.Fprintf(&text, "Received:  %s from %s", amount, s.FormatSender(incoming.Sender))
		}
		fmt.Fprintf(&text, " in block %d", incoming.Height)
		if !incoming.Time.IsZero() {
			text.WriteString(", " + formatIncomingTime(incoming))
		}
		text.WriteByte('\n')
	}
	return text.String()
}

// formatIncomingTime returns the certified time of incoming, or the range that contains it.
func formatIncomingTime(incoming client.IncomingPayment) string {
	earliest, latest := FormatTime(incoming.EarliestTime), FormatTime(incoming.Time)
	if incoming.EarliestTime.IsZero() || earliest == latest {
		return latest
	}
	return earliest + " to " + latest
}

// FormatActivity returns the connection, the data used, and lines that add up to the balance.
func (s Snapshot) FormatActivity() string {
	var text strings.Builder
	fmt.Fprintf(&text, "Network:   %s\nData used: %s\n", s.DescribeConnection(), s.DescribeDataUsed())
	if reminder := s.DescribeTokenExpiry(); reminder != "" {
		fmt.Fprintln(&text, reminder)
	}
	for _, payment := range s.Payments {
		text.WriteString(FormatPayment(s.Summarize(payment)))
	}
	text.WriteString(s.FormatIncoming())
	if unlisted := s.FormatUnlisted(); unlisted != "" {
		fmt.Fprintf(&text, "Not listed: %s, earlier or not checked yet\n", unlisted)
	}
	text.WriteString(s.formatSales())
	return text.String()
}

// QuoteText returns a user's text as it is, or quoted if it holds a character that a terminal would act on.
func QuoteText(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !unicode.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// FormatNotice returns the label and the detail of a status.
func FormatNotice(notice Notice) string {
	if notice.PaidAt.IsZero() {
		return notice.Label + ". " + notice.Detail
	}
	return notice.Label + ", by " + FormatTime(notice.PaidAt) + ". " + notice.Detail
}

// FormatPayment returns one line with the status of a payment.
func FormatPayment(summary Summary) string {
	return fmt.Sprintf("Payment %s: %s to %s. %s\n", QuoteText(summary.Key), summary.FormatTotal(), summary.Recipients,
		FormatNotice(summary.Notice))
}

// FormatRows returns one line per row.
func (s Snapshot) FormatRows(rows []client.Row) string {
	var text strings.Builder
	for _, row := range rows {
		notice := s.DescribeRow(row)
		status := strings.TrimSuffix(notice.Label+": "+notice.Detail, ": ")
		fmt.Fprintf(&text, "%9s %14s  %s\n", row.Recipient.String(), s.Currency.Format(row.Amount), status)
	}
	return text.String()
}
