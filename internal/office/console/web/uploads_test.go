package web

import (
	"net/http"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/office/console/records"
)

// buildPadding returns maxDirectSize bytes of blank lines.
func buildPadding() string { return strings.Repeat(strings.Repeat(" ", 1023)+"\n", maxDirectSize/1024) }

// buildLargeRegister returns a register with row that exceeds maxDirectSize.
func buildLargeRegister(row string) string {
	return "household,name,account\n" + row + "\n" + buildPadding()
}

func TestLargeUploadSurvivesARestartAndIsStoredOnce(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		s.stopRunner()
		jobPath := s.sendRequest("registrar", http.MethodPost, "/imports", "file", buildLargeRegister("H-1,Amal,100008")).require(http.StatusSeeOther).Header().Get("Location")
		s.requirePage("registrar", jobPath, "Processing the file")
		s.requirePage("registrar", "/imports/1/upload", "None of the rows")
		for range 2 { // The second time, the console was killed after it stored the rows, and before the job's end.
			s.startConsole()
			s.waitForJobs()
			s.stopRunner()
			s.update(func(tx *records.Tx) error {
				job, err := tx.GetLatestJob("/imports/1/upload")
				requireNoError(t, err)
				return tx.SetJobState(job.ID, records.JobPending, "")
			})
		}
		s.sendRequest("registrar", http.MethodGet, "/imports/1/upload").require(http.StatusSeeOther)
		s.requirePage("registrar", "/households/1", "Amal")
		s.sendRequest("registrar", http.MethodGet, "/imports/2").require(http.StatusNotFound)
	})
}

func TestLargeUploadShowsItsResultOnlyToItsAuthor(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.approveFirstPayout(10, 20)
		form, _ := buildPayout("", 10, 25)
		form[3] += buildPadding()
		s.submitForm("finance", "/payouts/1/correct", append([]string{"total", "36 XTS"}, form...)...)
		s.sendRequest("finance", http.MethodGet, "/payouts/1/upload").require(http.StatusUnprocessableEntity, "Correct w1", "the total differs").
			find(`action="(/payouts/1/correct)"`)
		s.sendRequest("auditor", http.MethodGet, "/payouts/1/upload").require(http.StatusNotFound)
		s.submitForm("finance", "/payouts/1/correct", form...)
		s.requirePage("finance", "/payouts/1", "Compared with the approved rows")
	})
}
