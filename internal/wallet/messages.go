package wallet

import (
	"fmt"
	"time"

	"github.com/bilvana/mixledger/internal/ledger"
)

// The page and the commands share this wording. A payment without a proven outcome is never called failed: a user who
// read that would pay again in cash.

// FormatDuration rounds duration to the unit that a person would use.
func FormatDuration(duration time.Duration) string {
	switch {
	case duration < 2*time.Minute:
		return fmt.Sprintf("%d s", max(duration, 0).Round(time.Second)/time.Second)
	case duration < 2*time.Hour:
		return fmt.Sprintf("%d min", duration.Round(time.Minute)/time.Minute)
	case duration < 48*time.Hour:
		return fmt.Sprintf("%d h", duration.Round(time.Hour)/time.Hour)
	}
	return fmt.Sprintf("%d days", duration/(24*time.Hour))
}

// FormatTime writes a time in the device's time zone, and names the zone.
func FormatTime(instant time.Time) string { return instant.Local().Format("2 Jan 2006 15:04 MST") }

// FormatSender names the sender of an incoming payment.
func FormatSender(sender uint32) string {
	if sender == ledger.IssuerAccount {
		return "the issuer"
	}
	return ledger.FormatAccount(sender)
}

func (s Snapshot) describeProofAge(provenAt time.Time) string {
	switch {
	case provenAt.IsZero():
		return "Not checked yet"
	case s.Health.NetworkTime.IsZero():
		return "Verified on " + FormatTime(provenAt)
	}
	return "Verified " + FormatDuration(s.Health.NetworkTime.Sub(provenAt)) + " ago"
}

// DescribeBalanceAge says when the balance was proven, by network time.
func (s Snapshot) DescribeBalanceAge() string { return s.describeProofAge(s.Balance.Time) }

// DescribeIncomingAge says up to when the incoming payments are complete. Every payment renews the balance, but only
// a check renews them.
func (s Snapshot) DescribeIncomingAge() string { return s.describeProofAge(s.Balance.IncomingTime) }

// DescribeConnection summarises the connection and the path health.
func (s Snapshot) DescribeConnection() string {
	switch health := s.Health; {
	case s.IsOffline:
		return "Offline; nothing is sent"
	case health.Problem != "" && health.Ready:
		return "Connected, with a problem: " + health.Problem
	case health.Problem != "":
		return "Not connected: " + health.Problem
	case !health.Ready:
		return "Connecting"
	case health.Usage.RepliesReceived == 0:
		return "Connected; waiting for the first reply"
	case health.UsesFallback:
		return fmt.Sprintf("Connected over TCP, since UDP is blocked; %.0f%% of recent packets answered", 100*health.PathHealth)
	default:
		return fmt.Sprintf("Connected; %.0f%% of recent packets answered", 100*health.PathHealth)
	}
}

// DescribeTokenExpiry returns a reminder during the last weeks of the device token, and otherwise nothing.
func (s Snapshot) DescribeTokenExpiry() string {
	const reminderPeriod = 30 * 24 * time.Hour
	if s.Health.NetworkTime.IsZero() || s.TokenExpiry.Sub(s.Health.NetworkTime) > reminderPeriod {
		return ""
	}
	return "This wallet's device token expires on " + s.TokenExpiry.UTC().Format(time.DateOnly) + ". Ask a registrar to renew it."
}

// DescribeDataUsed returns the traffic since the wallet started, in both directions.
func (s Snapshot) DescribeDataUsed() string {
	byteCount := s.Health.Usage.BytesSent + s.Health.Usage.BytesReceived
	if byteCount < 1_000_000 {
		return fmt.Sprintf("%d kB since start", (byteCount+999)/1000)
	}
	return fmt.Sprintf("%.1f MB since start", float64(byteCount)/1e6)
}

// DescribeEstimate returns the expected wait for an outcome, or says that there is no basis for one.
func (s Snapshot) DescribeEstimate() string {
	if s.Health.Estimate <= 0 {
		return "No time estimate until the network answers."
	}
	return "Expected in about " + FormatDuration(s.Health.Estimate) + "."
}
