package h2

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
	"golang.org/x/net/http2"
)

// serve reads frames until the connection ends.
func (c *conn) serve() {
	c.mu.Lock()
	c.watchdog = time.AfterFunc(c.Silence, c.watch)
	_ = c.out.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: uint32(c.MaxStreams)},
		http2.Setting{ID: http2.SettingMaxFrameSize, Val: uint32(c.MaxFrameBytes)},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(c.WideWindowBytes)},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: uint32(c.maxHeaderBytes)},
	)
	c.flushSoon()
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.close()
	}()

	preface := make([]byte, len(http2.ClientPreface))
	_, err := io.ReadFull(c.socket, preface)
	for err == nil && string(preface) == http2.ClientPreface {
		frame, failure := c.reader.ReadFrame()
		if _, opens := frame.(*http2.MetaHeadersFrame); opens {
			c.awaitAbandoned()
		}
		err = c.take(frame, failure)
	}
	if errors.Is(err, http2.ErrFrameTooLarge) {
		err = http2.ConnectionError(http2.ErrCodeFrameSize)
	}
	if code, broken := errors.AsType[http2.ConnectionError](err); broken {
		c.mu.Lock()
		c.leave(http2.ErrCode(code))
		for _, s := range c.streams {
			s.end(errClosed)
		}
		c.flushSoon()
		c.mu.Unlock()
		time.Sleep(lingerTime)
	}
}

// awaitAbandoned lets the handlers of ended streams return before more begin. A peer that
// cancels each call at once could otherwise start them faster than they run, and each has a stack.
func (c *conn) awaitAbandoned() {
	const most, patience, poll = 64, 20 * time.Millisecond, time.Millisecond
	c.mu.Lock()
	defer c.mu.Unlock()
	for waited := time.Duration(0); c.handlers-len(c.streams) >= most && waited < patience; waited += poll {
		c.mu.Unlock()
		time.Sleep(poll)
		c.mu.Lock()
	}
}

var (
	errProtocol    = http2.ConnectionError(http2.ErrCodeProtocol)
	errFlowControl = http2.ConnectionError(http2.ErrCodeFlowControl)
)

// take handles a frame, or a failure to read one. An error ends the connection.
func (c *conn) take(frame http2.Frame, err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return errClosed
	}
	if c.heardAt = time.Now(); err == nil {
		err = c.takeFrame(frame)
	}
	if failure, ofStream := errors.AsType[http2.StreamError](err); ofStream {
		if s := c.streams[failure.StreamID]; s != nil {
			s.reset(failure.Code, errReset)
		} else {
			c.lastID = max(c.lastID, failure.StreamID)
			_ = c.out.framer.WriteRSTStream(failure.StreamID, failure.Code)
		}
		err = nil
	}
	if c.out.unwritten.Len() > maxUnwrittenBytes { // it asks for replies, and reads none
		return errClosed
	}
	c.flushSoon()
	return err
}

func (c *conn) takeFrame(frame http2.Frame) error {
	id := frame.Header().StreamID
	s := c.streams[id]
	if _, isSettings := frame.(*http2.SettingsFrame); !c.greeted && !isSettings {
		return errProtocol
	}
	c.greeted = true
	switch frame.(type) {
	case *http2.DataFrame, *http2.WindowUpdateFrame, *http2.RSTStreamFrame:
		if id > c.lastID && !c.leaving { // it has never been opened
			return errProtocol
		}
	}
	switch f := frame.(type) {
	case *http2.MetaHeadersFrame:
		return c.takeHeaders(f, s)
	case *http2.DataFrame:
		return c.takeData(f, s)
	case *http2.WindowUpdateFrame:
		defer c.out.wake()
		if id == 0 {
			return allow(&c.out.window, int64(f.Increment))
		} else if s != nil {
			return allow(&s.sendWindow, int64(f.Increment))
		}
	case *http2.RSTStreamFrame:
		if s != nil {
			s.end(errReset)
		}
	case *http2.SettingsFrame:
		if !f.IsAck() {
			return c.takeSettings(f)
		}
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = c.out.framer.WritePing(true, f.Data)
		}
	case *http2.GoAwayFrame:
		c.leave(http2.ErrCodeNo)
	case *http2.PushPromiseFrame:
		return errProtocol
	}
	return nil
}

func (c *conn) takeSettings(f *http2.SettingsFrame) error {
	const maxSettings = 32 // since one may visit every stream
	if f.NumSettings() > maxSettings || f.HasDuplicates() {
		return errProtocol
	}
	defer c.out.wake()
	defer c.out.framer.WriteSettingsAck()
	return f.ForeachSetting(func(setting http2.Setting) error {
		if err := setting.Valid(); err != nil {
			return err
		}
		switch setting.ID {
		case http2.SettingHeaderTableSize:
			c.out.encoder.SetMaxDynamicTableSize(setting.Val)
		case http2.SettingInitialWindowSize:
			growth := int64(setting.Val) - c.out.streamWindow
			c.out.streamWindow += growth
			for _, s := range c.streams {
				if err := allow(&s.sendWindow, growth); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (c *conn) takeHeaders(f *http2.MetaHeadersFrame, s *stream) error {
	refuse := func(code http2.ErrCode) error { return http2.StreamError{StreamID: f.StreamID, Code: code} }
	switch {
	case f.StreamID%2 == 0:
		return errProtocol
	case s != nil && f.StreamEnded() && !s.whole: // trailers, which no handler is shown
		return s.noteWhole()
	case s != nil:
		return refuse(http2.ErrCodeProtocol)
	case c.leaving, f.StreamID <= c.lastID && len(f.PseudoFields()) == 0: // they crossed GOAWAY, or are trailers that crossed the stream's end
		return nil
	case f.StreamID <= c.lastID:
		return errProtocol
	case len(c.streams) >= c.MaxStreams || c.handlers >= 2*c.MaxStreams:
		return refuse(http2.ErrCodeRefusedStream)
	}
	c.lastID, s = f.StreamID, c.newStream(f.StreamID)
	r := c.template.WithContext(s.ctx)
	if !parseRequest(r, f) {
		s.cancel()
		return refuse(http2.ErrCodeProtocol)
	}
	handler := c.handler
	if f.Truncated {
		handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge) })
	}
	r.Body, s.expected, s.response.bodiless = (*body)(s), r.ContentLength, r.Method == http.MethodHead
	expectsContinue := httpguts.HeaderValuesContainsToken(r.Header["Expect"], "100-continue") // the handler may change the headers
	c.streams[s.id] = s
	c.handlers++
	go s.run(handler, r)
	if f.StreamEnded() {
		return s.noteWhole()
	} else if expectsContinue {
		s.sendContinue()
	}
	return nil
}

// parseRequest reports whether the headers are those of a request.
func parseRequest(r *http.Request, f *http2.MetaHeadersFrame) bool {
	fields := f.RegularFields()
	values := make([]string, len(fields))
	r.Header = make(http.Header, len(fields)+1)
	for i, field := range fields {
		name := http.CanonicalHeaderKey(field.Name)
		if values[i] = field.Value; r.Header[name] == nil {
			r.Header[name] = values[i : i+1 : i+1]
		} else {
			r.Header[name] = append(r.Header[name], field.Value)
		}
	}
	r.Method, r.Host, r.RequestURI, r.ContentLength = f.PseudoValue("method"), f.PseudoValue("authority"), f.PseudoValue("path"), -1
	if lengths := r.Header["Content-Length"]; lengths != nil {
		length, err := strconv.ParseUint(lengths[0], 10, 63)
		if r.ContentLength = int64(length); err != nil || len(lengths) > 1 {
			return false
		}
	} else if f.StreamEnded() {
		r.ContentLength = 0
	}
	var err error
	r.URL, err = url.ParseRequestURI(r.RequestURI)
	return err == nil && r.Method != "" && f.PseudoValue("scheme") != ""
}

func (c *conn) takeData(f *http2.DataFrame, s *stream) error {
	if !c.spendWindow(int(f.Length)) {
		return errFlowControl
	}
	defer c.renewWindow()
	if s == nil { // it crossed the stream's end
		return nil
	} else if s.whole {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	} else if s.open -= int(f.Length); s.open < 0 {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	} else if s.received += int64(len(f.Data())); s.expected >= 0 && s.received > s.expected {
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeProtocol}
	}
	if s.keep(f.Data()); f.StreamEnded() {
		return s.noteWhole()
	}
	s.renewWindow()
	return nil
}
