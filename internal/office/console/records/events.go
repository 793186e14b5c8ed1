package records

// Event is an entry of the log.
type Event struct {
	ID, Time                  int64
	UserName, Action, Subject string
}

// LogEvent appends to the log. Nothing changes or deletes an entry.
func (t *Tx) LogEvent(userName, action, subject string) error {
	return t.execute(`INSERT INTO events (user_name, action, subject) VALUES (?, ?, ?)`, userName, action, subject)
}

// ListEvents returns the latest count entries that contain text and have an ID below endID.
func (t *Tx) ListEvents(text string, endID int64, count int) ([]Event, error) {
	return queryRows(t, func(e *Event) []any { return []any{&e.ID, &e.Time, &e.UserName, &e.Action, &e.Subject} },
		`SELECT id, time, user_name, action, subject FROM events
		WHERE id < ? AND instr(lower(user_name || ' ' || action || ' ' || subject), lower(?)) ORDER BY id DESC LIMIT ?`, endID, text, count)
}
