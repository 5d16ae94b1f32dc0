package protocol

import (
	"bytes"
	"reflect"
	"testing"

	"kestrel.example/kestrel/internal/protocol/release"
)

func TestHintsAreSentFromTheirLevelOn(t *testing.T) {
	bare := Check{ID: 1, GroupSize: 2, Payments: [][]byte{{3}, {4, 5}}}
	hinted := bare
	hinted.Hints = [][]byte{{6}, {7, 8}}
	if frame := EncodeAt(release.Guards, &hinted); !bytes.Equal(frame, Encode(&bare)) {
		t.Errorf("before their level the frame is %x", frame)
	}
	if got, err := Decode(EncodeAt(release.Columns, &hinted)); err != nil || !reflect.DeepEqual(got, &hinted) {
		t.Errorf("it came back as %+v, %v", got, err)
	}
}
