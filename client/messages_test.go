package client

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
)

func TestAMessagesHeadIsReadTogetherWithItsBody(t *testing.T) {
	from, to := io.Pipe()
	var sent []byte
	go func() {
		defer to.Close()
		for _, size := range []int{3, 0, 40, 11} {
			head, body := binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), bytes.Repeat([]byte{byte(size)}, size)
			sent = slices.Concat(sent, head, body)
			to.Write(head)
			to.Write(body)
		}
	}()
	var got []byte
	var reads []int
	r, buffer := &messageReader{ReadCloser: from}, make([]byte, 16)
	for n, err := r.Read(buffer); err == nil; n, err = r.Read(buffer) {
		got, reads = append(got, buffer[:n]...), append(reads, n)
	}
	if !bytes.Equal(got, sent) || !slices.Equal(reads, []int{8, 5, 16, 16, 13, 16}) {
		t.Errorf("reads of %v bytes gave %v", reads, got)
	}
}
