package table

import "unsafe"

// Lists are lists of records that only grow, kept off the Go heap. With one for each part of a
// [Table] from which nothing is removed, they hold a value for each of its records, at that record's position.
type Lists[R Record] struct {
	pool  pool
	lists []list
}

type list struct {
	pages []pageID
	len   uint32
}

// NewLists returns n empty lists.
func NewLists[R Record](n int) *Lists[R] { return &Lists[R]{lists: make([]list, n)} }

// Close frees their memory. Any later use panics.
func (l *Lists[R]) Close() {
	l.pool.close()
	l.lists = nil
}

// Bytes returns the size of their pages.
func (l *Lists[R]) Bytes() int64 { return l.pool.bytes() }

// Append adds a record to the end of one list.
func (l *Lists[R]) Append(number int, r R) {
	to := &l.lists[number]
	if uintptr(to.len)*unsafe.Sizeof(r)%pageBytes == 0 {
		to.pages = append(to.pages, l.pool.get())
	}
	*l.record(number, to.len) = r
	to.len++
}

// At returns a record, or zeros if the list is shorter.
func (l *Lists[R]) At(number int, position uint32) (r R) {
	if position < l.lists[number].len {
		r = *l.record(number, position)
	}
	return r
}

func (l *Lists[R]) record(number int, position uint32) *R {
	offset := uintptr(position) * unsafe.Sizeof(*new(R))
	return (*R)(unsafe.Add(l.pool.at(l.lists[number].pages[offset/pageBytes]), offset%pageBytes))
}
