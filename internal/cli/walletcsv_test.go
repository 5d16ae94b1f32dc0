package cli

import (
	"strings"
	"testing"
)

// Where the comma is the decimal mark, a spreadsheet splits each line at its semicolons, whatever the quotes.
func TestNoFormulaFollowsASemicolon(t *testing.T) {
	var out strings.Builder
	err := book{[]string{"text", "other"}, [][]any{{keptAsText("tea;=1+1;milk"), `a; "@b`}}}.writeCSV(&out)
	if want := "text,other\ntea;'=1+1;milk,\"a;' \"\"@b\"\n"; err != nil || out.String() != want {
		t.Errorf("got %q, %v", &out, err)
	}
}
