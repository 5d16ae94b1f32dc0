// Package paylist reads a list of payees, as spreadsheets save it. It guesses nothing
// that could change who is paid or how much, and names every line that it cannot read.
package paylist

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// Format says how amounts are written.
type Format struct {
	// Decimals, if not negative, says that amounts are in a larger unit, which has so many decimals.
	Decimals int
	// Mark, if set, is the decimal mark: "." or ",".
	Mark string
}

func (f Format) allows(mark string) bool { return cmp.Or(f.Mark, mark) == mark }

// A List is the payees of a file, and the line on which each begins.
type List struct {
	Payees []wallet.Payee
	Lines  []int
	Total  uint64
}

type row struct {
	line   int
	text   string // as the file has it
	cells  []string
	quoted []bool // for each cell
}

func (r row) cell(i int) string {
	if i < 0 || i >= len(r.cells) {
		return ""
	}
	return r.cells[i]
}

// A layout says which columns count.
type layout struct {
	address, amount, reference int
	headings                   row
	delimiter                  string
}

const addressPrefix = "kes1"

var headings = map[string][]string{
	"address":   {"address", "to", "payeeaddress", "walletaddress"},
	"amount":    {"amount", "value", "sum"},
	"reference": {"reference", "ref", "memo", "description"},
}

func hasAddress(r row) bool {
	return slices.ContainsFunc(r.cells, func(cell string) bool { return strings.Contains(strings.ToLower(cell), addressPrefix) })
}

func isBlank(r rune) bool { return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Cc) }

func trim(cell string) string { return strings.TrimFunc(cell, isBlank) }

func wordsOf(heading string) []string {
	return strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool { return !unicode.IsLetter(r) })
}

func rowsOf(text string, delimiter rune) (rows []row, _ error) {
	reader := csv.NewReader(strings.NewReader(text))
	reader.Comma, reader.FieldsPerRecord, reader.TrimLeadingSpace = delimiter, -1, delimiter != '\t'
	lines := strings.Split(text, "\n")
	for {
		start := reader.InputOffset()
		cells, err := reader.Read()
		if err == io.EOF {
			return rows, nil
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok { // with these settings, only quote marks cause one
			return rows, fmt.Errorf("line %d: %w", bad.StartLine, errQuoteMark)
		} else if err != nil {
			return rows, err
		}
		quoted := make([]bool, len(cells))
		for i := range cells {
			line, column := reader.FieldPos(i)
			cells[i], quoted[i] = trim(cells[i]), strings.HasPrefix(lines[line-1][min(column-1, len(lines[line-1])):], `"`)
		}
		if line, _ := reader.FieldPos(0); strings.Join(cells, "") != "" {
			rows = append(rows, row{line, strings.Trim(text[start:reader.InputOffset()], "\n"), cells, quoted})
		}
	}
}

// layoutOf returns the layout that a row of headings gives. For a column, the heading that comes first in [headings] wins.
func layoutOf(r row, delimiter rune) (l layout, found bool, err error) {
	column := func(name string) int {
		for _, heading := range headings[name] {
			is := func(cell string) bool { return strings.Join(wordsOf(cell), "") == heading }
			if i := slices.IndexFunc(r.cells, is); i >= 0 && slices.ContainsFunc(r.cells[i+1:], is) {
				err = fmt.Errorf("line %d: two columns are headed %q: rename one", r.line, heading)
				return i
			} else if i >= 0 {
				return i
			}
		}
		return -1
	}
	l = layout{column("address"), column("amount"), column("reference"), r, string(delimiter)}
	return l, l.address >= 0 && l.amount >= 0, err
}

// table finds the delimiter with which a row of headings comes before the first address, and returns the rows below that.
func table(text string) (layout, []row, error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	for _, delimiter := range ",;\t|" {
		rows, unread := rowsOf(text, delimiter)
		for i := 0; i < len(rows) && !hasAddress(rows[i]); i++ {
			if slices.Contains(rows[i].cells, "outcome") && slices.Contains(rows[i].cells, "receipt") {
				return layout{}, nil, errors.New("it is a file of outcomes, whose lines may be paid already: give the list that it was written for")
			}
			if l, found, err := layoutOf(rows[i], delimiter); found {
				return l, rows[i+1:], cmp.Or(err, l.checkAmountHeading(), unread)
			}
		}
	}
	return layout{}, nil, errors.New(`no row of headings comes before the payees: save the list as CSV, with columns headed "address" and "amount", and "reference" if you wish`)
}

// Parse reads a whole list, or returns an error with a line for each fault. The issuer may be left zero.
func Parse(text string, format Format, issuer money.Owner) (List, error) {
	l, rows, err := table(text)
	if err != nil {
		return List{}, err
	}
	var total *row
	if last := len(rows) - 1; last > 0 && !hasAddress(rows[last]) && slices.ContainsFunc(rows[last].cells, isTotal.MatchString) {
		total, rows = &rows[last], rows[:last]
	}
	list, errs := List{Payees: make([]wallet.Payee, len(rows))}, make([]error, len(rows))
	var checks errgroup.Group
	for first, step := 0, runtime.GOMAXPROCS(0); first < step; first++ { // checking a key takes 50 µs
		checks.Go(func() error {
			for i := first; i < len(rows); i += step {
				list.Payees[i], errs[i] = l.payee(rows[i], format, issuer)
			}
			return nil
		})
	}
	checks.Wait()
	seen := make(map[wallet.Payee]int)
	for i, p := range list.Payees {
		if first, twice := seen[p.Line()]; twice && errs[i] == nil {
			errs[i] = fmt.Errorf("it repeats line %d: remove it, or give each a reference of its own to pay both", first)
		}
		if seen[p.Line()] = rows[i].line; errs[i] != nil {
			errs[i] = fmt.Errorf("line %d: %w", rows[i].line, errs[i])
		}
		list.Lines, list.Total = append(list.Lines, rows[i].line), min(list.Total+p.Amount, money.MaxValue+1)
	}
	if err := errors.Join(errs...); err != nil || len(rows) == 0 {
		return List{}, cmp.Or(err, errors.New("it has no payee"))
	}
	if total != nil {
		if err := l.checkTotal(*total, list.Total, format); err != nil {
			return List{}, fmt.Errorf("line %d: %w", total.line, err)
		}
	}
	return list, nil
}

// checkTotal passes over a full row that adds up only other columns.
func (l layout) checkTotal(r row, sum uint64, format Format) error {
	cell := l.amount
	if r.cell(cell) == "" && len(r.cells) < len(l.headings.cells) {
		cell = slices.IndexFunc(r.cells, isNumber)
	}
	given := r.cell(cell)
	if l.mayBeSplit(r, cell) {
		return errTwoReadings("the total", given, given+","+r.cell(cell+1))
	}
	if stated, err := format.amount(given); given != "" && (err != nil || stated != sum) {
		return fmt.Errorf("the total is given as %.40q, and the lines add up to %d minor units", given, sum)
	}
	return nil
}

var isTotal = regexp.MustCompile(`(?i)^(grand )?(total|sum)s?:?$`)

func (l layout) payee(r row, format Format, issuer money.Owner) (p wallet.Payee, err error) {
	if err := l.checkQuotes(r); err != nil {
		return p, err
	}
	if strings.Join(r.cells[min(len(l.headings.cells), len(r.cells)):], "") != "" {
		return p, errors.New("it has more cells than there are headings: put quotes around any cell that has the delimiter in it")
	}
	if p.To, p.Provider, err = wallet.ParseFullAddress(r.cell(l.address)); err != nil {
		return p, err
	}
	if p.Amount, err = format.amount(r.cell(l.amount)); err != nil {
		return p, err
	}
	if err := l.checkDelimiters(r); err != nil {
		return p, err
	}
	if !utf8.ValidString(r.cell(l.reference)) {
		return p, errors.New(`its reference is not in UTF-8: save the file as "CSV UTF-8"`)
	}
	p.Reference = norm.NFC.String(strings.Join(strings.Fields(r.cell(l.reference)), " "))
	return p, p.Check(issuer)
}

var (
	groupMarks = strings.NewReplacer("\u00a0", " ", "\u202f", " ", "\u2009", " ", "'", " ", "\u2019", " ")
	// An amount has digits in groups of three with one kind of mark between them, or else in no groups, and then perhaps decimals.
	amountForms = map[string]*regexp.Regexp{
		".": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:(?:,\d{3})+|(?: \d{3})+))(?:\.(\d+))?$`),
		",": regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:(?:\.\d{3})+|(?: \d{3})+))(?:,(\d+))?$`),
	}
	notDigits = strings.NewReplacer(",", "", ".", "", " ", "")
)

// amount returns minor units, if every way of reading a cell gives the same.
func (f Format) amount(cell string) (uint64, error) {
	var readings [][2]string
	for mark, form := range amountForms {
		if m := form.FindStringSubmatch(groupMarks.Replace(cell)); m != nil && f.allows(mark) {
			readings = append(readings, [2]string{notDigits.Replace(m[1]), m[2]})
		}
	}
	switch readings = slices.Compact(readings); {
	case len(readings) == 0:
		return 0, fmt.Errorf("%.40q is not an amount: write a plain number above 0, with no sign, currency or exponent", cell)
	case len(readings) > 1:
		return 0, fmt.Errorf(`the mark in %.40q may group thousands or begin decimals: give --decimal-mark "." or ","`, cell)
	case f.Decimals < 0 && readings[0][1] != "":
		return 0, fmt.Errorf("%.40q has decimals, and amounts are in whole minor units: if they are in a larger unit, say how many decimals that has, as in --decimals 2", cell)
	}
	decimals, fraction := max(f.Decimals, 0), strings.TrimRight(readings[0][1], "0")
	if len(fraction) > decimals {
		return 0, fmt.Errorf("%.40q has more than %d decimals: round it", cell, decimals)
	}
	units, err := strconv.ParseUint(readings[0][0]+fraction+strings.Repeat("0", decimals-len(fraction)), 10, 56)
	if err != nil {
		return 0, fmt.Errorf("%.40q is too large: an amount must be below 2^56 minor units", cell)
	}
	return units, nil
}
