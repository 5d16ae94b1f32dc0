package gateway

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrel.example/kestrel/api"
)

func FuzzTheUsualMessageDecodesAsInTheLibrary(f *testing.F) {
	small, large := bytes.Repeat([]byte{7}, 300), bytes.Repeat([]byte{9}, slabBytes+1)
	for request, usual := range map[*api.SubmitStreamRequest]bool{
		{Payments: [][]byte{small, {}, large, small}, AgeMs: 70}: true,
		{Payments: slices.Repeat([][]byte{small, {1}}, 30)}:      true,
		{Payments: make([][]byte, api.MaxRequestItems+4)}:        false,
		{Payments: [][]byte{small}, AgeMs: 1, Padding: small}:    false,
	} {
		data, err := proto.Marshal(request)
		if err != nil || decodeUsual(data, new(api.SubmitStreamRequest)) != usual {
			f.Fatalf("a message of %d payments: want usual to be %t; error: %v", len(request.Payments), usual, err)
		}
		f.Add(data)
		f.Add(data[:len(data)-1])
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		got, want, buffer := new(api.SubmitStreamRequest), new(api.SubmitStreamRequest), bytes.Clone(data)
		if !decodeUsual(buffer, got) {
			return
		}
		clear(buffer) // the server reads the next message into it
		if err := proto.Unmarshal(data, want); err != nil || !proto.Equal(got, want) {
			t.Errorf("got %v, and the library %v with error %v", got, want, err)
		}
	})
}
