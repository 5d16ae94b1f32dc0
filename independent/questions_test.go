package main

import (
	"bytes"
	"reflect"
	"testing"
)

func TestLookUpsOnAStreamAreWrittenAndRead(t *testing.T) {
	if got := encodeProtobuf(nil, request{Coins: []byte{9}, LookUp: 7}); !bytes.Equal(got, []byte{0x52, 1, 9, 0x58, 7}) {
		t.Errorf("wrote %x", got)
	}
	want := aside{true, true, []lookedUp{{7, []string{"COIN_STATE_ABSENT", "COIN_STATE_UNSPENT"}}}}
	for response, e := range map[string]encoding{
		"\x0a\x01\x00\x12\x01\x64\x28\x01\x58\x01\x62\x06\x08\x07\x12\x02\x02\x01":                                            inProtobuf,
		`{"takesRefs":true,"takesCoins":true,"lookUps":[{"lookUp":"7","states":["COIN_STATE_ABSENT","COIN_STATE_UNSPENT"]}]}`: inJSON,
	} {
		if got, err := e.decodeAside([]byte(response)); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s: read %v, %v", e.contentType, got, err)
		}
	}
}
