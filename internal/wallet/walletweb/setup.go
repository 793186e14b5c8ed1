package walletweb

import (
	"crypto/rand"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/chain"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

// A PIN, a passphrase or a recovery phrase never enters an address or a draft.

// addSetupRoutes adds the pages that work without a session, and the posts that can replace it.
func (s *Server) addSetupRoutes(routes *http.ServeMux) {
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /{$}":       s.readProcess(s.showStep),
		"GET /error":     s.readProcess(s.showForm("error")),
		"POST /language": s.changeProcess(s.setLanguage),

		"GET /restore":  s.readProcess(s.showPhraseForm("restore"), wallet.StepCreate),
		"POST /restore": s.readProcess(s.submitPhrase, wallet.StepCreate),
		"GET /choose":   s.readProcess(s.showForm("choose"), wallet.StepCreate),
		"GET /create":   s.readProcess(s.showCreation, wallet.StepCreate),
		"POST /create":  s.changeProcess(s.createWallet, wallet.StepCreate),
		"POST /unlock":  s.changeProcess(s.unlockWallet, wallet.StepUnlock),

		"GET /check-phrase":  s.readProcess(s.showPhraseQuestions, wallet.StepPhrase),
		"POST /check-phrase": s.changeProcess(s.confirmPhrase, wallet.StepPhrase),

		"GET /office":       s.readProcess(s.showEnrolment, wallet.StepEnrol, wallet.StepReady),
		"GET /office-scan":  s.readProcess(s.showForm("office-scan"), wallet.StepEnrol, wallet.StepReady),
		"POST /office-scan": s.changeProcess(s.acceptOfficeCode, wallet.StepEnrol, wallet.StepReady),

		"POST /mode": s.changeProcess(s.changeMode, wallet.StepReady),
		"GET /wipe":  s.readProcess(s.showForm("wipe"), wallet.StepUnlock, wallet.StepPhrase, wallet.StepEnrol, wallet.StepReady),
		"POST /wipe": s.changeProcess(s.wipeWallet, wallet.StepUnlock, wallet.StepPhrase, wallet.StepEnrol, wallet.StepReady),
	} {
		routes.Handle(pattern, handler)
	}
}

// showStep shows what the wallet needs next, so that an interrupted setup continues where it was.
func (s *Server) showStep(writer http.ResponseWriter, request *http.Request) {
	switch s.getStep() {
	case wallet.StepCreate:
		s.renderPage(writer, request, "welcome", nil)
	case wallet.StepUnlock:
		s.renderPage(writer, request, "unlock", s.process.NeedsPassphrase())
	case wallet.StepPhrase:
		s.showPhrase(writer, request)
	case wallet.StepEnrol:
		s.showEnrolment(writer, request)
	case wallet.StepReady:
		s.showHome(writer, request)
	}
}

func (s *Server) setLanguage(writer http.ResponseWriter, request *http.Request) {
	var err error
	s.language = locale.Select(request.FormValue("language")).Tag
	if settings := s.getSettings(); settings != nil {
		err = settings.SaveLanguage(s.language)
	}
	s.redirectOrFail(writer, err, "")
}

func (s *Server) submitPhrase(writer http.ResponseWriter, request *http.Request) {
	phrase := request.FormValue("phrase")
	credentials, err := client.RestoreCredentials(phrase)
	if err != nil {
		s.redirectToPhraseForm(writer, "restore", draft{Err: err}, phrase)
		return
	}
	stored := draft{RestoreID: rand.Text()}
	s.restored.store(stored.RestoreID, credentials)
	s.redirectToDraft(writer, "choose", stored, nil)
}

// redirectToPhraseForm shows stored on the named page of showPhraseForm, with the refused phrase.
func (s *Server) redirectToPhraseForm(writer http.ResponseWriter, name string, stored draft, phrase string) {
	draftID := s.drafts.add(stored)
	s.typedPhrase.store(draftID, phrase)
	redirect(writer, name, "draft", draftID)
}

// showPhraseForm fills in a refused phrase only in the response that follows its post, and not after Back or a reload.
func (s *Server) showPhraseForm(name string) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		phrase, _ := s.typedPhrase.take(request.FormValue("draft"))
		s.renderPage(writer, request, name, phrase)
	}
}

func (s *Server) showCreation(writer http.ResponseWriter, request *http.Request) {
	s.renderPage(writer, request, "create", s.process.NeedsPassphrase())
}

func readNewPIN(request *http.Request) wallet.NewPIN {
	return wallet.NewPIN{First: request.FormValue("new_pin"), Second: request.FormValue("new_pin_again")}
}

func (s *Server) createWallet(writer http.ResponseWriter, request *http.Request) {
	stored := s.drafts.find(request)
	credentials, isRestore := s.restored.get(stored.RestoreID)
	if stored.ID != request.FormValue("draft") || stored.RestoreID != "" && !isRestore { // A restore must not turn into a new wallet.
		s.redirectToDraft(writer, "", draft{}, newPageError("error.wrong_step"))
		return
	}
	mode, err := wallet.ParseMode(request.FormValue("mode"))
	if err != nil {
		s.redirectToDraft(writer, "choose", stored, err)
		return
	}
	choices := wallet.Choices{
		Mode: mode, Language: s.selectCatalogue(request).Tag,
		PIN: readNewPIN(request), Passphrase: request.FormValue("passphrase"),
	}
	if isRestore {
		choices.Credentials = &credentials
	}
	if err = newPageError("error.passphrases_differ"); choices.Passphrase == request.FormValue("passphrase_again") {
		err = s.process.Create(request.Context(), choices)
	}
	if err != nil && s.getStep() == wallet.StepCreate {
		stored.Form = url.Values{"mode": {string(mode)}}
		s.redirectToDraft(writer, "create", stored, err)
		return
	}
	s.drafts.removeAll()
	s.redirectOrFail(writer, err, "")
}

// redirectOrRetry leads to the page next, or shows err on the page form.
func (s *Server) redirectOrRetry(writer http.ResponseWriter, err error, form, next string, parameters ...string) {
	if err != nil {
		s.redirectToDraft(writer, form, draft{}, err)
		return
	}
	redirect(writer, next, parameters...)
}

func (s *Server) unlockWallet(writer http.ResponseWriter, request *http.Request) {
	err := s.process.Unlock(request.Context(), request.FormValue("passphrase"))
	if errors.Is(err, client.ErrWrongPassphrase) {
		err = newPageError("error.wrong_password")
	}
	s.redirectOrRetry(writer, err, "", "")
}

func (s *Server) showPhrase(writer http.ResponseWriter, request *http.Request) {
	s.renderPage(writer, request, "phrase", strings.Fields(s.process.GetWallet().Credentials.GetRecoveryPhrase()))
}

func (s *Server) showPhraseQuestions(writer http.ResponseWriter, request *http.Request) {
	s.renderPage(writer, request, "check-phrase", wallet.ListPhraseQuestions())
}

func (s *Server) confirmPhrase(writer http.ResponseWriter, request *http.Request) {
	var answers []string
	for _, number := range wallet.ListPhraseQuestions() {
		answers = append(answers, request.FormValue("word_"+strconv.Itoa(number)))
	}
	s.redirectOrRetry(writer, s.process.ConfirmPhrase(answers), "check-phrase", "")
}

type enrolmentView struct {
	Request string
	// Key is the account's public key, which the approvers of a key replacement compare.
	Key        string
	IsRestored bool
}

func (s *Server) showEnrolment(writer http.ResponseWriter, request *http.Request) {
	unlocked := s.process.GetWallet()
	s.renderPage(writer, request, "office", enrolmentView{
		Request: unlocked.Settings.GetEnrolmentRequest(), Key: chain.Key(unlocked.Credentials.GetAccountPublicKey()).String(),
		IsRestored: unlocked.Credentials.Restored && !unlocked.Credentials.Enrolled,
	})
}

func (s *Server) acceptOfficeCode(writer http.ResponseWriter, request *http.Request) {
	code, err := s.readCode(request)
	kind, previousRequest := wallet.FindOfficeCode(code), s.getSettings().GetEnrolmentRequest()
	if err == nil {
		err = s.process.AcceptOfficeCode(request.Context(), code)
	}
	switch {
	case err != nil && s.process.GetWallet() == nil:
		s.redirectOrFail(writer, err, "")
	case err != nil:
		s.redirectToDraft(writer, "office-scan", draft{}, err)
	case kind == wallet.OfficeInvitation && s.getSettings().GetEnrolmentRequest() == previousRequest:
		s.redirectToDraft(writer, "office", draft{}, newPageError("error.not_grant"))
	case kind == wallet.OfficeInvitation:
		redirect(writer, "office")
	case kind == wallet.OfficeGrant:
		redirect(writer, "", "granted", "1")
	default:
		redirect(writer, "")
	}
}
