package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/api"
	"kestrel.example/kestrel/internal/ops/admin"
	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
	"kestrel.example/kestrel/wallet"
)

// An inquiry is what `kestrel payment` prints.
type inquiry struct {
	ID      money.ID     `json:"id"`
	Expiry  int64        `json:"expiry"`
	Outcome string       `json:"outcome"` // that two sites give
	Final   bool         `json:"final"`
	Home    string       `json:"home,omitempty"`
	Answers []siteAnswer `json:"answers"`

	bound bool // the id was derived from the expiry
}

type siteAnswer struct {
	Validator protocol.Node `json:"validator"`
	Outcome   string        `json:"outcome"`
	TookMS    int64         `json:"took_ms"`
}

const (
	outcomeUnknown  = "unknown"
	outcomeNotFound = "not found with this expiry"
)

func paymentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "payment RECEIPT | REF | ID --expiry TIME",
		Short: "Say what became of a payment",
		Long: `Ask a validator at each site, as an operator. It changes nothing, and exits with 0 if two sites give one final outcome.
Name the payment by its receipt, or by the "ref" that wallets and the API give in JSON, or by its id and its expiry.
The cluster keeps no amounts, parties or timings. The metric kestrel_stage_seconds shows where payments wait.`,
		Example: `  kestrel payment '{"expiry": 1799430000, "digest": "HEX"}'`,
		Args:    takes(1),
	}
	out, expiry := addPrinter(cmd), cmd.Flags().String("expiry", "", "with an id: the payment's expiry, in Unix seconds or RFC 3339")
	return asOperator(cmd, func(o operator, args []string) error {
		q, err := readInquiry(strings.TrimSpace(args[0]), strings.TrimSpace(*expiry), o.cluster.Genesis.Network)
		if err != nil {
			return err
		}
		if _, err := o.nodes.Latest(cmd.Context()); admin.IsFinal(err) {
			return err
		}
		q.judge(o.nodes.Outcomes(cmd.Context(), q.ID, q.Expiry))
		if err := out.print(q, "%s", q); err != nil || q.Final {
			return err
		} else if q.Outcome == outcomeNotFound {
			return errors.New("either it expired and never settled, or the id or the expiry is wrong: its receipt or its ref would tell")
		} else if q.Outcome == outcomeUnknown {
			return errors.New("no two sites agree, or two contradict each other: see `kestrel status`")
		}
		return errors.New("that is not a final outcome")
	})
}

func readInquiry(text, expiry string, network money.Network) (q inquiry, err error) {
	if q.ID.UnmarshalText([]byte(strings.ToLower(text))) == nil {
		if at, err := time.Parse(time.RFC3339, expiry); err == nil {
			expiry = fmt.Sprint(at.Unix())
		}
		if q.Expiry, err = strconv.ParseInt(expiry, 10, 64); err != nil || q.Expiry <= 0 {
			return q, errors.New("outcomes are kept by expiry, so an id needs --expiry, like 1799430000 or 2027-01-08T17:40:00Z")
		}
		return q, nil
	}
	ref, err := readRef(text)
	if err == nil && expiry != "" {
		err = errors.New("--expiry is only for an id: a receipt or a ref has its own")
	}
	return inquiry{ID: ref.ID(network), Expiry: ref.Expiry, bound: true}, err
}

// readRef takes a receipt, a ref in JSON, or any object that has one.
func readRef(text string) (money.Ref, error) {
	if !strings.HasPrefix(text, "{") {
		receipt, err := wallet.ParseReceipt(text)
		if err != nil {
			err = fmt.Errorf("that is no ref, no id of 64 hexadecimal digits, and no receipt: %w", err)
		}
		return receipt.Ref, err
	}
	var given struct {
		Expiry json.Number
		Digest money.Digest
		Ref    json.RawMessage
	}
	err := json.Unmarshal([]byte(text), &given)
	if err == nil && given.Ref != nil {
		return readRef(string(given.Ref))
	}
	expiry, _ := given.Expiry.Int64() // which is 0 if it is missing
	if err != nil || expiry <= 0 || given.Digest == (money.Digest{}) {
		return money.Ref{}, errors.Join(errors.New(`a ref needs an "expiry" in Unix seconds, and a "digest" in hexadecimal`), err)
	}
	return money.Ref{Expiry: expiry, Digest: given.Digest}, nil
}

// judge believes two sites, since one validator may be stolen. A final answer outweighs any other.
func (q *inquiry) judge(bySite [protocol.Sites]*admin.Outcome) {
	q.Outcome, q.Answers = outcomeUnknown, []siteAnswer{}
	sites, finals := map[string]int{}, 0
	for _, o := range bySite {
		if o == nil {
			continue
		}
		result := api.Result{Reason: o.Reason}
		words, final := result.String(), result.Final()
		if !q.bound && (o.Reason == api.Reason_REASON_EXPIRED || o.Reason == api.Reason_REASON_LOST_IN_RESTORE) {
			words, final = outcomeNotFound, false
		}
		q.Answers = append(q.Answers, siteAnswer{o.Validator, words, o.Took.Milliseconds()})
		if sites[words]++; sites[words] == 2 && (final || !q.Final) {
			if q.Outcome, q.Final, q.Home = words, final, health.GroupName(protocol.Node{Role: protocol.Coordinator, Group: o.Home}); final {
				finals++
			}
		}
	}
	if finals > 1 {
		q.Outcome, q.Final = outcomeUnknown, false
	}
}

func (q inquiry) String() string {
	var text strings.Builder
	w := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Payment:\t%s\nExpiry:\t%s\nOutcome:\t%s", q.ID, time.Unix(q.Expiry, 0).UTC().Format(time.RFC3339), q.Outcome)
	if q.Home != "" {
		fmt.Fprintf(w, "\nHome:\t%s", q.Home)
	}
	for _, a := range q.Answers {
		fmt.Fprintf(w, "\n%s:\t%s, after %d ms", a.Validator, a.Outcome, a.TookMS)
	}
	w.Flush()
	return text.String()
}
