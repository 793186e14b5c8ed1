package approver

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/bilvana/mixledger/internal/ledger/amount"
	"github.com/bilvana/mixledger/internal/office"
	"github.com/bilvana/mixledger/internal/office/api"
	"github.com/bilvana/mixledger/internal/office/console/page"
)

// sendBankFile builds a settlement's bank file from what two approvers have signed and the ledger has redeemed. It takes
// nothing from the console on trust, so even the file's name is the block on which the approvers signed.
func (s *Server) sendBankFile(writer http.ResponseWriter, request *http.Request) error {
	ctx := request.Context()
	var encoded []byte
	if err := s.callConsole(ctx, http.MethodPost, "/approvals/"+request.PathValue("id")+"/bank", nil, &encoded); err != nil {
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
	return page.SendTable(writer, request, fmt.Sprintf("settlement of block %d", proposal.KnownHeight), func(output io.Writer) error {
		return proposal.WriteBankFile(output, amount.GetCurrency(s.Genesis), isRedeemed)
	})
}
