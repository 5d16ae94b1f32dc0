package paylist

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/money"
)

func wantRefusals(t *testing.T, causes map[string]string) {
	t.Helper()
	for text, want := range causes {
		if list, err := Parse(named.Replace(text), Format{Decimals: 2}, money.Owner{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q pays %d, with the error %v, and not %q", text, list.Total, err, want)
		}
	}
}

func TestQuoteMarksHideNoPayee(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,amount,reference\nANN,1,May\nANN,2,\"\nBOB,3,\"\n":  "line 3: a quote mark",
		"address\tamount\tnote\nANN\t1\tMay\nANN\t2\t\"\nBOB\t3\t\"": "line 3: a quote mark",
		"address;note;amount\r\nANN;\";2\r\nBOB;\";3\r\n":            "line 2: a quote mark",
		"note,address,amount\n\",ANN,2\n\",BOB,3\n":                  "line 2: a quote mark",
		"address,amount,note\nANN,2, \" \nmistyped,3, \"\n":          "line 2: a quote mark",
		"address,month,site,amount,days\nANN,\",\",900,20\n":         "line 2: a quote mark",
		"address,amount,note\nANN,2,\"May\nBOB,3,a pipe of 12\"\n":   "line 2: a quote mark",
		"address,amount,note\nANN,1,May\nBOB,2,\"\n":                 "line 3: a quote mark",
		"address,amount,note\nANN,2,\"\nBOB,3,\"May\"\n":             "line 2: a quote mark",
	})
}

func TestADelimiterWithoutQuotesChangesNoAmount(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,amount,reference,note\nANN,950.00,May,\nBOB,1,250.00,May,\n": `line 3: its amount may be "1" or "1,250.00"`,
		"address,amount,reference,note\nANN,950,May\nBOB,1,250,May\n":         "line 3: its amount may be",
		"address,amount,reference,note\nANN,9500,4711,\nBOB,1,250,4712,\n":    "line 3: its amount may be",
		"address,amount,reference\nANN,950\nBOB,1,250\n":                      "line 3: its amount may be",
		"address,amount,reference\nANN,950,May\nBOB,1,250\n":                  "line 3: its amount may be",
		"address,amount,reference\nBOB,1,250,\n":                              "line 2: its amount may be",
		"address,amount,reference\nBOB,1,250.00\n":                            "line 2: its amount may be",
		"address,amount,reference\nBOB,2,000\n":                               "line 2: its amount may be",
		"address,amount,reference\nBOB,12,50,\n":                              "line 2: its amount may be",
		"address,amount,reference,note\nBOB,1,250\n":                          "line 2: its amount may be",
		"address,amount,\nBOB,1,250\n":                                        "line 2: its amount may be",
		"address,gross,amount,note\nBOB,1,500.00,950.00,\n":                   `line 2: its amount may be "500.00" or "950.00"`,
		"address,reference,amount,note\nANN,May,7,\nBOB,May, 2027,500,\n":     "line 3: its amount may be",
		"address;name;id;amount;note\nANN;Ann;17;500\nBOB;Bob; Jr;18;600\n":   "line 3: its amount may be",
	})
}

func TestAnotherColumnIsNotTakenForTheAmount(t *testing.T) {
	wantRefusals(t, map[string]string{
		"Address,Amount (EUR),Value\nANN,5,20270109\n": `line 1: both "Value" and "Amount (EUR)"`,
		"Address,Sum,Net amount\nANN,5000,4000\n":      "line 1: both",
		"Address,Value (EUR),Sum 2026\nANN,5,60\n":     "line 1: both",
		"Address,Sum (EUR),Sum 2026\nANN,5,60\n":       "line 1: both",
		"Address,Sum,Value\nANN,5000,4000\n":           "line 1: both",
		"Address,Amount %,Amount EUR\nANN,5,4000\n":    "line 1: both",
	})
}

func TestSoundListsThatResembleSlipsAreRead(t *testing.T) {
	for _, text := range []string{
		"address,amount,note\nANN,500,\"1 High St,\nYork\n\"\nBOB,7,\"\nwas, until May:\nANN\"\n",
		"address,amount,note\nANN,500,\"\"\"\"\nBOB,7,\",\"\n",
		"note,address,amount\n\"York,\n12\",ANN,500\n,BOB,7\n",
		"address,reference,amount\nANN,101,500\nBOB,102,7\n",
		"address,amount,reference\nANN,\"500\",101\nBOB,\"7\",102\n",
		"address,amount,reference\nANN,500,1001\nBOB,7,1002\n",
		"address,amount,reference\nANN,500,May,,\nBOB,7\n",
		"address,amount,reference\nANN,500,\"101\"\nBOB,7\n",
		"address, amount, reference\nANN, 500, 101\nBOB, 7\n",
		"address,amount,reference\nANN,500,13th salary\nBOB,7\n",
		"address,amount,reference\nANN,500,31.01.2027\nBOB,7\n",
		"address,amount,reference\nANN,500.00,101\nBOB,7.00\n",
		"address;amount;reference\nANN;500;101\nBOB;7\n",
		"address,name,amount,reference\nANN,\"Ann\",500,1042\nBOB,Bob,7\n",
		"address,name,amount,reference\nANN,,500,1042,\nBOB, \"Bob\",7,1043,\n",
		"Address,Amount,Amount (USD),Value\nANN,500,5500,x\nBOB,7,7.7,y\n",
		"Address,Sum,Summary\nANN,500,x\nBOB,7,y\n",
		"Address,Value,Value date\nANN,500,2027-01-09\nBOB,7,2027-01-09\n",
	} {
		if list, err := Parse(named.Replace(text), Format{Decimals: 2}, money.Owner{}); err != nil || list.Total != 50700 {
			t.Errorf("%q pays %d: %v", text, list.Total, err)
		}
	}
}

func TestNoOtherLineAndNoSpellingExcusesASplitAmount(t *testing.T) {
	causes := map[string]string{}
	for _, amount := range []string{"1,250.00", "1, 250.00", "1,250.00 EUR", "1,250.-", "12,50 €", "2,000", "1,25,000.00"} {
		for _, above := range []string{"ANN,900,4711\nANN,8,4712", "ANN,900,May\nANN,8,4711", "ANN,900,31.01.2027\nANN,8,", "ANN,900\nANN,8"} {
			for _, headings := range []string{"address,amount,reference", "address,amount,reference,note"} {
				causes[headings+"\n"+above+"\nBOB,"+amount] = "line 4: "
				causes[headings+"\n"+above+"\nBOB,"+amount+","] = "line 4: "
			}
		}
	}
	causes["address,amount,reference\nANN,900,May\nANN,8,4711\nBOB,1,250"] = "line 4: "
	wantRefusals(t, causes)
}

func TestATotalOrAColumnOfWordsShowsASplitAmount(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,amount,reference\nANN,1,250\nBOB,2,500\nTotal,3,750\n":             "line 2: its amount may be",
		"name,address,amount,reference\nann,ANN,1,250\nbob,BOB,2,500\nTotal,3750\n": "line 2: its amount may be",
		"address,amount\nANN,5\nBOB,6\nTotal,11,000\n":                              "line 4: the total",
		"address,amount,reference,note\nANN,500,wages,may\nBOB,1250,250,000\n":      "line 3: its amount may be",
	})
}

func TestASplitTotalShowsUnderAnyColumnOfText(t *testing.T) {
	const lines = "\nANN,1,250\nBOB,2,500\nTotal,3,750\n"
	for _, heading := range []string{"note", "Comments", "Employee ID", "memo,reference", "miles"} {
		wantRefusals(t, map[string]string{
			"address,amount," + heading + lines:                         "line ",
			"address,amount," + heading + "\nANN,1\nBOB,2\nTotal,3,000": "line 4: the total",
		})
	}
}

func TestAmountsThatAreSplitInEveryLineAreRefused(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,amount,reference\nANN,500,101\nBOB,7,102\n":          "its amount may be",
		"address,amount,reference\nANN,500,001\nBOB,7,\nTotal,507\n":  "its amount may be",
		"address,amount,reference\nANN,500,999,\nBOB,7,1000,\n":       "its amount may be",
		"address,amount,gross\nANN,500,620.50\nBOB,7,8.25\n":          "its amount may be",
		"address,amount,reference\nANN,12,50\nBOB,7,25\n":             "its amount may be",
		"address,amount,reference\nANN,1,\u00a0250\nBOB,2 ,500\n":     "its amount may be",
		"amount,reference,address\n1,250,ANN\n":                       "its amount may be",
		"address,gross,amount,note\nANN,1,500,9500\nBOB,2,400,1800\n": "its amount may be",
	})
}

// Every line is full, and none is longer than another, so only the space shows that the delimiter is text.
func TestADelimiterWithASpaceAfterItPushesNoAmountAlong(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,reference,amount,note\nANN,May, 2027,5000\nBOB,May, 2027,7000\n":       `line 2: its amount may be "2027" or "5000"`,
		"address,reference,amount,note\nANN,May,500,\nBOB,May, 2027,7000\n":             `line 3: its amount may be "2027" or "7000"`,
		"address, reference, amount, note\nANN,May, 2027,5000\n":                        "line 2: its amount may be",
		"address,name,id,amount,note\nANN,Lee, Ann,1017,5000\nBOB,Roy, Bob,1018,7000\n": `line 2: its amount may be "1017" or "5000"`,
		"address;name;id;amount;note\nANN;Ann; Jr;17;500\n":                             `line 2: its amount may be "17" or "500"`,
	})
	for _, text := range []string{
		"name, address, amount, reference\nAnn, ANN, 500, 1042\nBob, BOB, 7, 1043\n",
		"address,name,amount,reference\nANN,\"Lee, Ann\",500,1042\nBOB,\"Roy, Bob\",7,1043\n",
		"address,name,amount,reference\nANN,Ann, 500,May\nBOB,Bob, 7,May\n",
	} {
		if list, err := Parse(named.Replace(text), Format{}, money.Owner{}); err != nil || list.Total != 507 {
			t.Errorf("%q pays %d: %v", text, list.Total, err)
		}
	}
}

// A sound list has the same bytes, so neither is paid.
func TestADelimiterInTextPushesNoAmountAlongHoweverItIsSpaced(t *testing.T) {
	wantRefusals(t, map[string]string{
		"address,reference,amount,note\nANN,May,2027,5000\nBOB,May,2027,7000\n": `line 2: its amount may be "2027" or "5000"`,
		"address, reference, amount, note\nANN, May, 2027, 5000\n":              `its amount may be "2027" or "5000"`,
		"address;reference;amount;note\nANN;May;2027;5000 EUR\n":                `its amount may be "2027" or "5000 EUR"`,
		"address,name,id,amount,note\nANN,Lee,Ann,\"1017\",5000\n":              `its amount may be "1017" or "5000"`,
		"address,reference,amount,a,b\nANN,May,2027,week two,$50\n":             `its amount may be "2027" or "$50"`,
	})
}
