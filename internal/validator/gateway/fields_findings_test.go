//go:build findings

package gateway

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"kestrel.example/kestrel/api/apiconnect"
	"kestrel.example/kestrel/internal/protocol"
)

// A missing index means 0, so a caller that forgets it is told of another coin than its own.
func TestAQuestionThatLacksItsIndexIsNotAnsweredAbsent(t *testing.T) {
	r := newRig(t)
	question := fmt.Sprintf(`{"coins": [{"payment": "%s", "owner": "%s", "value": "5"}]}`, r.payment().ID(), payer.Owner())
	response := must(r.as(protocol.Provider).Post(r.url+apiconnect.ProviderServiceCoinsProcedure, "application/json", strings.NewReader(question)))
	defer response.Body.Close()
	if answer := string(must(io.ReadAll(response.Body))); strings.Contains(answer, "COIN_STATE_ABSENT") {
		t.Errorf("the answer is %s", answer)
	}
}
