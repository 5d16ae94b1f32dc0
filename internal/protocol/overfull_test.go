package protocol

import (
	"bytes"
	"testing"
)

func TestOverfullComesAfterWhatOlderReleasesRead(t *testing.T) {
	usual, overfull := Encode(&Votes{Full: true}), Encode(&Votes{Full: true, Overfull: true})
	for want, frame := range map[bool][]byte{false: usual, true: overfull} {
		if m, err := Decode(frame); err != nil || m.(*Votes).Overfull != want || !bytes.HasPrefix(frame, usual) {
			t.Errorf("%x gave %+v, %v", frame, m, err)
		}
	}
}
