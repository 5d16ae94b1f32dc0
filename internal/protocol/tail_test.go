package protocol

import (
	"bytes"
	"reflect"
	"testing"
)

// An earlier release reads what it knows of a message, and skips the rest.
func TestAddedFieldsFollowTheBytesOfEarlierReleases(t *testing.T) {
	messages := func(n byte) []Message {
		ref := Ref{Tag{1}, Tail{n}, 2}
		return []Message{
			&Submit{Swaps: []Swap{{Ref: ref, Inputs: []Hash{{3}}, Outputs: []Hash{{4}}, Order: []byte{5}}}},
			&Ask{Refs: []Ref{ref.Short(), ref}},
			&Answers{Replies: []Reply{ref.Reply(Expired)}},
			&MoveReport{Number: 1, Owned: int(n)},
		}
	}
	for i, m := range messages(9) {
		frame := Encode(m)
		if got, err := Decode(frame); err != nil || !reflect.DeepEqual(got, m) || !bytes.HasPrefix(frame, Encode(messages(0)[i])) {
			t.Errorf("%+v is sent as %x, and comes back as %+v, %v", m, frame, got, err)
		}
	}
}
