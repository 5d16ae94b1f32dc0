package paylist

import (
	"slices"
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

var (
	ann, bob = money.KeyFromSeed(money.Seed{1}).Owner(), money.KeyFromSeed(money.Seed{2}).Owner()
	named    = strings.NewReplacer("ANN", ann.String(), "BOB", strings.ToUpper(bob.String()))
)

func TestAListReadsTheSameHoweverItWasSaved(t *testing.T) {
	want := []wallet.Payee{{To: ann, Amount: 123450, Reference: "José"}, {To: bob, Amount: 700}}
	for text, format := range map[string]Format{
		"address,amount,reference\nANN,123450,José\nBOB,700\n":                                                                           {Decimals: -1},
		"sep=;\r\nPayroll;;\r\n\r\nName;Ref.;Amount ;Address\r\nM\xfcller;Jose\u0301;1.234,50;ANN\r\n;;7; BOB\r\n;;;\r\nTotal;;1.241,5;": {Decimals: 2},
		"to\tamount\tmemo\rANN\t123\u00a0450\t\"José\"\rBOB\t700\t":                                                                      {Decimals: -1},
		"address,amount,reference\nANN,\"123,450\",José\nBOB,700.00,\n":                                                                  {Mark: "."},
	} {
		if list, err := Parse(named.Replace(text), format, money.Owner{}); err != nil || !slices.Equal(list.Payees, want) {
			t.Errorf("%q gives %v, %v", text, list.Payees, err)
		}
	}
}

func TestEveryDoubtfulLineIsNamed(t *testing.T) {
	_, err := Parse(named.Replace("address,amount\nANN,5\nANN,5\nBOB,1,250\nBOB,1.250\nBOB,12.50\nBOBx,1\nBOB,-1\nBOB,0\n,7\nBOB,1E+15\n"), Format{Decimals: -1}, money.Owner{})
	for _, want := range []string{"3: it repeats line 2", "4: it has more cells", "5: the mark", `6: "12.50" has decimals`, "7: ", `8: "-1"`, "9: the amount", "10: ", "11: "} {
		if err == nil || !strings.Contains(err.Error(), "line "+want) {
			t.Errorf("no line %s in: %v", want, err)
		}
	}
	for text, want := range map[string]string{"ANN,5\naddress,amount\nBOB,5": "no row of headings", "to,amount\nANN,5\nTotal,6": "add up to 5", "to,amount,amount\nANN,5,6": "two columns"} {
		if _, err := Parse(named.Replace(text), Format{}, money.Owner{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", text, err)
		}
	}
}

// Its apostrophes would make it a new list, and a loop over *.csv meets it.
func TestAFileOfOutcomesIsNoList(t *testing.T) {
	_, err := Parse(named.Replace("line,address,amount,reference,outcome,receipt\n2,ANN,5,'007,paid,kesr1\n"), Format{}, money.Owner{})
	if err == nil || !strings.Contains(err.Error(), "outcomes") {
		t.Errorf("got %v", err)
	}
}
