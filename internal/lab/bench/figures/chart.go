package figures

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"math"
	"slices"
	"strconv"
)

// The page and the area inside the axes, in pixels.
const (
	width, height = 860, 400
	left, right   = 72, width - 24
	top, bottom   = 72, height - 52
)

// maxDottedPoints is the most points that a line can have and still show each.
const maxDottedPoints = 16

// colours can be told apart with the common kinds of colour blindness.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

// A Chart draws some columns of a table against another, as lines. Both axes start at zero,
// so it never makes a small change look large.
type Chart struct {
	Title, XLabel, YLabel string
	X                     string
	Y                     []string
	YMax                  float64 // zero to fit the data; higher points are drawn at the top
	Rows                  []Row
	Marks                 []Mark
}

// SVG draws the chart.
func (c Chart) SVG() ([]byte, error) {
	for _, column := range append([]string{c.X}, c.Y...) {
		if !slices.ContainsFunc(c.Rows, func(row Row) bool { _, ok := row[column]; return ok }) {
			return nil, fmt.Errorf("no row has a column %q: use the names in the file's series", column)
		}
	}
	yMax := c.YMax
	if yMax <= 0 {
		yMax = c.largest(c.Y...)
	}
	p := &page{x: newAxis(c.largest(c.X), left, right), y: newAxis(yMax, bottom, top)}
	p.printf(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, width, height)
	p.printf(`<rect width="%d" height="%d" fill="#fff"/>`, width, height)
	p.text(left, 24, `font-size="16" font-weight="bold"`, c.Title)
	p.drawAxes(c.XLabel, c.YLabel)
	for i, mark := range slices.SortedFunc(slices.Values(c.Marks), bySecond) {
		x := p.x.place(mark.Second)
		p.line(x, top, x, bottom, `stroke="#666" stroke-dasharray="4 4"`)
		p.text(x+5, float64(top+14+i%3*16), `fill="#444"`, mark.Label)
	}
	legendX := float64(left)
	for i, column := range c.Y {
		colour := colours[i%len(colours)]
		p.drawColumn(c.Rows, c.X, column, colour)
		p.line(legendX, 46, legendX+18, 46, fmt.Sprintf(`stroke="%s" stroke-width="3"`, colour))
		p.text(legendX+24, 50, "", column)
		legendX += float64(44 + 7*len(column))
	}
	p.printf(`</svg>`)
	return p.Bytes(), nil
}

func bySecond(a, b Mark) int { return cmp.Compare(a.Second, b.Second) }

// largest leaves out the waits of unanswered payments, which no axis can hold.
func (c Chart) largest(columns ...string) float64 {
	var largest float64
	for _, row := range c.Rows {
		for _, column := range columns {
			if row[column] != ForeverMS {
				largest = max(largest, row[column])
			}
		}
	}
	return largest
}

// An axis maps values from zero to ticks*step onto pixels.
type axis struct {
	step     float64
	ticks    int
	from, to float64
}

// newAxis chooses a round step that covers largest in at most seven ticks.
func newAxis(largest, from, to float64) axis {
	if largest <= 0 {
		largest = 1
	}
	decade := math.Pow(10, math.Floor(math.Log10(largest/7)))
	step := 10 * decade
	for _, multiple := range []float64{5, 2, 1} {
		if 7*multiple*decade >= largest {
			step = multiple * decade
		}
	}
	return axis{step, int(math.Ceil(largest / step)), from, to}
}

func (a axis) place(value float64) float64 {
	return a.from + (a.to-a.from)*min(max(value/(a.step*float64(a.ticks)), 0), 1)
}

func label(value float64) string {
	suffix := ""
	switch {
	case value >= 1e6:
		value, suffix = value/1e6, "M"
	case value >= 1e4:
		value, suffix = value/1e3, "k"
	}
	return strconv.FormatFloat(value, 'g', 6, 64) + suffix
}

type page struct {
	bytes.Buffer
	x, y axis
}

func (p *page) printf(format string, args ...any) { fmt.Fprintf(p, format+"\n", args...) }

func (p *page) text(x, y float64, style, text string) {
	p.printf(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, style, html.EscapeString(text))
}

func (p *page) line(x1, y1, x2, y2 float64, style string) {
	p.printf(`<path d="M%.1f %.1fL%.1f %.1f" %s/>`, x1, y1, x2, y2, style)
}

func (p *page) drawAxes(xLabel, yLabel string) {
	for tick := range p.y.ticks + 1 {
		value := float64(tick) * p.y.step
		y := p.y.place(value)
		p.line(left, y, right, y, `stroke="#e2e2e2"`)
		p.text(left-8, y+4, `text-anchor="end"`, label(value))
	}
	for tick := range p.x.ticks + 1 {
		value := float64(tick) * p.x.step
		x := p.x.place(value)
		p.line(x, bottom, x, bottom+5, `stroke="#444"`)
		p.text(x, bottom+20, `text-anchor="middle"`, label(value))
	}
	p.line(left, bottom, right, bottom, `stroke="#444"`)
	p.text((left+right)/2, height-12, `text-anchor="middle"`, xLabel)
	p.text(-(top+bottom)/2, 18, `text-anchor="middle" transform="rotate(-90)"`, yLabel)
}

func (p *page) drawColumn(rows []Row, xColumn, yColumn, colour string) {
	var points []byte
	for _, row := range rows {
		value, ok := row[yColumn]
		if !ok {
			continue
		}
		x, y := p.x.place(row[xColumn]), p.y.place(value)
		points = fmt.Appendf(points, "%.1f,%.1f ", x, y)
		if len(rows) <= maxDottedPoints {
			p.printf(`<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s"/>`, x, y, colour)
		}
	}
	p.printf(`<polyline points="%s" fill="none" stroke="%s" stroke-width="1.6" stroke-linejoin="round"/>`, points, colour)
}
