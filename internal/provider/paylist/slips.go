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
	isZeros     = regexp.MustCompile(`^00+$`).MatchString
	// These are what can stand before and after a comma in an amount, as people type one. A dash or a currency may follow it.
	startOfAmount = regexp.MustCompile(`^\d+([.'’\pZ]\d{3})*$`)
	restOfAmount  = regexp.MustCompile(`^(\d{1,3}(?:\.\d+)?)[-–./]*\pZ*(?:\p{Sc}|\pL{1,4}\.?)?$`)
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
	wordsAfter, numbersAfter, decimalsAfter bool
}

func (l layout) shapeOf(rows []row, format Format) (s shape) {
	for i, r := range rows {
		if i == 0 || len(r.cells) < s.fewestCells {
			s.fewestCells = len(r.cells)
		}
		s.digitsBefore = s.digitsBefore || l.amount-1 != l.address && endsInDigit(r.cell(l.amount-1))
		if next := r.cell(l.amount + 1); !isNumber(next) {
			s.wordsAfter = s.wordsAfter || next != ""
		} else if _, wellFormed := l.mayBeSplit(r, format); !wellFormed {
			s.numbersAfter, s.decimalsAfter = true, s.decimalsAfter || strings.Count(next, ".") == 1
		}
	}
	return s
}

// mayBeSplit reports whether a row's amount and the cell after it could be one amount, and whether that would be one which the format allows.
func (l layout) mayBeSplit(r row, format Format) (may, wellFormed bool) {
	amount, next := r.cell(l.amount), r.cell(l.amount+1)
	rest := restOfAmount.FindStringSubmatch(next)
	if l.delimiter != "," || rest == nil || !startOfAmount.MatchString(amount) {
		return false, false
	}
	// A writer who puts a space after every delimiter puts none within an amount.
	if !strings.Contains(r.text, amount+","+next) && (!strings.Contains(r.text, amount+", "+next) || strings.Contains(l.headings.text, ", ")) {
		return false, false
	}
	thousands := format.allows(".") && amountForms["."].MatchString(amount+","+rest[1])
	return true, thousands || format.allows(",") && len(rest[1]) <= format.Decimals
}

// checkDelimiters fails if a delimiter that was meant as text may have split a row's amount, or pushed it into a later column.
// A table whose rows are all full, with a column of like numbers after its amounts, is taken as it stands.
func (l layout) checkDelimiters(r row, s shape, format Format) error {
	doubt := func(other string) error {
		return fmt.Errorf("its amount may be %.40q or %.40q: put quotes around the amount, and around any cell that has %q in it, and give every line one cell for each heading", r.cell(l.amount), other, l.delimiter)
	}
	overOthers, overHeadings := len(r.cells)-s.fewestCells, len(r.cells)-len(l.headings.cells)
	if may, wellFormed := l.mayBeSplit(r, format); may {
		next := r.cell(l.amount + 1)
		tooLong := overOthers > 0 || (overHeadings > 0 || l.headings.cell(l.amount+1) == "") && !s.numbersAfter
		unlikeItsColumn := s.wordsAfter || isZeros(next) || strings.Contains(next, ".") && !s.decimalsAfter
		if tooLong || s.wordsAfter && isNumber(next) || wellFormed && (unlikeItsColumn || overHeadings < 0) {
			return doubt(r.cell(l.amount) + "," + next)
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
