package client

// InspectCode returns what a payment or balance code says, without carrying it. Its Status is empty, and its SaleID is
// the sale that it was signed for.
func (c *Client) InspectCode(code string) (Carried, error) {
	decoded, err := c.wallet.config.Network.decodeRequestCode(code)
	if err != nil {
		return Carried{}, err
	}
	described, err := decoded.describe()
	described.SaleID = decoded.saleID
	return described, err
}
