package walletweb

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/bilvana/mixledger/client"
	"github.com/bilvana/mixledger/internal/lab/inprocess"
	"github.com/bilvana/mixledger/internal/ledger"
	"github.com/bilvana/mixledger/internal/wallet"
	"github.com/bilvana/mixledger/internal/wallet/locale"
)

func TestWrongRowsAreCorrectedOnThePage(t *testing.T) {
	config := buildOfflineConfig()
	page := openPage(t, config)
	file := []byte("name;account;amount\nAmal;100105;5,50\n<i>Badr;100203;6,25\nCyra;100396;lots\nDina;none;8\nEmad;100493;1,00\n")
	page.openPath("list")
	page.submitForm("list", nil, file, "Row 3 <b><bdi><i>Badr", `name="account_3" value="100203"`, "Row 4", "Row 5")
	fields := map[string]string{"account_3": "١٠٠٢٠٢", "amount_3": "6,25", "account_4": "100396", "amount_4": "7.25"}
	page.submitForm("list", fields, nil, "Correct these rows", `name="amount_4" value="7.25"`, "Dina")
	form := page.body

	fields["omit_5"] = "on"
	page.submitForm("list", fields, []byte("name;account;amount\nFadi;100105;1\nGhada;100203;2\n"), "Ghada", `name="account_3" value="100203"`)
	page.body = form
	page.submitForm("list", fields, nil, "20.00 XTS", "not in your file", "Dina</bdi>: left out", "<bdi>Amal</bdi><br>100105")
	page.submitForm("confirm", nil, nil, "Badr</bdi><br>100202")
	var actual []string
	for _, row := range page.session.Client.ListPayments()[0].Rows {
		actual = append(actual, fmt.Sprint(row.Recipient, ":", row.Amount))
	}
	if expected := []string{"100105:550", "100202:625", "100396:725", "100493:100"}; !slices.Equal(actual, expected) {
		t.Errorf("rows = %v, expected %v", actual, expected)
	}
	for key, record := range must(config.Store.Load()) {
		if bytes.Contains(record, []byte("Amal")) {
			t.Errorf("record %s holds a name", key)
		}
	}
}

func TestRejectedRowKeepsItsNameWhenCorrected(t *testing.T) {
	inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
		page := openPage(t, n.GetPhoneConfig(0))
		page.submitForm("list", map[string]string{"name": "week", "rows": "account,amount,name\n100105,1,Amal\n600043,2,Badr"}, nil)
		page.submitForm("confirm", nil, nil)
		page.waitForText(n, "Partly paid")
		revision := wallet.ComputeRevision(must(page.session.Client.GetPayment("week")))
		page.openPath("pay?payment=week&row=1&revision="+revision, "Correct this row", "Badr")
		page.submitForm("pay", map[string]string{"recipient": "100202", "amount": "2"}, nil, "100202</b><br><bdi>Badr")
		page.submitForm("confirm", nil, nil, "Badr</bdi><br>100202", "Amal</bdi><br>100105")
	})
}

func TestRowWithAStrayQuoteCannotBeLeftOutWithTheRowsAfterIt(t *testing.T) {
	for _, lastName := range []string{"Cyra", `"`} {
		page := openPage(t, buildOfflineConfig())
		page.openPath("list")
		file := "name,account,amount\nAmal,100105,1\n\",100202,2\nBadr,100396,3\n" + lastName + ",100493,4\n"
		page.submitForm("list", nil, []byte(file), "quote")
		if page.submitForm("list", map[string]string{"omit_3": "on"}, nil); page.hasText(`id="confirm"`) || page.hasText("omit_3") {
			t.Errorf("the file can be paid without row 4:\n%s", page.body)
		}
	}
}

func TestConfirmedListWaitsForTheAccountAndContinues(t *testing.T) {
	for wait, expected := range map[time.Duration]string{0: "Waiting", authorizationTimeout: "Your PIN"} {
		inprocess.Run(t, 3, func(t *testing.T, n *inprocess.Network) {
			earlier := n.OpenPhone(0)
			n.ConfirmPayment(earlier, "earlier", 1, 1)
			must(0, earlier.Close())
			config := n.GetPhoneConfig(0)
			config.Credentials.Restored, config.Store = true, new(client.MemoryStore)
			page := openPage(t, config)
			must(0, page.session.Settings.ChangePIN("", wallet.NewPIN{First: testPIN, Second: testPIN}))
			page.submitForm("list", map[string]string{"name": "week", "rows": "account,amount\n" + ledger.FormatAccount(2) + ",1"}, nil)
			page.submitForm("continue", nil, nil, "Your PIN")
			page.submitForm("confirm", map[string]string{"pin": testPIN}, nil, "continues by itself")
			page.waitForText(n, "data-continue")
			page.requirePaymentCount(0)
			time.Sleep(wait)
			page.submitForm("continue", nil, nil, expected)
		})
	}
}

type outdatedClient struct{ wallet.Client }

func (outdatedClient) GetHealth() client.Health {
	return client.Health{NeedsUpdate: true, IsNetworkDown: true}
}

func TestEveryPageSaysThatAnUpdateIsNeeded(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.session.Client = outdatedClient{page.session.Client}
	for _, path := range []string{"", "scan", "request"} {
		page.openPath(path, "Update needed")
	}
}

type closedClient struct{ wallet.Client }

func (closedClient) GetHealth() client.Health {
	return client.Health{ResumesAt: time.Date(2027, 1, 11, 5, 0, 0, 0, time.UTC)}
}

func TestPagesSayWhenServiceResumesAndDoNotBlameTheSignal(t *testing.T) {
	page := openPage(t, buildOfflineConfig())
	page.session.Client = closedClient{page.session.Client}
	for _, catalogue := range locale.Catalogues {
		page.language = catalogue.Tag
		page.openPath("", catalogue.Format("connection.closed"), `datetime="2027-01-11T05:00:00Z"`)
	}
	page.language = "en"
	page.openPath("request")
	page.submitForm("request", map[string]string{"amount": "5"}, nil, "cannot get paid until the network opens")
	page.openPath("pay")
	page.submitForm("pay", map[string]string{"recipient": ledger.FormatAccount(5), "amount": "5"}, nil, "until the network opens, and up to an hour")
	page.submitForm("confirm", map[string]string{"method": "direct"}, nil, "within an hour after the network opens")
}
