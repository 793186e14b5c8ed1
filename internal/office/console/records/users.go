package records

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/ncruces/go-sqlite3"
	"golang.org/x/crypto/argon2"
	"golang.org/x/text/unicode/norm"
)

const (
	minPasswordLength = 8
	saltSize          = 16
	// After maxAttempts wrong passwords in a row, a user has one attempt per attemptInterval.
	maxAttempts     = 5
	attemptInterval = time.Minute
)

// Roles is a bit set of a user's permissions in the console. They are distinct from the roles of keys on the ledger.
type Roles uint8

// The roles. RoleAmounts adds the amounts to a registrar's page of a household.
const (
	RoleAdministrator Roles = 1 << iota
	RoleFinance
	RoleRegistrar
	RoleAmounts
	RoleAuditor
	RoleAPI
)

// RoleNames holds the name of the role 1 << index.
var RoleNames = []string{"administrator", "finance", "registrar", "amounts", "auditor", "api"}

// ParseRoles returns the set of the known roles in names.
func ParseRoles(names []string) (roles Roles) {
	for index, name := range RoleNames {
		if slices.Contains(names, name) {
			roles |= 1 << index
		}
	}
	return roles
}

// HasAny reports whether r has one of the roles in names.
func (r Roles) HasAny(names ...string) bool { return r&ParseRoles(names) != 0 }

func (r Roles) String() string {
	return strings.Join(slices.DeleteFunc(slices.Clone(RoleNames), func(name string) bool { return !r.HasAny(name) }), ", ")
}

// User is a member of staff. One without Roles cannot sign in.
type User struct {
	ID    int64
	Name  string
	Roles Roles
	// ApproverKey is the public key, in hexadecimal, with which the user's own computer approves, or empty.
	ApproverKey string
	// IsLocked marks a user with an ApproverKey whom no administrator has saved since a restore.
	IsLocked bool
}

const selectUser = `SELECT id, name, roles, coalesce(approver_key, ''), is_locked FROM users `

func (u *User) listFields() []any {
	return []any{&u.ID, &u.Name, &u.Roles, &u.ApproverKey, &u.IsLocked}
}

// ListUsers returns all users by name.
func (t *Tx) ListUsers() ([]User, error) {
	return queryRows(t, (*User).listFields, selectUser+`ORDER BY name`)
}

// GetUser returns the user with name.
func (t *Tx) GetUser(name string) (User, error) {
	return queryRow(t, (*User).listFields, selectUser+`WHERE name = ?`, name)
}

// GetApprover returns the user whose ApproverKey is key.
func (t *Tx) GetApprover(key string) (User, error) {
	return queryRow(t, (*User).listFields, selectUser+`WHERE approver_key = ?`, key)
}

// SaveUser adds user, or changes the one with the same name, and returns the ID. Taking all roles away also removes
// the approver's key. No password or token outlasts a time without roles, or a change of the role api.
func (t *Tx) SaveUser(user User) (int64, error) {
	if user.Name == "" {
		return 0, errors.New("the user's name is empty")
	}
	previous, err := t.GetUser(user.Name)
	if err != nil && !errors.Is(err, ErrNotFound) {
		return 0, err
	}
	if previous.Roles != 0 && user.Roles == 0 {
		user.ApproverKey = ""
	}
	id, err := queryValue[int64](t, `INSERT INTO users (name, roles, approver_key, is_locked) VALUES (?, ?, nullif(?, ''), ?)
		ON CONFLICT (name) DO UPDATE SET roles = excluded.roles, approver_key = excluded.approver_key, is_locked = excluded.is_locked
		RETURNING id`, user.Name, user.Roles, user.ApproverKey, user.IsLocked)
	if errors.Is(err, sqlite3.CONSTRAINT_UNIQUE) {
		return 0, errors.New("another user has this approver's key")
	} else if err == nil && (previous.Roles == 0 || user.Roles == 0 || (previous.Roles^user.Roles)&RoleAPI != 0) {
		err = t.replacePassword(id, nil)
	}
	return id, err
}

// Purpose says what the holder of a token may do.
type Purpose string

// The purposes. An invitation sets its user's password, once.
const (
	PurposeSession    Purpose = "session"
	PurposeInvitation Purpose = "invitation"
	PurposeAPI        Purpose = "api"
)

var tokenLifetimes = map[Purpose]time.Duration{
	PurposeSession: 10 * time.Hour, PurposeInvitation: 72 * time.Hour, PurposeAPI: 366 * 24 * time.Hour,
}

func hashToken(token string) []byte {
	hash := sha256.Sum256([]byte(token))
	return hash[:]
}

// CreateToken returns a new secret that identifies the user with userID.
func (t *Tx) CreateToken(purpose Purpose, userID int64) (string, error) {
	token, now := rand.Text(), time.Now()
	return token, errors.Join(t.execute(`DELETE FROM tokens WHERE expires_at <= ?`, now.Unix()),
		t.execute(`INSERT INTO tokens VALUES (?, ?, ?, ?)`, hashToken(token), purpose, userID, now.Add(tokenLifetimes[purpose]).Unix()))
}

// GetTokenUser returns the user of token, or ErrNotFound if it has expired or the user has no role.
func (t *Tx) GetTokenUser(purpose Purpose, token string) (User, error) {
	return queryRow(t, (*User).listFields, selectUser+`JOIN tokens ON user_id = id WHERE hash = ? AND purpose = ? AND expires_at > ? AND roles != 0`,
		hashToken(token), purpose, time.Now().Unix())
}

// DeleteToken invalidates token.
func (t *Tx) DeleteToken(token string) error {
	return t.execute(`DELETE FROM tokens WHERE hash = ?`, hashToken(token))
}

// ResetUser removes the password and all tokens of the user with userID, and returns a new token.
func (t *Tx) ResetUser(purpose Purpose, userID int64) (string, error) {
	if err := t.replacePassword(userID, nil); err != nil {
		return "", err
	}
	return t.CreateToken(purpose, userID)
}

// SetPassword removes all tokens of the user with userID, and sets the password.
func (t *Tx) SetPassword(userID int64, password string) error {
	if utf8.RuneCountInString(password) < minPasswordLength {
		return fmt.Errorf("the password must have at least %d characters", minPasswordLength)
	}
	return t.replacePassword(userID, hashPassword(password, []byte(rand.Text()[:saltSize])))
}

func (t *Tx) replacePassword(userID int64, hash []byte) error {
	return errors.Join(t.execute(`DELETE FROM tokens WHERE user_id = ?`, userID),
		t.execute(`UPDATE users SET password = ?, attempt_count = 0 WHERE id = ?`, hash, userID))
}

// hashPassword returns salt followed by the hash.
func hashPassword(password string, salt []byte) []byte {
	const passCount, memoryKiB, hashSize = 2, 19 << 10, 32
	return slices.Concat(salt, argon2.IDKey(norm.NFKC.Bytes([]byte(password)), salt, passCount, memoryKiB, 1, hashSize))
}

// ErrSignInRefused does not say whether the name exists.
var ErrSignInRefused = fmt.Errorf("the name or the password is wrong; after %d wrong passwords, wait a minute between attempts", maxAttempts)

// SignIn returns a new session of the user with name and password.
func (s *Store) SignIn(ctx context.Context, name, password string) (token string, err error) {
	select {
	case s.signInSemaphore <- struct{}{}:
	case <-ctx.Done():
		return "", ctx.Err()
	}
	defer func() { <-s.signInSemaphore }()
	var userID int64
	expected, now := make([]byte, saltSize), time.Now()
	// The attempt is counted before it is checked, so that concurrent ones cannot exceed the limit.
	err = s.Update(ctx, func(tx *Tx) error {
		return tx.tx.QueryRow(`UPDATE users SET attempt_count = attempt_count + 1, attempted_at = ?
			WHERE name = ? AND roles != 0 AND length(password) > 0 AND (attempt_count < ? OR attempted_at <= ?) RETURNING id, name, password`,
			now.Unix(), name, maxAttempts, now.Add(-attemptInterval).Unix()).Scan(&userID, &name, &expected)
	})
	isCorrect := subtle.ConstantTimeCompare(hashPassword(password, expected[:saltSize]), expected) == 1
	if errors.Is(err, ErrNotFound) {
		return "", ErrSignInRefused
	} else if err != nil {
		return "", err
	}
	err = s.Update(ctx, func(tx *Tx) (err error) {
		if !isCorrect {
			return tx.LogEvent(name, "gave a wrong password", "")
		}
		// No row matches if the password was replaced while it was being checked.
		if _, err := queryValue[int64](tx, `UPDATE users SET attempt_count = 0 WHERE id = ? AND password = ? RETURNING id`, userID, expected); err != nil {
			return ErrSignInRefused
		}
		token, err = tx.CreateToken(PurposeSession, userID)
		return errors.Join(err, tx.LogEvent(name, "signed in", ""))
	})
	if err == nil && !isCorrect {
		return "", ErrSignInRefused
	}
	return token, err
}
