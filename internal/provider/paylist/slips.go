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

	isNumber = regexp.MustCompile(`^\d[\d.,'’\pZ]*$`).MatchString
	// mayBeAmount is also true of amounts that are refused, since the number before one would be paid in its place.
	mayBeAmount = regexp.MustCompile(`^[-+(]?(?:\p{Sc}|\p{Lu}{3})?\pZ*-?\d[\d.,'’\pZ]*[-–/)]*\pZ*(?:\p{Sc}|\pL{1,4}\.?)?$`).MatchString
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

func withoutBlanks(text string) string { return strings.Join(strings.FieldsFunc(text, isBlank), "") }

func errTwoReadings(what, one, other string) error {
	return fmt.Errorf("%s may be %.40q or %.40q: make the amounts the last column, or put quotes around it and around every cell between the address and it", what, one, other)
}

// checkDelimiters fails if a delimiter that was meant as text may have split a row's amount, or pushed it into a later column.
// No other row is an excuse, since its writer may have made the same slip in all of them.
func (l layout) checkDelimiters(r row) error {
	amount := r.cell(l.amount)
	if l.mayBeSplit(r, l.amount) {
		return errTwoReadings("its amount", amount, amount+","+r.cell(l.amount+1))
	}
	// A split before the address would have moved that too, and no split makes a cell that is in quotes.
	for cell := l.address + 1; cell < l.amount; cell++ {
		if later := slices.IndexFunc(r.cells[l.amount+1:], mayBeAmount); later >= 0 && r.cells[cell] != "" && !r.quoted[cell] {
			return errTwoReadings("its amount", amount, r.cells[l.amount+1+later])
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
