package paylist

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A list that was typed, or written by a script, can be good CSV and yet not say what its writer meant. A stray quote mark joins
// cells or lines, and a delimiter without quotes splits a cell. This file finds the rows that can be read in a second way, which pays otherwise.

var (
	errQuoteMark = errors.New(`a quote mark (") there does not enclose one cell: write out what a ditto mark stands for, and remove any other, or save the file from a spreadsheet`)

	isNumber    = regexp.MustCompile(`^\d[\d.,'’\pZ]*$`).MatchString
	endsInDigit = regexp.MustCompile(`\d$`).MatchString
	// These are what can stand before and after a comma in an amount, as people type one. A dash or a currency may follow it.
	startOfAmount = regexp.MustCompile(`^\d+([.'’\pZ]\d{3})*$`)
	restOfAmount  = regexp.MustCompile(`^(\d|\d{2,3}(\.\d+)?)[-–./]*\pZ*(?:\p{Sc}|\pL{1,4}\.?)?$`)
)

// checkQuotes fails if a row's quote marks enclose another payee's line, or are two ditto marks.
func (l layout) checkQuotes(r row) error {
	if !strings.Contains(r.text, `"`) {
		return nil
	}
	var payees, dittos int
	for line := range strings.Lines(r.text) {
		var address, number bool
		for cell := range strings.SplitSeq(line, l.delimiter) {
			if cell = trim(cell); cell == `"` && strings.Contains(line, l.delimiter) {
				dittos++
			}
			cell = strings.Trim(cell, `"`)
			isAddress := strings.HasPrefix(strings.ToLower(cell), addressPrefix)
			address, number = address || isAddress, number || !isAddress && strings.ContainsAny(cell, "0123456789")
		}
		if address && number {
			payees++
		}
	}
	if payees > 1 || dittos > 1 && (strings.Contains(r.text, "\n") || len(r.cells) < len(l.headings.cells)) {
		return errQuoteMark
	}
	return nil
}

// A shape is what all the payees' rows show of how their writer fills a row.
type shape struct {
	fewestCells int
	// digitsBefore says that some cell before an amount ends in a digit.
	digitsBefore bool
}

func (l layout) shapeOf(rows []row) (s shape) {
	for i, r := range rows {
		if i == 0 || len(r.cells) < s.fewestCells {
			s.fewestCells = len(r.cells)
		}
		s.digitsBefore = s.digitsBefore || l.amount-1 != l.address && endsInDigit(r.cell(l.amount-1))
	}
	return s
}

// mayBeSplit reports whether a cell and the next could be one number with a comma in it.
func (l layout) mayBeSplit(r row, cell int) bool {
	start, rest := r.cell(cell), r.cell(cell+1)
	if l.delimiter != "," || !startOfAmount.MatchString(start) || !restOfAmount.MatchString(rest) {
		return false
	}
	if strings.Contains(l.headings.text, ", ") { // a writer who puts a space after every delimiter puts none within a number
		return strings.Contains(r.text, start+","+rest)
	}
	return strings.Contains(withoutBlanks(r.text), withoutBlanks(start+","+rest))
}

// isSpacedLikeText reports whether the delimiter after a cell has a space after it, as in "May, 2027", though the one after the address has none.
func (l layout) isSpacedLikeText(r row, cell int) bool {
	spaced := l.delimiter + " "
	return r.cell(cell) != "" && strings.Contains(r.text, r.cell(cell)+spaced+r.cell(cell+1)) && !strings.Contains(r.text, r.cell(l.address)+spaced)
}

func withoutBlanks(text string) string { return strings.Join(strings.FieldsFunc(text, isBlank), "") }

func errTwoReadings(what, one, other string) error {
	return fmt.Errorf("%s may be %.40q or %.40q: put quotes around it and around any cell that has the delimiter in it, or make the amounts the last column, and give every line one cell for each heading", what, one, other)
}

// checkDelimiters fails if a delimiter that was meant as text may have split a row's amount, or pushed it into a later column.
// No other row excuses a split amount, since its writer may have split them all.
func (l layout) checkDelimiters(r row, s shape) error {
	amount := r.cell(l.amount)
	if l.mayBeSplit(r, l.amount) {
		return errTwoReadings("its amount", amount, amount+","+r.cell(l.amount+1))
	}
	if l.amount <= l.address+1 { // a split before the address would have moved that too
		return nil
	}
	var pushed, splits int
	if overOthers, overHeadings := len(r.cells)-s.fewestCells, len(r.cells)-len(l.headings.cells); s.digitsBefore || overOthers > 0 && overHeadings > 0 {
		pushed = max(overOthers, overHeadings)
	}
	for cell := l.address + 1; cell < l.amount; cell++ {
		if l.mayBeSplit(r, cell) || l.isSpacedLikeText(r, cell) {
			splits++
		}
	}
	for by := 1; by <= max(pushed, splits); by++ {
		if later := r.cell(l.amount + by); isNumber(later) {
			return errTwoReadings("its amount", amount, later)
		}
	}
	return nil
}

func mayHeadAmounts(heading string) bool {
	words := wordsOf(heading)
	return !slices.Contains(words, "date") && slices.ContainsFunc(words, func(word string) bool {
		return strings.Contains(word, "amount") || slices.Contains(headings["amount"], word)
	})
}

// checkAmountHeading fails if the amounts' column is not plainly headed "amount", and another could as well be meant.
func (l layout) checkAmountHeading() error {
	chosen := l.headings.cell(l.amount)
	if strings.EqualFold(strings.TrimRight(chosen, ":* "), "amount") {
		return nil
	}
	for i, other := range l.headings.cells {
		if i != l.amount && mayHeadAmounts(other) {
			return fmt.Errorf(`line %d: both %.40q and %.40q may head the amounts: rename the columns, so that the one to pay is headed just "amount"`, l.headings.line, chosen, other)
		}
	}
	return nil
}
