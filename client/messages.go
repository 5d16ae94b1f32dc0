package client

import (
	"encoding/binary"
	"io"
	"net/http"

	"kestrel.example/kestrel/api/apiconnect"
)

// messageHeadBytes come before each of a stream's messages: its flags, and its length.
const messageHeadBytes = 5

// joiningHeads sends each of a stream's messages in one packet. Connect writes a message's head and
// its body apart, and the transport sends whatever one read gives it. For a lone payment that doubles the system calls at both ends.
type joiningHeads struct{ http.RoundTripper }

// RoundTrip implements [http.RoundTripper].
func (j joiningHeads) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path == apiconnect.ProviderServiceSubmitStreamProcedure {
		request = request.Clone(request.Context())
		request.Body = &messageReader{ReadCloser: request.Body}
	}
	return j.RoundTripper.RoundTrip(request)
}

// A messageReader gives a message's head together with the start of its body.
type messageReader struct {
	io.ReadCloser
	left int // of the present message's body
}

func (r *messageReader) Read(p []byte) (n int, err error) {
	if r.left == 0 {
		if len(p) < messageHeadBytes {
			return 0, io.ErrShortBuffer
		} else if n, err = io.ReadFull(r.ReadCloser, p[:messageHeadBytes]); err != nil {
			return n, err
		}
		r.left = int(binary.BigEndian.Uint32(p[1:]))
	}
	more := 0
	if rest := p[n:min(len(p), n+r.left)]; len(rest) > 0 {
		more, err = r.ReadCloser.Read(rest)
	}
	r.left -= more
	return n + more, err
}
