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
	// endsAnAmount is true of what often follows an amount's comma, and is seldom a cell of its own.
	endsAnAmount = regexp.MustCompile(`^00+$|\.`).MatchString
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
	// These say what follows the amounts, where it cannot be a part of them.
	numbersAfter, wordsAfter bool
}

func (l layout) shapeOf(rows []row, format Format) (s shape) {
	for i, r := range rows {
		if i == 0 || len(r.cells) < s.fewestCells {
			s.fewestCells = len(r.cells)
		}
		s.digitsBefore = s.digitsBefore || l.amount-1 != l.address && endsInDigit(r.cell(l.amount-1))
		if next := r.cell(l.amount + 1); !isNumber(next) {
			s.wordsAfter = s.wordsAfter || next != ""
		} else if !s.numbersAfter {
			s.numbersAfter = l.joinedAmount(r, format) == ""
		}
	}
	return s
}

// joinedAmount returns a row's amount with the cell after it, if the two are written just as one amount would be.
func (l layout) joinedAmount(r row, format Format) string {
	joined := r.cell(l.amount) + l.delimiter + r.cell(l.amount+1)
	if !strings.Contains(r.text, joined) {
		return ""
	}
	decimals := format.Decimals
	if len(r.cells) > len(l.headings.cells) {
		decimals = max(decimals, 2) // its writer may have forgotten --decimals too
	}
	for mark, form := range amountForms {
		m := form.FindStringSubmatch(groupMarks.Replace(joined))
		if m != nil && format.allows(mark) && (mark != l.delimiter || len(m[2]) <= decimals) {
			return joined
		}
	}
	return ""
}

// checkDelimiters fails if a delimiter that was meant as text may have split a row's amount, or pushed it into a later column.
// A table whose rows are all full, with a column of numbers after its amounts, is taken as it stands.
func (l layout) checkDelimiters(r row, s shape, format Format) error {
	doubt := func(other string) error {
		return fmt.Errorf("its amount may be %.40q or %.40q: put quotes around the amount, and around any cell that has %q in it, and give every line one cell for each heading", r.cell(l.amount), other, l.delimiter)
	}
	overOthers, overHeadings := len(r.cells)-s.fewestCells, len(r.cells)-len(l.headings.cells)
	if joined := l.joinedAmount(r, format); joined != "" {
		outOfPlace := overHeadings != 0 || l.headings.cell(l.amount+1) == "" || s.wordsAfter || endsAnAmount(r.cell(l.amount+1))
		if overOthers > 0 || outOfPlace && !s.numbersAfter {
			return doubt(joined)
		}
	}
	// A split before the address would have moved that too.
	if l.amount > l.address+1 && (s.digitsBefore || overOthers > 0 && overHeadings > 0) {
		for by := 1; by <= max(overOthers, overHeadings); by++ {
			if later := r.cell(l.amount + by); isNumber(later) {
				return doubt(later)
			}
		}
	}
	return nil
}

// checkAmountHeading fails if the amounts' column is not plainly headed "amount", and another could as well be meant.
func (l layout) checkAmountHeading() error {
	chosen := l.headings.cell(l.amount)
	if strings.EqualFold(strings.TrimRight(chosen, ":* "), "amount") {
		return nil
	}
	for i, other := range l.headings.cells {
		if letters := lettersOf(other); i != l.amount && (strings.Contains(letters, "amount") || slices.Contains(headings["amount"], letters)) {
			return fmt.Errorf(`line %d: both %.40q and %.40q may head the amounts: rename the columns, so that the one to pay is headed just "amount"`, l.headings.line, chosen, other)
		}
	}
	return nil
}
