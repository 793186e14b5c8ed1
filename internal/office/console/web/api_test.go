package web

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bilvana/mixledger/internal/office/console/records"
)

type object = map[string]any

// apiClient knows only a key and the OpenAPI description that the console serves.
type apiClient struct {
	*site
	key         string
	description object
}

func (s *site) startAPIClient() *apiClient {
	client := &apiClient{site: s, key: s.sendRequest("administrator", http.MethodPost, "/users/key", "name", "api").find(`id="key">(\w+)`)}
	requireNoError(s.t, json.Unmarshal(s.requirePage("", "/api/openapi.json").Body.Bytes(), &client.description))
	return client
}

// lookUp follows keys from value, and every reference on the way.
func (c *apiClient) lookUp(value any, keys ...string) object {
	result, _ := value.(object)
	if reference, isReference := result["$ref"].(string); isReference {
		result = c.lookUp(c.description, strings.Split(reference, "/")[1:]...)
	}
	if len(keys) == 0 {
		return result
	}
	return c.lookUp(result[keys[0]], keys[1:]...)
}

// requireSchema fails if value breaks schema, or has a property that schema does not describe.
func (c *apiClient) requireSchema(schema object, value any) {
	isValid := false
	switch value := value.(type) {
	case object:
		required, _ := schema["required"].([]any)
		isValid = schema["type"] == "object" && !slices.ContainsFunc(required, func(name any) bool { return value[name.(string)] == nil })
		for name, property := range value {
			if schema["properties"] == nil {
				c.requireSchema(c.lookUp(schema, "additionalProperties"), property)
			} else {
				c.requireSchema(c.lookUp(schema, "properties", name), property)
			}
		}
	case []any:
		isValid = schema["type"] == "array"
		for _, item := range value {
			c.requireSchema(c.lookUp(schema, "items"), item)
		}
	case string:
		choices, hasChoices := schema["enum"].([]any)
		pattern, _ := schema["pattern"].(string)
		isValid = schema["type"] == "string" && (!hasChoices || slices.Contains(choices, any(value))) && regexp.MustCompile(pattern).MatchString(value)
	case float64, int:
		isValid = schema["type"] == "integer"
	}
	if !isValid {
		c.t.Fatalf("%v does not fit the schema %v", value, schema)
	}
}

// callOperation makes the call with operationID twice, and requires equal responses. parameters lists names and values.
func (c *apiClient) callOperation(operationID string, body object, parameters ...string) response {
	c.t.Helper()
	for path, methods := range c.lookUp(c.description, "paths") {
		for method := range c.lookUp(methods) {
			operation := c.lookUp(methods, method)
			if operation["operationId"] != operationID {
				continue
			}
			for pair := range slices.Chunk(parameters, 2) {
				if placeholder := "{" + pair[0] + "}"; strings.Contains(path, placeholder) {
					path = strings.Replace(path, placeholder, url.PathEscape(pair[1]), 1)
				} else {
					path += "?" + url.Values{pair[0]: pair[1:]}.Encode()
				}
			}
			first, second := c.sendCall(operation, method, path, body), c.sendCall(operation, method, path, body)
			if first.getText() != second.getText() {
				c.t.Fatalf("%s responds with %s, and then with %s", operationID, first.Body, second.Body)
			}
			return second
		}
	}
	c.t.Fatalf("the description lacks %s", operationID)
	return response{}
}

func (c *apiClient) sendCall(operation object, method, path string, body object) response {
	var encoded bytes.Buffer
	if body != nil {
		requireNoError(c.t, json.NewEncoder(&encoded).Encode(body))
	}
	request := httptest.NewRequestWithContext(c.t.Context(), strings.ToUpper(method), fmt.Sprint(c.lookUp(c.description["servers"].([]any)[0])["url"], path), &encoded)
	request.Header.Set("Authorization", "Bearer "+c.key)
	result, status := c.serveRequest(c.server, request), "default"
	if result.Code == http.StatusOK {
		if status = "200"; body != nil {
			c.requireSchema(c.lookUp(operation, "requestBody", "content", "application/json", "schema"), body)
		}
	}
	var decoded any
	requireNoError(c.t, json.Unmarshal(result.Body.Bytes(), &decoded))
	c.requireSchema(c.lookUp(operation, "responses", status, "content", "application/json", "schema"), decoded)
	return result
}

func buildRows(householdsAndAmounts ...string) object {
	var rows []any
	for pair := range slices.Chunk(householdsAndAmounts, 2) {
		rows = append(rows, object{"household": pair[0], "amount": pair[1]})
	}
	return object{"rows": rows}
}

func TestClientOfTheDescriptionRunsAPayout(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		s.importHouseholds(3)
		s.approveFirstPayout(10)
		s.submitForm("finance", "/payouts/1/run")
		client, name := s.startAPIClient(), []string{"name", "2027/w02"}
		requireState := func(expected string, texts ...string) {
			s.waitForJobs()
			client.callOperation("getPayout", nil, name...).require(http.StatusOK, append(texts, `"state":"`+expected+`"`)...)
		}
		client.callOperation("getPayout", nil, name...).require(http.StatusNotFound)
		client.callOperation("createPayout", nil, name...).require(http.StatusOK, `"state":"draft"`)
		rows := buildRows("H-0", "10", "h-1", "20.00")
		client.callOperation("setRows", buildRows("H-1", "2", "H-2", "30"), name...).require(http.StatusOK)
		client.callOperation("setRows", rows, name...).require(http.StatusOK)
		client.callOperation("deleteRow", nil, append(name, "household", "H-2")...).require(http.StatusOK)
		client.callOperation("listRows", nil, append(name, "cursor", "100105")...).require(http.StatusOK, `[{"household":"H-1","account":"100105","amount":"20.00","status":"not approved"}]`)

		submission := object{"row_count": 2, "total": "30.00", "currency": "XTS"}
		client.callOperation("submitPayout", submission, name...).require(http.StatusOK, `"state":"checking"`)
		requireState("draft", "repeats the rows")
		submission["repeats"] = []any{"w1"}
		client.callOperation("submitPayout", submission, name...).require(http.StatusOK)
		requireState("waiting")
		client.callOperation("runPayout", nil, name...).require(http.StatusUnprocessableEntity, "not approved")
		client.callOperation("setRows", buildRows("H-1", "2000"), name...).require(http.StatusUnprocessableEntity, "has been submitted")
		s.approveRequest("rows", "2", "total", "30 XTS")
		requireState("payable")

		for range 2 { // The second time, the client replays all its calls.
			client.callOperation("createPayout", nil, name...).require(http.StatusOK)
			client.callOperation("setRows", rows, name...).require(http.StatusOK)
			client.callOperation("submitPayout", submission, name...).require(http.StatusOK)
			client.callOperation("runPayout", nil, name...).require(http.StatusOK, `"state":"busy"`)
			requireState("complete", `"paid":{"row_count":2,"total":"30.00"}`)
		}
		client.callOperation("listRows", nil, name...).require(http.StatusOK, `"amount":"20.00","status":"paid"`)
		s.requirePaid(20, 20, 0)
	})
}

func TestAPIRefusesBadInputWhole(t *testing.T) {
	runSite(t, 2, func(_ *testing.T, s *site) {
		s.importHouseholds(2)
		client, name := s.startAPIClient(), []string{"name", "w1"}
		client.callOperation("createPayout", nil, name...).require(http.StatusOK)
		for expected, body := range map[string]object{
			"is not enrolled":   buildRows("H-0", "10", "H-9", "10"),
			"listed twice":      buildRows("H-0", "10", "h-0", "10"),
			"expected one such": buildRows("H-0", "10", "H-1", "1,250"),
			"rows[1]":           buildRows("H-0", "10", "H-1", "1.255"),
			"rows[0]":           buildRows("H-0", "0"),
			"body is invalid":   {"rows": []any{object{"household": "H-0", "amount": 10}}},
			"unknown field":     {"row": nil},
		} {
			client.callOperation("setRows", body, name...).require(http.StatusUnprocessableEntity, expected)
		}
		client.callOperation("listRows", nil, name...).require(http.StatusOK, `"rows":[]`)
		client.callOperation("setRows", buildRows("H-0", "10"), name...).require(http.StatusOK)
		client.callOperation("submitPayout", object{"row_count": 1, "total": "1000", "currency": "XTS"}, name...).require(http.StatusUnprocessableEntity, "total differs")
		client.callOperation("submitPayout", object{"row_count": 1, "total": "10", "currency": "USD"}, name...).require(http.StatusUnprocessableEntity, "nothing is converted")

		for _, state := range []string{"checking", "declined"} { // A replayed call does not ask again.
			client.callOperation("submitPayout", object{"row_count": 1, "total": "10", "currency": "XTS"}, name...).require(http.StatusOK, state)
			s.waitForJobs()
			s.callInbox(0, http.MethodPost, "/requests/1/decline", "reason", "too early")
		}
	})
}

func TestAPINeedsACurrentKey(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		replaced, client := s.startAPIClient(), s.startAPIClient()
		client.callOperation("createPayout", nil, "name", "w1").require(http.StatusOK)
		s.sessions["key"] = client.key
		s.sendRequest("key", http.MethodGet, "/payouts").require(http.StatusSeeOther)
		s.submitForm("administrator", "/users", "name", "api", "role", "finance", "is_edit", "1")
		for _, client.key = range []string{"", s.sessions["finance"], replaced.key, client.key} {
			for _, operationID := range []string{"createPayout", "getPayout", "setRows", "listRows", "deleteRow", "submitPayout", "runPayout"} {
				client.callOperation(operationID, nil, "name", "w1").require(http.StatusForbidden)
			}
		}
	})
}

func TestAPINamesHouseholdsAfterACorrectionWithoutReferences(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		s.approveFirstPayout(10)
		statement := []string{"rows", "1", "total", "12 XTS"}
		s.submitForm("finance", "/payouts/1/correct", append(statement, "file", "account,amount\n100008,12\n")...)
		s.sendDraft("/payouts/1")
		s.approveRequest(statement...)
		s.startAPIClient().callOperation("listRows", nil, "name", "w1").require(http.StatusOK, `"household":"H-0","account":"100008","amount":"12.00"`)
	})
}

func TestAPIDoesNotAcknowledgeRowsThatAFileHasDisplaced(t *testing.T) {
	runSite(t, 1, func(_ *testing.T, s *site) {
		s.importHouseholds(1)
		client := s.startAPIClient()
		client.callOperation("createPayout", nil, "name", "w1")
		client.callOperation("setRows", object{"rows": []any{object{"household": "H-0", "amount": "25"}}}, "name", "w1").require(http.StatusOK)
		s.approveFirstPayout(10)
		client.callOperation("setRows", buildRows("H-0", "25"), "name", "w1").require(http.StatusUnprocessableEntity, "has been submitted")
		client.callOperation("submitPayout", object{"row_count": 1, "total": "25", "currency": "XTS"}, "name", "w1").
			require(http.StatusUnprocessableEntity, "approved with other rows")
	})
}

// refuseAPIPayout leaves /payouts/2, whose rows from the API repeat a paid payout, as a draft. It returns the draft's ID.
func (s *site) refuseAPIPayout(client *apiClient) (requestID string) {
	s.importHouseholds(3)
	s.approveFirstPayout(10, 20)
	client.callOperation("createPayout", nil, "name", "w2")
	client.callOperation("setRows", buildRows("H-0", "10", "H-1", "20"), "name", "w2").require(http.StatusOK)
	client.callOperation("submitPayout", object{"row_count": 2, "total": "30", "currency": "XTS"}, "name", "w2").require(http.StatusOK)
	s.waitForJobs()
	return s.requirePage("finance", "/payouts/2").find(`name="request" value="(\d+)"`)
}

func TestRowChangeOfTheAPIWithdrawsItsDraft(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		client := s.startAPIClient()
		requestID := s.refuseAPIPayout(client)
		client.callOperation("deleteRow", nil, "name", "w2", "household", "H-1").require(http.StatusOK)
		client.callOperation("setRows", buildRows("H-2", "20"), "name", "w2").require(http.StatusOK, `"state":"draft"`)
		s.sendRequest("finance", http.MethodPost, "/payouts/2/submit", "request", requestID, "repeats", "w1").require(http.StatusUnprocessableEntity)
		client.callOperation("submitPayout", object{"row_count": 2, "total": "30", "currency": "XTS", "repeats": []any{"w1"}}, "name", "w2").require(http.StatusOK)
		s.waitForJobs()
		s.approveRequest("rows", "2", "total", "30 XTS")
		s.submitForm("finance", "/payouts/2/run")
		s.requirePaid(10, 0, 20)
	})
}

// Release 0.5.0 changed the rows under an open draft.
func TestStoredDraftWithOtherRowsThanTheAPIsIsNotSent(t *testing.T) {
	runSite(t, 3, func(_ *testing.T, s *site) {
		requestID := s.refuseAPIPayout(s.startAPIClient())
		s.update(func(tx *records.Tx) error { _, err := tx.StageRow(2, "H-1", 21_00); return err })
		s.requireRefusal("has other rows", "finance", "/payouts/2/submit", "request", requestID, "repeats", "w1")
	})
}

func TestAPIBodyIsNothingOrOneDocument(t *testing.T) {
	runSite(t, 1, func(t *testing.T, s *site) {
		key := s.startAPIClient().key
		for body, expected := range map[string]int{"": http.StatusOK, "{}\n": http.StatusOK, "{} {}": http.StatusUnprocessableEntity} {
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/api/v1/payouts/w1", strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+key)
			request.ContentLength = -1 // It is chunked.
			s.serveRequest(s.server, request).require(expected)
		}
	})
}
