package figures

import (
	"encoding/xml"
	"testing"
)

func TestChartPlacesItsPoints(t *testing.T) {
	chart := Chart{
		Title: "wait < 2 s", X: "second", Y: []string{"p99_ms"},
		Rows: []Row{{"second": 0, "p99_ms": 0}, {"second": 5, "p99_ms": ForeverMS}, {"second": 10, "p99_ms": 250}},
	}
	svg, err := chart.SVG()
	if err != nil {
		t.Fatal(err)
	}
	var parsed struct {
		Line struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	if err := xml.Unmarshal(svg, &parsed); err != nil {
		t.Fatal(err)
	}
	// The origin, an endless wait held to the top edge, and the top right corner.
	if want := "72.0,348.0 454.0,72.0 836.0,72.0 "; parsed.Line.Points != want {
		t.Errorf("points are %q, want %q", parsed.Line.Points, want)
	}
	chart.Y = []string{"p98_ms"}
	if _, err := chart.SVG(); err == nil {
		t.Error("drew a column that does not exist")
	}
}
