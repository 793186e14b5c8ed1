package approver

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/page"
)

// sendBankFile builds a settlement's bank file from what two approvers have signed and the ledger has redeemed. It takes
// nothing from the console on trust, so even the file's name has only what the approvers signed.
func (s *Server) sendBankFile(writer http.ResponseWriter, request *http.Request) error {
	ctx, path := request.Context(), "/approvals/"+request.PathValue("id")
	var encoded []byte
	if err := s.callConsole(ctx, http.MethodPost, path+"/bank", nil, &encoded); err != nil {
		return err
	}
	proposal, err := office.UnpackProposal(s.Genesis, encoded)
	if err == nil {
		err = proposal.VerifyPayeeApprovals(s.Genesis)
	}
	if err != nil {
		return err
	}
	client, err := api.Connect(ctx, s.Genesis, s.Key, s.APIAddresses, s.Dial)
	if err != nil {
		return err
	}
	defer client.Close()
	// This returns at once for a settlement that has executed, and never with a row whose outcome can still change.
	rejections, err := (&office.Office{Client: client, Key: s.Key, Timeout: callTimeout}).SubmitSettlement(ctx, proposal)
	if err != nil || !slices.Contains(rejections, "") {
		return cmp.Or(err, errors.New("the ledger has redeemed no row of this settlement, so the bank has nothing to pay"))
	}
	isRedeemed := make([]bool, len(rejections))
	for index, rejection := range rejections {
		isRedeemed[index] = rejection == ""
	}
	name := fmt.Sprintf("settlement %x of block %d", proposal.Salt, proposal.KnownHeight)
	table, err := page.BuildTable(request, name, func(output io.Writer) error {
		return proposal.WriteBankFile(output, amount.GetCurrency(s.Genesis), isRedeemed)
	})
	if err != nil {
		return err
	}
	// No file leaves unless its download is recorded, and nothing that can fail follows the record.
	var notice DownloadNotice
	if count, err := strconv.Atoi(request.PostFormValue("downloads")); err == nil {
		notice.ShownCount = &count
	}
	body, _ := json.Marshal(notice) // A number always encodes.
	if err := s.callConsole(ctx, http.MethodPost, path+"/download", body, nil); err != nil {
		return err
	}
	table.Send(writer)
	return nil
}
