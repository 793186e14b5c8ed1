package walletweb

import (
	"crypto/rand"
	"net/http"
	"net/url"

	"github.com/bilvana/mixledger/internal/wallet"
)

func (s *Server) changeMode(writer http.ResponseWriter, request *http.Request) {
	mode, err := wallet.ParseMode(request.FormValue("mode"))
	if err == nil {
		err = s.session.Settings.CheckPIN(request.FormValue("pin"))
	}
	if err != nil {
		s.redirectToDraft(writer, "mode", draft{Form: url.Values{"mode": {string(mode)}}}, err)
		return
	}
	s.redirectOrFail(writer, s.process.ChangeMode(request.Context(), mode), "settings", "saved", "1")
}

func (s *Server) changePIN(writer http.ResponseWriter, request *http.Request) {
	var err error
	if phrase := request.FormValue("phrase"); request.Form.Has("phrase") {
		if err = s.process.GetWallet().ResetPIN(phrase, readNewPIN(request)); err != nil {
			s.redirectToPhraseForm(writer, "pin", draft{Form: url.Values{"forgotten": {"1"}}, Err: err}, phrase)
			return
		}
	} else {
		err = s.session.Settings.ChangePIN(request.FormValue("pin"), readNewPIN(request))
	}
	s.redirectOrRetry(writer, err, "pin", "settings", "saved", "1")
}

func (s *Server) authorizePhrase(writer http.ResponseWriter, request *http.Request) {
	if err := s.session.Settings.CheckPIN(request.FormValue("pin")); err != nil {
		s.redirectToDraft(writer, "see-phrase", draft{}, err)
		return
	}
	token := rand.Text()
	s.phraseView.store(token, struct{}{})
	redirect(writer, "phrase", "token", token)
}

// showPhraseOnce uses up the token of authorizePhrase, so that Back and reload ask for the PIN again.
func (s *Server) showPhraseOnce(writer http.ResponseWriter, request *http.Request) {
	if _, ok := s.phraseView.take(request.FormValue("token")); !ok {
		redirect(writer, "see-phrase")
		return
	}
	s.showPhrase(writer, request)
}

// checkWipe returns an error unless the form confirms erasing. A blocked PIN or a lost passphrase does not prevent it:
// the money stays in the account, and the phone must be able to enrol again.
func (s *Server) checkWipe(request *http.Request) error {
	if settings := s.getSettings(); settings != nil && settings.HasPIN() && !settings.IsPINBlocked() {
		return settings.CheckPIN(request.FormValue("pin"))
	}
	if s.session == nil {
		if request.FormValue("confirmation") == "" {
			return newPageError("error.wipe_unticked")
		}
		return nil
	}
	if typed, err := wallet.ParseRequest(s.session.Currency, request.FormValue("confirmation")); err != nil || typed.Recipient != s.session.Account {
		return newPageError("error.wipe_unconfirmed")
	}
	return nil
}

func (s *Server) wipeWallet(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkWipe(request); err != nil {
		s.redirectToDraft(writer, "wipe", draft{}, err)
		return
	}
	s.language, s.session = s.selectCatalogue(request).Tag, nil
	s.drafts.removeAll()
	s.names.removeAll()
	if err := s.process.Wipe(); err != nil {
		s.redirectOrFail(writer, newPageError("wipe.incomplete", err), "")
		return
	}
	redirect(writer, "", "erased", "1")
}
