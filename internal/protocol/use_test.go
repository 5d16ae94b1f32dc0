package protocol

import (
	"bytes"
	"slices"
	"testing"
)

// An earlier release reads a message up to the fields that it knows, and skips the rest.
func TestCreditOnlyLengthensAMessage(t *testing.T) {
	uses, replies := []Use{{7, 8}}, []Reply{{Tag: Tag{1}, Tail: Tail{2}, Answer: Confirmed}}
	plain, granted := Encode(&Answers{Replies: replies}), Encode(&Answers{Replies: replies, Credit: 9, Uses: uses})
	m, err := Decode(granted)
	if err != nil || m.(*Answers).Credit != 9 || !slices.Equal(m.(*Answers).Uses, uses) || !bytes.HasPrefix(granted, plain) {
		t.Errorf("got %+v, %v", m, err)
	}
	if m, err = Decode(Encode(&Submit{Sent: 9, Uses: uses})); err != nil || m.(*Submit).Sent != 9 || !slices.Equal(m.(*Submit).Uses, uses) {
		t.Errorf("got %+v, %v", m, err)
	}
}

func TestTheBusiestAreFoundByTheirSums(t *testing.T) {
	var uses []Use
	for provider := range uint32(2 * MaxUses) {
		uses = append(uses, Use{provider + 1, 10}, Use{0, 1})
	}
	if got := Busiest(uses); len(got) != MaxUses || got[0] != (Use{0, 2 * MaxUses}) {
		t.Errorf("got %v", got)
	}
}
