package archive

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrel.example/kestrel/internal/base/timing"
)

const (
	// A search reads blocks of up to blockBytes. In a bucket of two million outcomes, nearly all end within nearBytes of their first guess.
	blockBytes = 4 << 10
	nearBytes  = 64 << 10
	// A larger read is taken for part of a pass over the volume, and fetches aheadBytes.
	aheadBytes = 1 << 20
	// maxWindowBytes holds the windows of one job of questions. Beyond it the oldest go.
	maxWindowBytes = 144 << 20
	// maxForeseen bounds the requests that are under way for reads which have yet to come. Others wait.
	maxForeseen = 32
	// windowLife lets a question that took too long be answered at once when it is repeated.
	windowLife = 3 * timing.Recover
)

// A span is some bytes of a volume.
type span struct {
	volume   string
	from, to int64
}

// windows keep what has lately been fetched around each read, since a request to object storage takes tens of milliseconds however little it asks for.
// Whoever reads checks all that it gets against checksums, so a window is no more trusted than the service. They are safe for concurrent use.
type windows struct {
	fetch    func(span) ([]byte, error)
	foreseen chan struct{} // holds a token for each such request

	mu    sync.Mutex
	all   []*window // oldest first
	bytes int64
}

type window struct {
	span
	madeAt time.Time

	begun   atomic.Bool
	fetched chan struct{} // is closed once the rest has been set
	content []byte
	err     error
}

// await fetches a window, unless another goroutine has begun to. One that fails is dropped.
func (ws *windows) await(w *window) error {
	if !w.begun.Swap(true) {
		if w.content, w.err = ws.fetch(w.span); w.err != nil {
			ws.drop(func(other *window) bool { return other == w })
		}
		close(w.fetched)
	}
	<-w.fetched
	return w.err
}

func newWindows(fetch func(span) ([]byte, error)) *windows {
	return &windows{fetch: fetch, foreseen: make(chan struct{}, maxForeseen)}
}

// read returns bytes that the caller must not change.
func (ws *windows) read(s span, volumeSize int64) ([]byte, error) {
	w, _ := ws.around(s, volumeSize)
	if err := ws.await(w); err != nil {
		return nil, err
	}
	if s.to == w.to && s.to-s.from > blockBytes { // a pass does not come back
		ws.drop(func(other *window) bool { return other == w })
	}
	return w.content[s.from-w.from : s.to-w.from], nil
}

// around returns a window that has a span.
func (ws *windows) around(s span, volumeSize int64) (_ *window, isNew bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if i := slices.IndexFunc(ws.all, func(w *window) bool { return w.from <= s.from && s.to <= w.to && w.volume == s.volume }); i >= 0 {
		return ws.all[i], false
	}
	if s.to-s.from <= blockBytes {
		s.from, s.to = max(s.from-nearBytes, 0), min(s.to+nearBytes, volumeSize)
	} else {
		s.to = min(max(s.to, s.from+aheadBytes), volumeSize)
	}
	w := &window{span: s, madeAt: time.Now(), fetched: make(chan struct{})}
	for ws.all, ws.bytes = append(ws.all, w), ws.bytes+s.to-s.from; ws.bytes > maxWindowBytes; ws.all = slices.Delete(ws.all, 0, 1) {
		ws.bytes -= ws.all[0].to - ws.all[0].from
	}
	return w, true
}

// foresee begins to fetch the windows around some offsets. It gives up at the first failure, and leaves the rest to their readers.
func (ws *windows) foresee(volume string, volumeSize int64, offsets []int64) {
	var fresh []*window
	for _, offset := range offsets {
		if w, isNew := ws.around(span{volume, offset, min(offset+blockBytes, volumeSize)}, volumeSize); isNew {
			fresh = append(fresh, w)
		}
	}
	go func() {
		var failed atomic.Bool
		for _, w := range fresh {
			if ws.foreseen <- struct{}{}; failed.Load() {
				<-ws.foreseen
				return
			}
			go func() {
				defer func() { <-ws.foreseen }()
				if ws.await(w) != nil {
					failed.Store(true)
				}
			}()
		}
	}()
}

func (ws *windows) forget(volume string) {
	ws.drop(func(w *window) bool { return w.volume == volume })
}

func (ws *windows) dropOld() {
	ws.drop(func(w *window) bool { return time.Since(w.madeAt) > windowLife })
}

func (ws *windows) drop(unwanted func(*window) bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.all, ws.bytes = slices.DeleteFunc(ws.all, unwanted), 0
	for _, w := range ws.all {
		ws.bytes += w.to - w.from
	}
}
