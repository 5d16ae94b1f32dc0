package client

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"time"
)

// A journal's file is a series of records:
//
//	record = kind u8 ‖ length u32 ‖ Unix time u64 ‖ check u32 ‖ value ‖ CRC-32C of the value u32 ‖ "\n"
//
// The check covers what is before it, and the record's place in the file. So a reader can find the next record after damage, and
// does not take a payment's bytes for one. The last byte tells a whole record from the zeroes that a power cut can leave.
// It also makes a release up to 1952eb96 call the file damaged, where it would else find it empty.
//
// Those releases wrote lines of text, in files that are named otherwise: a kind, the Unix time, and the value in base64.
const (
	recordHeadBytes = 1 + 4 + 8 + 4
	recordTailBytes = 4 + 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// appendRecord appends a record that will begin at some place in its file.
func appendRecord(dst []byte, place int64, kind byte, at int64, value []byte) []byte {
	start := len(dst)
	dst = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(append(dst, kind), uint32(len(value))), uint64(at))
	dst = append(binary.BigEndian.AppendUint32(dst, crc32.Update(uint32(place), castagnoli, dst[start:])), value...)
	return append(binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start+recordHeadBytes:], castagnoli)), '\n')
}

type recordHead struct {
	kind   byte
	length int64 // of the value
	at     int64
}

func (h recordHead) recordBytes() int64 { return recordHeadBytes + h.length + recordTailBytes }

func parseHead(head []byte, place int64) (_ recordHead, sound bool) {
	const checkAt = recordHeadBytes - 4
	h := recordHead{head[0], int64(binary.BigEndian.Uint32(head[1:])), int64(binary.BigEndian.Uint64(head[5:]))}
	return h, h.kind != 0 && binary.BigEndian.Uint32(head[checkAt:]) == crc32.Update(uint32(place), castagnoli, head[:checkAt])
}

// readValue reads what follows a head. It returns nil if that is damaged.
func (h recordHead) readValue(r io.Reader) ([]byte, error) {
	rest := make([]byte, h.length+recordTailBytes)
	if _, err := io.ReadFull(r, rest); err != nil || binary.BigEndian.Uint32(rest[h.length:]) != crc32.Checksum(rest[:h.length], castagnoli) {
		return nil, err
	}
	return rest[:h.length:h.length], nil
}

// paymentAt returns the value of the record at some place, or nil if there is no sound one.
func paymentAt(file *os.File, place, before int64) ([]byte, error) {
	if place < 0 || place > before-recordHeadBytes {
		return nil, nil
	}
	r, head := io.NewSectionReader(file, place, before-place), make([]byte, recordHeadBytes)
	if _, err := io.ReadFull(r, head); err != nil {
		return nil, err
	}
	if h, sound := parseHead(head, place); sound && h.kind == lineUnanswered && h.recordBytes() <= r.Size() {
		return h.readValue(r)
	}
	return nil, nil
}

func readJournalFile(path string, since time.Time, yield func(journalLine, error) bool) (goOn bool) {
	file, err := os.Open(path)
	if err != nil {
		return yield(journalLine{}, err)
	}
	defer file.Close()
	// found takes a line that was written at some time. Its value is nil if it is damaged, and where then says where.
	found := func(kind byte, at int64, value []byte, where func() string) bool {
		line := journalLine{kind: kind, value: value}
		line.findRef()
		if line.recent = max(at, line.ref.Expiry) >= since.Unix(); len(value) > 0 && (kind == lineConfirmed || kind == lineUnanswered || kind == lineTold) {
			goOn = yield(line, nil)
		} else if line.recent {
			goOn = yield(journalLine{}, fmt.Errorf("%s: %s: %w", path, where(), ErrJournalLine))
		}
		return goOn
	}
	read := readText
	if hasRecords, _ := filepath.Match(recordsPattern, filepath.Base(path)); hasRecords {
		read = readRecords
	}
	goOn = true
	if err := read(file, found); err != nil {
		return yield(journalLine{}, err)
	}
	return goOn
}

// unknownTime is that of a damaged line which may be of any time.
const unknownTime = 1<<63 - 1

type lineFinder func(kind byte, at int64, value []byte, where func() string) (goOn bool)

// readRecords says nothing of a last record that was torn, or is being written.
func readRecords(file *os.File, found lineFinder) error {
	end, err := writtenBytes(file)
	if err != nil {
		return err
	}
	r := bufio.NewReaderSize(io.NewSectionReader(file, 0, end), 64<<10)
	var place int64
	where := func() string { return fmt.Sprint("byte ", place) }
	for lost := false; place+recordHeadBytes <= end; {
		head, err := r.Peek(recordHeadBytes)
		if err != nil {
			return err
		}
		h, sound := parseHead(head, place)
		if !sound {
			if !lost && !found(0, unknownTime, nil, where) {
				return nil
			}
			lost, place = true, place+1
			_, _ = r.Discard(1) // which has been peeked at
			continue
		}
		if lost = false; place+h.recordBytes() > end {
			return nil
		}
		_, _ = r.Discard(recordHeadBytes)
		value, err := h.readValue(r)
		kind := h.kind
		if kind == lineKept && len(value) == 8 {
			kind = lineConfirmed
			value, err = paymentAt(file, int64(binary.BigEndian.Uint64(value)), place)
		}
		if err != nil || !found(kind, h.at, value, where) {
			return err
		}
		place += h.recordBytes()
	}
	return nil
}

// writtenBytes returns a file's length without any zeroes at its end.
func writtenBytes(file *os.File) (end int64, _ error) {
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	block := make([]byte, 4<<10)
	for end = info.Size(); end > 0; {
		block = block[:min(int64(len(block)), end)]
		end -= int64(len(block))
		if _, err := file.ReadAt(block, end); err != nil {
			return 0, err
		} else if written := len(bytes.TrimRight(block, "\x00")); written > 0 {
			return end + int64(written), nil
		}
	}
	return 0, nil
}

// readText reads the file of a release up to 1952eb96.
func readText(file *os.File, found lineFinder) error {
	lines, number := bufio.NewReader(file), 1
	where := func() string { return fmt.Sprint("line ", number) }
	for ; ; number++ {
		text, err := lines.ReadBytes('\n')
		if err == io.EOF { // a line without an end was torn, or is being written
			return nil
		} else if err != nil {
			return err
		}
		digits, encoded, _ := bytes.Cut(bytes.TrimSpace(text[1:]), []byte(" "))
		value, undecoded := base64.StdEncoding.AppendDecode(nil, encoded)
		at, err := strconv.ParseInt(string(digits), 10, 64)
		if err != nil {
			at = unknownTime
		}
		if err != nil || undecoded != nil {
			value = nil
		}
		if !found(text[0], at, value, where) {
			return nil
		}
	}
}
