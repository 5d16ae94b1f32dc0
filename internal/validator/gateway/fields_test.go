package gateway

import (
	"encoding/binary"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/money"
)

// wholeAnswer returns a response's headers, body and trailers, without the escapes of JSON.
func wholeAnswer(response *http.Response) string {
	defer response.Body.Close()
	body := must(io.ReadAll(response.Body))
	return strings.ReplaceAll(fmt.Sprint(response.Header, string(body), response.Trailer), `\`, "")
}

func enveloped(message string) io.Reader {
	return strings.NewReader(string(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message)))) + message)
}

// Bug 208.
func TestAMissingOrUnknownFieldIsRefusedByName(t *testing.T) {
	r := newRig(t)
	filled := strings.NewReplacer("HEX", `"`+money.ID{1}.String()+`"`, "OWNER", `"`+payer.Owner().String()+`"`, "ISSUER", `"`+r.issuer.String()+`"`)
	for _, test := range []struct{ path, message, field string }{
		{apiconnect.ProviderServiceOutcomesProcedure, `{"refs": [{"digest": HEX}]}`, "expiry"},
		{apiconnect.ProviderServiceOutcomesProcedure, `{"refs": [{"digest": HEX, "expiry": null}]}`, "expiry"},
		{apiconnect.ProviderServiceOutcomesProcedure, `{"refs": [{"digest": HEX, "Expiry": 5}]}`, "Expiry"},
		{apiconnect.ProviderServiceOutcomesProcedure, `{"refs": [{"expiry": 5}]}`, "digest"},
		{apiconnect.ProviderServiceOutcomesProcedure, `{"ref": [{"digest": HEX, "expiry": 5}]}`, "ref"},
		{apiconnect.ProviderServiceCoinsProcedure, `{"coins": [{"payment": HEX, "owner": OWNER, "amount": 5}]}`, "amount"},
		{apiconnect.ProviderServiceCoinsProcedure, `{"coins": [{"payment": HEX, "owner": OWNER, "value": 5, "idx": 1}]}`, "idx"},
		{apiconnect.ProviderServiceCoinsProcedure, `{"coins": [{"payment": HEX, "owner": OWNER}]}`, "value"},
		{apiconnect.ProviderServiceCoinsProcedure, `{"coins": [{"payment": HEX, "value": 5}]}`, "owner"},
		{apiconnect.ProviderServiceCoinsProcedure, `{"coins": [{"owner": OWNER, "value": 5}]}`, "payment"},
		{apiconnect.ProviderServiceInfoProcedure, `{"verbose": true}`, "verbose"},
		{apiconnect.ProviderServiceSubmitProcedure, `{}`, "payment"},
		{apiconnect.ProviderServiceSubmitProcedure, `{"payments": ["AQ=="]}`, "payments"},
		{apiconnect.ProviderServiceSubmitStreamProcedure, `{"payment": "AQ=="}`, "payment"},
		{apiconnect.AuditServiceRunAuditProcedure, `{"site": "a"}`, "site"},
		{apiconnect.AuditServiceLastAuditProcedure, `{"number": 1}`, "number"},
	} {
		caller, at, message := r.as(roleFor(test.path, protocol.Provider)), r.url+test.path, filled.Replace(test.message)
		expect := func(form, code string, response *http.Response) {
			if answer := wholeAnswer(response); !strings.Contains(answer, code) || !strings.Contains(answer, `field "`+test.field+`"`) {
				t.Errorf("%s of %s by %s got %s", test.path, test.message, form, answer)
			}
		}
		expect("gRPC", "Grpc-Status:[3]", must(caller.Post(at, "application/grpc+json", enveloped(message))))
		switch test.path {
		case apiconnect.ProviderServiceSubmitStreamProcedure:
			expect("Connect", "invalid_argument", must(caller.Post(at, "application/connect+json", enveloped(message))))
			continue
		case apiconnect.ProviderServiceSubmitProcedure, apiconnect.AuditServiceRunAuditProcedure:
		default:
			expect("GET", "invalid_argument", must(caller.Get(at+"?encoding=json&message="+url.QueryEscape(message))))
		}
		expect("POST", "invalid_argument", must(caller.Post(at, "application/json", strings.NewReader(message))))
	}
}

func TestAFieldThatIsMissingFromProtobufIsRefusedByName(t *testing.T) {
	c := newRig(t).provider()
	errs := map[string]error{}
	_, errs["expiry"] = c.Outcomes(t.Context(), connect.NewRequest(&api.OutcomesRequest{Refs: []*api.Ref{api.NewRef(money.Ref{})}}))
	_, errs["value"] = c.Coins(t.Context(), connect.NewRequest(&api.CoinsRequest{Coins: []*api.Coin{api.NewCoin(money.Coin{Output: money.Output{Owner: payer.Owner()}})}}))
	_, errs["payment"] = submit(t.Context(), c, nil)
	for field, err := range errs {
		if connect.CodeOf(err) != connect.CodeInvalidArgument || !strings.Contains(err.Error(), `field "`+field+`"`) {
			t.Errorf("without %s, the error is %v", field, err)
		}
	}
}

func TestAnAuthorityCoinsValueMayBeLeftOut(t *testing.T) {
	r := newRig(t)
	message := fmt.Sprintf(byteOrderMark+`{"coins": [{"payment": "%s", "owner": "%s", "index": 0, "keyVersion": 0}, {"payment": "%[1]s", "owner": "%[2]s", "index": 1, "keyVersion": 0}, {"payment": "%[1]s", "owner": "%[3]s", "index": 0, "key_version": 0, "value": 5}]}`+"\r\n", money.ID{1}, r.issuer, payer.Owner())
	response := must(r.as(protocol.Provider).Post(r.url+apiconnect.ProviderServiceCoinsProcedure, "application/json", strings.NewReader(message)))
	if answer := wholeAnswer(response); strings.Count(answer, "COIN_STATE_ABSENT") != 3 {
		t.Errorf("questions about two authority coins and a first output got %s", answer)
	}
}

// Bug 218. A provider's proxy may keep an answer to a GET, unless it is told not to. It would then call a spent coin unspent.
func TestNoAnswerAboutACoinMayBeCached(t *testing.T) {
	r := newRig(t)
	for path, status := range map[string]int{
		apiconnect.ProviderServiceCoinsProcedure:    http.StatusOK,
		apiconnect.ProviderServiceOutcomesProcedure: http.StatusOK,
		apiconnect.ProviderServiceInfoProcedure:     http.StatusOK,
		apiconnect.AuditServiceLastAuditProcedure:   http.StatusForbidden,
		"/nothing": http.StatusNotFound,
	} {
		response := must(r.as(protocol.Provider).Get(r.url + path + "?encoding=json&message=%7B%7D"))
		if answer := wholeAnswer(response); response.StatusCode != status || response.Header.Get("Cache-Control") != "no-store" {
			t.Errorf("a GET of %s got %s: %s", path, response.Status, answer)
		}
	}
}
