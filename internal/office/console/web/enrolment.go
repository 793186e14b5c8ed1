package web

import (
	"encoding/base64"
	"errors"
	"fmt"
	"html/template"
	"io"
	"math/rand/v2"
	"net/http"
	"unicode/utf8"

	"github.com/bilvana/mixledger/internal/enrolment"
	"github.com/bilvana/mixledger/internal/office/console/page"
	"github.com/bilvana/mixledger/internal/office/console/records"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/qr"
)

const maxFrameSize = 4 << 20

// encodePictures returns the data URLs of the QR images that show code.
func encodePictures(code string) (urls []template.URL, _ error) {
	for _, part := range wallet.SplitCodeForPrint(code) {
		image, err := qr.EncodeForPrint(part)
		if err != nil {
			return nil, err
		}
		urls = append(urls, template.URL("data:image/png;base64,"+base64.StdEncoding.EncodeToString(image)))
	}
	return urls, nil
}

// readFrame responds with the code that the user's camera has shown up to this frame, or with nothing.
func (c *call) readFrame() error {
	frame, err := io.ReadAll(http.MaxBytesReader(c.writer, c.request.Body, maxFrameSize))
	if err != nil {
		return err
	}
	c.writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
	if text, err := qr.DecodeFrame(frame, rand.Uint32()); err == nil {
		_, _ = io.WriteString(c.writer, c.getAssembler().Add(text).Code) // The browser has gone.
	}
	return nil
}

// readPhoneRequest returns the request in the form's picture, or else in its field "code".
func (c *call) readPhoneRequest() (enrolment.Request, error) {
	code := c.getField("code")
	name, picture, err := c.readUpload()
	if name != "" && err == nil {
		code, err = qr.Decode(picture)
	}
	if err != nil {
		return enrolment.Request{}, err
	}
	return c.runner.Period.DecodeRequest(code)
}

func (c *call) showEnrolment() error { return c.renderEnrolment(nil) }

func (c *call) renderEnrolment(err error) error {
	return c.render("enrol", page.Data{"Title": "Enrol a household", "Invitation": c.runner.Period.EncodeInvitation(), "Error": err})
}

func (c *call) enrolHousehold() error {
	household := &records.Household{Reference: c.getField("reference"), Name: c.getField("name")}
	phone, err := c.readPhoneRequest()
	if err = errors.Join(err, checkHousehold(household)); err == nil {
		err = c.startJob(func(tx *records.Tx) (int64, error) {
			refusals, err := tx.SaveHouseholds([]*records.Household{household})
			if err := errors.Join(err, refusals[0]); err != nil {
				return 0, err
			}
			id, err := tx.AddJob(records.FormatHouseholdSubject(household.ID), records.JobGrantHousehold, household.ID)
			return id, errors.Join(err, tx.RequestGrants(0, []records.Grant{records.NewGrant(household.ID, phone)}), c.logEvent(tx, "enrolled", formatHousehold(*household)))
		})
	}
	if err != nil {
		return c.renderEnrolment(err)
	}
	return nil
}

func checkHousehold(household *records.Household) error {
	const maxSize = 256
	if household.Reference == "" || household.Name == "" || max(len(household.Reference), len(household.Name)) > maxSize {
		return fmt.Errorf("a household needs a reference and a name, each of at most %d bytes", maxSize)
	} else if !utf8.ValidString(household.Reference) {
		return errors.New("the household's reference is not UTF-8")
	}
	return nil
}
