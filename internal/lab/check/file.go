package check

import (
	"bufio"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

// A history file is one gzip stream, whose trailer exposes damage and truncation.
// Inside are the magic line, the header and the events. Every number is a varint.
// Times count from the previous event, and payments and marks back from the latest,
// which keeps most numbers to a byte or two however long the history is.
const (
	magic        = "kestrel history 2\n"
	maxNoteBytes = 1 << 10
	bufferBytes  = 1 << 16
)

// A codec moves numbers to or from a file. Writing and reading share one
// description of the format, so the two cannot drift apart.
type codec struct {
	w   *bufio.Writer // or else r
	r   *bufio.Reader
	err error

	at       time.Duration
	events   Mark
	payments ID
}

type integer interface {
	~uint8 | ~uint32 | ~uint64 | ~int | ~int64
}

// offset writes or reads *v as its difference from base.
func offset[T integer](c *codec, v *T, base T) {
	if c.err != nil {
		return
	}
	if c.w != nil {
		_, c.err = c.w.Write(binary.AppendVarint(c.w.AvailableBuffer(), int64(*v)-int64(base)))
		return
	}
	var n int64
	n, c.err = binary.ReadVarint(c.r)
	*v = T(n + int64(base))
}

func number[T integer](c *codec, v *T) { offset(c, v, 0) }

// list writes or reads a slice of at most limit items.
func list[T any](c *codec, s *[]T, limit int, item func(*T)) {
	n := len(*s)
	if number(c, &n); c.err == nil && (n < 0 || n > limit) {
		c.err = fmt.Errorf("a list has %d items, and the limit is %d", n, limit)
	}
	for i := 0; i < n && c.err == nil; i++ {
		if i == len(*s) {
			*s = append(*s, *new(T))
		}
		item(&(*s)[i])
	}
}

func (c *codec) header(h *Header) {
	start := h.Start.UnixNano()
	number(c, &start)
	h.Start = time.Unix(0, start)
	number(c, &h.DoubtLimit)
	number(c, &h.ClockSlack)
	c.totals(&h.Opening)
}

func (c *codec) totals(t *Totals) {
	number(c, &t.Unspent)
	number(c, &t.Minted)
	number(c, &t.Redeemed)
	number(c, &t.Coins)
}

func (c *codec) coin(x *Coin) {
	offset(c, &x.Payment, c.payments)
	number(c, &x.Index)
}

func (c *codec) event(e *Event, startUnix int64) {
	number(c, &e.Op)
	ms := e.At.Milliseconds()
	offset(c, &ms, c.at.Milliseconds())
	e.At = time.Duration(ms) * time.Millisecond
	c.at = e.At
	clock := e.Clock.Milliseconds()
	offset(c, &clock, ms)
	e.Clock = time.Duration(clock) * time.Millisecond

	switch e.Op {
	case OpDeclare:
		number(c, &e.Payment.Kind)
		offset(c, &e.Payment.Expiry, startUnix+ms/1000)
		number(c, &e.Payment.Amount)
		list(c, &e.Payment.Inputs, MaxCoins, c.coin)
		number(c, &e.Payment.Outputs)
		c.payments++
	case OpSent, OpGaveUp:
		offset(c, &e.ID, c.payments)
	case OpAnswered, OpTold:
		offset(c, &e.ID, c.payments)
		number(c, &e.Answer)
	case OpLooked:
		offset(c, &e.Began, c.events)
		c.coin(&e.Coin)
		number(c, &e.State)
	case OpAudited:
		offset(c, &e.Began, c.events)
		c.totals(&e.Totals)
		c.flag(&e.Balanced)
	case OpMajority:
		number(c, &e.Majority)
	case OpFault:
		note := []byte(e.Note[:min(len(e.Note), maxNoteBytes)])
		list(c, &note, maxNoteBytes, func(b *byte) { number(c, b) })
		e.Note = string(note)
	}
	c.events++
}

func (c *codec) flag(b *bool) {
	n := 0
	if *b {
		n = 1
	}
	number(c, &n)
	*b = n == 1
}

// A Writer is a [Sink] that writes a history file.
type Writer struct {
	codec     codec
	zip       *gzip.Writer
	startUnix int64
	event     Event // the one being written; here, it costs no allocation
}

// NewWriter starts a history file. Any error is kept for [Writer.Close].
func NewWriter(out io.Writer, h Header) *Writer {
	zip, _ := gzip.NewWriterLevel(out, gzip.BestSpeed) // only an unknown level is an error
	w := &Writer{codec: codec{w: bufio.NewWriterSize(zip, bufferBytes)}, zip: zip, startUnix: h.Start.Unix()}
	_, w.codec.err = w.codec.w.WriteString(magic)
	w.codec.header(&h)
	return w
}

// Add implements [Sink].
func (w *Writer) Add(e Event) {
	w.event = e
	w.codec.event(&w.event, w.startUnix)
}

// Close ends the history, and leaves the underlying writer open.
func (w *Writer) Close() error { return errors.Join(w.codec.err, w.codec.w.Flush(), w.zip.Close()) }

// Read hands each event of a history file to the sink that open makes for its header.
func Read(in io.Reader, open func(Header) Sink) error {
	zip, err := gzip.NewReader(in)
	if err != nil {
		return fmt.Errorf("this is not a history file: %w", err)
	}
	return decode(bufio.NewReaderSize(zip, bufferBytes), open)
}

func decode(r *bufio.Reader, open func(Header) Sink) error {
	if line, _ := r.ReadSlice('\n'); string(line) != magic {
		return fmt.Errorf("the file starts with %.30q, not %q: check it with the kestrel-lab that wrote it", line, magic)
	}
	c := codec{r: r}
	var h Header
	c.header(&h)
	sink := open(h)
	for c.err == nil {
		if _, err := r.Peek(1); err == io.EOF {
			return nil
		}
		var e Event
		if c.event(&e, h.Start.Unix()); c.err == nil {
			sink.Add(e)
		}
	}
	return fmt.Errorf("the history is damaged or cut short at event %d: %w", c.events, c.err)
}

// File returns the verdict on a history file.
func File(path string) (Report, error) {
	file, err := os.Open(path)
	if err != nil {
		return Report{}, err
	}
	defer file.Close()
	return judgeStream(file)
}

func judgeStream(in io.Reader) (Report, error) {
	var checker *Checker
	err := Read(in, func(h Header) Sink {
		checker = New(h)
		return checker
	})
	if err != nil {
		return Report{}, err
	}
	return checker.Finish(), nil
}
