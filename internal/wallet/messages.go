package wallet

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

// The page and the commands share the wording of package locale. A payment without a proven outcome is never called
// failed: a user who read that would pay again in cash.

func (s Snapshot) getCatalogue() *locale.Catalogue { return cmp.Or(s.Catalogue, locale.English) }

func (s Snapshot) translate(key string, arguments ...any) string {
	return s.getCatalogue().Format(key, arguments...)
}

// SelectWaitKey returns key, whose message blames a lack of signal, or outside the service hours its counterpart.
func (s Snapshot) SelectWaitKey(key string) string {
	if s.Health.ResumesAt.IsZero() {
		return key
	}
	return key + "_closed"
}

// joinSentences skips empty sentences.
func joinSentences(sentences ...string) (text string) {
	for _, sentence := range sentences {
		text = strings.TrimSpace(text + " " + sentence)
	}
	return text
}

// FormatAmount writes minor units with the currency's code. Digits are grouped on the page, and not for scripts.
func (s Snapshot) FormatAmount(minorUnits uint64) string { return s.formatSignedAmount("", minorUnits) }

func (s Snapshot) formatSignedAmount(sign string, minorUnits uint64) string {
	text := s.Currency.FormatWithCode(minorUnits)
	if s.Catalogue == nil {
		return sign + text
	}
	return s.Catalogue.Isolate(sign + locale.GroupDigits(text))
}

// FormatCredit is FormatAmount with a plus sign.
func (s Snapshot) FormatCredit(minorUnits uint64) string {
	return s.formatSignedAmount("+", minorUnits)
}

// formatDuration rounds duration to the unit that a person would use.
func (s Snapshot) formatDuration(duration time.Duration) string {
	switch {
	case duration < 2*time.Minute:
		return s.translate("duration.seconds", int(max(duration, 0).Round(time.Second)/time.Second))
	case duration < 2*time.Hour:
		return s.translate("duration.minutes", int(duration.Round(time.Minute)/time.Minute))
	case duration < 48*time.Hour:
		return s.translate("duration.hours", int(duration.Round(time.Hour)/time.Hour))
	}
	return s.translate("duration.days", int(duration/(24*time.Hour)))
}

// FormatTime writes a time in the device's time zone, and names the zone. It has no word that needs translating.
func FormatTime(instant time.Time) string { return instant.Local().Format("2006-01-02 15:04 MST") }

// FormatSender names the sender of an incoming payment.
func (s Snapshot) FormatSender(sender client.Account) string {
	if sender.IsZero() {
		return s.translate("issuer")
	}
	return sender.String()
}

func (s Snapshot) describeProofAge(provenAt time.Time) string {
	switch {
	case provenAt.IsZero():
		return s.translate("age.unchecked")
	case s.Health.NetworkTime.IsZero() || !s.Health.Connected: // The clock may have stopped in a suspension.
		return s.translate("age.on", FormatTime(provenAt))
	}
	return s.translate("age.ago", s.formatDuration(s.Health.NetworkTime.Sub(provenAt)))
}

// DescribeBalanceAge says when the balance was proven, by network time.
func (s Snapshot) DescribeBalanceAge() string { return s.describeProofAge(s.Balance.Time) }

// DescribeIncomingAge says up to when the incoming payments are complete. Every payment renews the balance, but only
// a query renews them.
func (s Snapshot) DescribeIncomingAge() string { return s.describeProofAge(s.Balance.IncomingTime) }

// DescribeConnection summarises the connection and the path health.
func (s Snapshot) DescribeConnection() string {
	percentage := fmt.Sprintf("%.0f%%", 100*s.Health.PathHealth)
	switch health := s.Health; {
	case s.DescribeStop() != "":
		return s.DescribeStop()
	case s.IsCodesOnly:
		return s.translate("connection.codes_only")
	case s.IsOffline:
		return s.translate("connection.offline")
	case health.NeedsUpdate:
		return s.translate("connection.update_needed")
	case !health.ResumesAt.IsZero():
		return s.translate("connection.closed") + " " + FormatTime(health.ResumesAt)
	case health.IsNetworkDown:
		return s.translate("connection.network_down")
	case health.IsOverloaded:
		return s.translate("connection.overloaded")
	case health.IsUnanswered:
		return s.translate("connection.unanswered")
	case health.Problem != "" && health.Ready:
		return s.translate("connection.degraded", health.Problem)
	case health.Problem != "":
		return s.translate("connection.problem", health.Problem)
	case !health.Ready:
		return s.translate("connection.connecting")
	case health.Usage.RepliesReceived == 0:
		return s.translate("connection.first_reply")
	case health.UsesFallback:
		return s.translate("connection.fallback", percentage)
	default:
		return s.translate("connection.healthy", percentage)
	}
}

// DescribeTokenExpiry returns a reminder from the last weeks of the device token on, or once the entries refuse
// it, and otherwise nothing.
func (s Snapshot) DescribeTokenExpiry() string {
	const reminderPeriod = 30 * 24 * time.Hour
	now := cmp.Or(s.Health.NetworkTime, time.Now()) // No entry tells its time to a phone with an expired token.
	if s.Health.IsTokenRefused {
		return s.translate("token_expired")
	}
	if s.IsCodesOnly || s.TokenExpiry.IsZero() || s.TokenExpiry.Sub(now) > reminderPeriod {
		return ""
	}
	if !now.Before(s.TokenExpiry) {
		return s.translate("token_expired")
	}
	return s.translate("token_expiry", s.TokenExpiry.UTC().Format(time.DateOnly))
}

// DescribeDataUsed returns the traffic since the wallet started, in both directions.
func (s Snapshot) DescribeDataUsed() string {
	byteCount := s.Health.Usage.BytesSent + s.Health.Usage.BytesReceived
	if byteCount < 1_000_000 {
		return s.translate("data.kilobytes", (byteCount+999)/1000)
	}
	return s.translate("data.megabytes", fmt.Sprintf("%.1f", float64(byteCount)/1e6))
}

// DescribeEstimate returns the expected wait for an outcome, or says that there is no basis for one.
func (s Snapshot) DescribeEstimate() string {
	if s.Health.Estimate <= 0 {
		return s.translate("estimate.none")
	}
	return s.translate("estimate.about", s.formatDuration(s.Health.Estimate))
}
