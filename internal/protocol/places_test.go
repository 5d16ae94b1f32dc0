package protocol

import (
	"bytes"
	"reflect"
	"testing"
)

func TestNumbersAndPlacesFollowTheBytesThatEarlierReleasesRead(t *testing.T) {
	ref := Ref{Tag: Tag{1}, Tail: Tail{2}, Expiry: 3}
	swaps, places := []Swap{{Ref: ref, Inputs: []Hash{{4}}, Order: []byte{5}}}, []Places{{Frame: 6, At: []uint32{0, 7, MaxPlaces - 1}, Sum: 8}}
	for _, pair := range [][2]Message{
		{&Submit{Swaps: swaps, Sent: 1}, &Submit{Swaps: swaps, Sent: 1, Number: 9}},
		{new(Submit), &Submit{Number: 9}},
		{&Ask{Refs: []Ref{ref}, Patient: true}, &Ask{Refs: []Ref{ref}, Patient: true, Number: 9}},
		{new(Ask), &Ask{Number: 9}},
		{&Answers{Credit: 1}, &Answers{Credit: 1, Confirmed: places}},
		{new(Answers), &Answers{Confirmed: places}},
	} {
		frame := Encode(pair[1])
		if m, err := Decode(frame); err != nil || !reflect.DeepEqual(m, pair[1]) || !bytes.HasPrefix(frame, Encode(pair[0])) {
			t.Errorf("%+v is %x, and came back as %+v, %v", pair[1], frame, m, err)
		}
	}
}

// Two releases compare it, and would drop each other's confirmations.
func TestTheChecksumOfAReferenceNeverChanges(t *testing.T) {
	if sum := (&Ref{Tag: Tag{1, 15: 2}, Tail: Tail{3, 15: 4}, Expiry: 5}).Checksum(); sum != 0x13fe6e890145c544 {
		t.Errorf("it is %#x", sum)
	}
}
