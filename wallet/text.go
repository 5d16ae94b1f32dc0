package wallet

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// maxNameBytes bounds an owner's name, a request's reference and a caller's key.
const maxNameBytes = 128

func checkName(what, name string) error {
	if name == "" || len(name) > maxNameBytes || !utf8.ValidString(name) || strings.ContainsFunc(name, func(r rune) bool { return !unicode.IsPrint(r) }) {
		return invalid(fmt.Errorf("%s must be from 1 to %d bytes of printable text", what, maxNameBytes))
	}
	return nil
}

func checkOptional(what, name string) error {
	if name == "" {
		return nil
	}
	return checkName(what, name)
}

// normalName gives one spelling to names that differ only in the space around them, or in how their accents are encoded.
func normalName(name string) string { return norm.NFC.String(strings.TrimFunc(name, isInvisible)) }

// isInvisible is true of white space, and of such marks as a byte order mark or a soft hyphen.
func isInvisible(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) }

// CleanWord undoes what mail and spreadsheets do to a long word, such as an address or a
// payment's id. It drops white space, line ends and other characters that cannot be seen.
func CleanWord(pasted string) string {
	return strings.Join(strings.FieldsFunc(pasted, isInvisible), "")
}

// cleanLines is [CleanWord] for text in which a space counts, unless it is at the start or end of a line.
func cleanLines(pasted string) string {
	lines := strings.FieldsFunc(pasted, func(r rune) bool { return r != ' ' && isInvisible(r) })
	for i, line := range lines {
		lines[i] = strings.TrimSpace(line)
	}
	return strings.Join(lines, "")
}
