package client

import (
	"encoding/json"
	"testing"
)

func TestJSONHoldsTheDisplayedAccountNumberAndNeverAnIndex(t *testing.T) {
	t.Parallel()
	encoded, err := json.Marshal(newOutput(0, 5))
	var decoded Output
	if err != nil || string(encoded) != `{"recipient":"100008","amount":5}` || json.Unmarshal(encoded, &decoded) != nil || decoded != newOutput(0, 5) {
		t.Errorf("the output is encoded as %s with error %v, and decoded as %+v", encoded, err, decoded)
	}
	for _, recipient := range []string{`100008`, `0`, `"42"`, `"100009"`} {
		if err := json.Unmarshal([]byte(`{"recipient":`+recipient+`}`), &decoded); err == nil {
			t.Errorf("recipient %s is decoded as %v, expected an error", recipient, decoded.Recipient)
		}
	}
}
