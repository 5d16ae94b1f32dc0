package gateway

import (
	"testing"

	"kestrel.example/kestrel/api"
)

// A validator of the next release may confirm the same bytes, and "invalid" is final.
func TestTrapA6ALaterFormatOfPaymentsIsNeverCalledInvalid(t *testing.T) {
	r := newRig(t)
	for format, want := range map[byte]api.Reason{
		0: api.Reason_REASON_WRONG_VERSION, 2: api.Reason_REASON_WRONG_VERSION,
		3: api.Reason_REASON_FORMAT_NOT_IN_USE, 255: api.Reason_REASON_FORMAT_NOT_IN_USE,
	} {
		for _, raw := range [][]byte{{format}, append([]byte{format}, r.payment().Encode()[1:]...)} {
			got := must(submit(t.Context(), r.provider(), raw))
			if streamed := r.streamAll([][]byte{raw}); got.Reason != want || streamed[0] != want || (got.Answer == api.Answer_ANSWER_TRY_AGAIN) != (format >= 3) {
				t.Errorf("format %d got %v and %v", format, got, streamed)
			}
		}
	}
	if r.core.count() != 0 {
		t.Error("one reached the core")
	}
}
