package web

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
)

const (
	sessionCookie = "mixledger_session"
	logPageSize   = 200
)

var errInvitation = errors.New("this link has been used, or has expired; ask an administrator for a new one")

// FormatInvitationPath returns the path of the page on which the holder of the invitation token chooses a password.
func FormatInvitationPath(token string) string { return "/join?token=" + token }

func (c *call) getSessionToken() string {
	if cookie, err := c.request.Cookie(sessionCookie); err == nil {
		return cookie.Value
	}
	return ""
}

func (c *call) startSession(token string) error {
	http.SetCookie(c.writer, &http.Cookie{
		Name: sessionCookie, Value: token, Path: "/", HttpOnly: true, Secure: c.request.TLS != nil, SameSite: http.SameSiteStrictMode,
	})
	return c.redirect("/")
}

func (c *call) showHome() error {
	switch roles := c.user.Roles; {
	case roles.HasAny("finance", "auditor"):
		return c.redirect("/payouts")
	case roles.HasAny("registrar"):
		return c.redirect("/households")
	case !roles.HasAny("administrator"):
		return errors.New("the role amounts has no page of its own; ask an administrator to add the role registrar")
	}
	return c.redirect("/users")
}

func (c *call) showSignIn() error { return c.render("sign-in", page.Data{"Title": "Sign in"}) }

func (c *call) signIn() error {
	var token string
	err := c.signIns.getQueue(c.request.RemoteAddr).runInOrder(func() (err error) {
		token, err = c.store.SignIn(c.request.Context(), c.getField("name"), c.request.PostFormValue("password"))
		return err
	})
	if err != nil {
		return c.render("sign-in", page.Data{"Title": "Sign in", "Error": err})
	}
	return c.startSession(token)
}

func (c *call) signOut() error {
	if err := c.update(func(tx *records.Tx) error { return tx.DeleteToken(c.getSessionToken()) }); err != nil {
		return err
	}
	return c.redirect("/sign-in")
}

func (c *call) getInvitedUser(tx *records.Tx) (records.User, error) {
	user, err := tx.GetTokenUser(records.PurposeInvitation, c.getField("token"))
	if errors.Is(err, records.ErrNotFound) {
		return user, errInvitation
	}
	return user, err
}

func (c *call) showJoin() error {
	return c.view(func(tx *records.Tx) error {
		user, err := c.getInvitedUser(tx)
		if err != nil {
			return err
		}
		return c.render("join", page.Data{"Title": "Choose a password", "Name": user.Name})
	})
}

func (c *call) acceptInvitation() error {
	var token string
	err := c.update(func(tx *records.Tx) error {
		user, err := c.getInvitedUser(tx)
		if err != nil {
			return err
		}
		if err := tx.SetPassword(user.ID, c.request.PostFormValue("password")); err != nil {
			return err
		}
		token, err = tx.CreateToken(records.PurposeSession, user.ID)
		return errors.Join(err, tx.LogEvent(user.Name, "set a password", ""))
	})
	if err != nil {
		return err
	}
	return c.startSession(token)
}

func (c *call) showUsers() error {
	return c.view(func(tx *records.Tx) error {
		users, err := tx.ListUsers()
		if err != nil {
			return err
		}
		var edited records.User
		if index := slices.IndexFunc(users, func(user records.User) bool { return user.Name == c.getField("name") }); index >= 0 {
			edited = users[index]
		}
		return c.render("users", page.Data{"Title": "Staff", "Users": users, "Edited": edited})
	})
}

func (c *call) saveUser() error {
	user := records.User{Name: c.getField("name"), Roles: records.ParseRoles(c.request.PostForm["role"])}
	if user.Roles&records.RoleAPI != 0 && user.Roles != records.RoleAPI {
		return errors.New("the role api is for a program, and goes with no other role")
	}
	if text := c.getField("key"); text != "" {
		var key chain.Key
		if err := key.UnmarshalText([]byte(text)); err != nil {
			return fmt.Errorf("the approver's key is not what mixledger key show prints: %w", err)
		}
		user.ApproverKey = key.String()
	}
	err := c.update(func(tx *records.Tx) error {
		_, err := tx.GetUser(user.Name)
		if err == nil && c.getField("is_edit") == "" {
			return fmt.Errorf("the user %q exists; choose Edit to change that user", user.Name)
		}
		if id, err := tx.SaveUser(user); err != nil {
			return err
		} else if id == c.user.ID && user.Roles&records.RoleAdministrator == 0 {
			return errors.New("only another administrator can take that role from you")
		}
		if user, err = tx.GetUser(user.Name); err != nil {
			return err
		}
		return c.logEvent(tx, "set the roles of", fmt.Sprintf("%s to [%v], with the approver's key [%s]", user.Name, user.Roles, user.ApproverKey))
	})
	if err != nil {
		return err
	}
	return c.redirect("/users")
}

// resetUser logs action, and returns the only token that the form's user has from now on.
func (c *call) resetUser(purpose records.Purpose, action string) (user records.User, token string, err error) {
	err = c.update(func(tx *records.Tx) (err error) {
		if user, err = tx.GetUser(c.getField("name")); err != nil {
			return err
		}
		token, err = tx.ResetUser(purpose, user.ID)
		return errors.Join(err, c.logEvent(tx, action, user.Name))
	})
	return user, token, err
}

func (c *call) createAPIKey() error {
	user, token, err := c.resetUser(records.PurposeAPI, "replaced the API key of")
	if err != nil {
		return err
	}
	return c.render("secret", page.Data{"Title": "API key for " + user.Name, "Key": token})
}

func (c *call) inviteUser() error {
	user, token, err := c.resetUser(records.PurposeInvitation, "reset the password of")
	if err != nil {
		return err
	}
	scheme := "https://"
	if c.request.TLS == nil {
		scheme = "http://"
	}
	return c.render("secret", page.Data{"Title": "Link for " + user.Name, "Link": scheme + c.request.Host + FormatInvitationPath(token)})
}

func (c *call) showLog() error {
	endID, _ := strconv.ParseInt(c.getField("before"), 10, 64)
	return c.view(func(tx *records.Tx) error {
		events, err := tx.ListEvents(c.getField("text"), cmp.Or(endID, math.MaxInt64), logPageSize)
		if err != nil {
			return err
		}
		data := page.Data{"Title": "Log", "Events": events}
		if len(events) == logPageSize {
			data["EndID"] = events[logPageSize-1].ID
		}
		return c.render("log", data)
	})
}
