package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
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

	checked bool // an id came with the ref, and fits it
}

type siteAnswer struct {
	Validator protocol.Node `json:"validator"`
	Outcome   string        `json:"outcome"`
	TookMS    int64         `json:"took_ms"`
}

const (
	outcomeUnknown = "unknown"
	// The cluster calls any old ref of which it has no record expired, or lost in a restore. That may be said of a payment only if an id shows that the ref is its own.
	outcomeNoRecord     = "none is recorded under this ref"
	outcomeNoRecordLeft = outcomeNoRecord + ", and a restore lost payments of its time"
)

func paymentCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "payment RECEIPT | REF",
		Short: "Say what became of a payment",
		Long: `Ask a validator at each site, as an operator. It changes nothing, and exits with 0 if two sites give one final outcome.
Name the payment by its receipt, or by the "ref" that wallets and the API give in JSON.
A ref has no checksum, so a payment is called expired only if its "id" is given too.
The cluster keeps no amounts, parties or timings. The metric kestrel_stage_seconds shows where payments wait.`,
		Example: `  kestrel payment '{"expiry": 1799430000, "digest": "HEX"}'`,
		Args:    takes(1),
	}
	out := addPrinter(cmd)
	return asOperator(cmd, func(o operator, args []string) error {
		ref, id, err := readRef(strings.TrimSpace(args[0]))
		if err != nil {
			return err
		}
		q := inquiry{ID: ref.ID(o.cluster.Genesis.Network), Expiry: ref.Expiry, checked: id != money.ID{}}
		if q.checked && id != q.ID {
			return errors.New("that is damaged, or of another cluster, since its id does not follow from its ref: copy it again")
		}
		if _, err := o.nodes.Latest(cmd.Context()); admin.IsFinal(err) {
			return err
		}
		q.judge(o.nodes.Outcomes(cmd.Context(), ref))
		if err := out.print(q, "%s", q); err != nil || q.Final {
			return err
		} else if q.Outcome == outcomeUnknown {
			return errors.New("no two sites agree, or two contradict each other: see `kestrel status`")
		}
		return errors.New("that is not a final outcome")
	})
}

// readRef takes a receipt, a ref in JSON, or any object that has one. It also returns the payment's id, if the text has that.
func readRef(text string) (_ money.Ref, id money.ID, _ error) {
	if new(money.ID).UnmarshalText([]byte(strings.ToLower(text))) == nil {
		return money.Ref{}, id, fmt.Errorf("an id does not say where its outcome is kept: have the provider run `kestrel wallet status %s --json`, and give the ref in that", text)
	}
	if !strings.HasPrefix(text, "{") {
		receipt, err := wallet.ParseReceipt(text)
		if err != nil {
			err = fmt.Errorf("that is no ref, and no receipt: %w", err)
		}
		return receipt.Ref, receipt.Coin.Payment, err
	}
	var given struct {
		ID     money.ID
		Expiry json.Number
		Digest money.Digest
		Ref    json.RawMessage
	}
	err := json.Unmarshal([]byte(text), &given)
	if err == nil && given.Ref != nil {
		ref, id, err := readRef(string(given.Ref))
		return ref, cmp.Or(given.ID, id), err
	}
	expiry, _ := given.Expiry.Int64() // which is 0 if it is missing
	if err != nil || expiry <= 0 || given.Digest == (money.Digest{}) {
		return money.Ref{}, id, errors.Join(errors.New(`a ref needs an "expiry" in Unix seconds, and a "digest" in hexadecimal`), err)
	}
	return money.Ref{Expiry: expiry, Digest: given.Digest}, given.ID, nil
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
		words, final := q.wordsFor(result), result.Final()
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

func (q *inquiry) wordsFor(result api.Result) string {
	switch {
	case !q.checked && result.Reason == api.Reason_REASON_EXPIRED:
		return outcomeNoRecord
	case !q.checked && result.Reason == api.Reason_REASON_LOST_IN_RESTORE:
		return outcomeNoRecordLeft
	}
	return result.String()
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
	if strings.HasPrefix(q.Outcome, outcomeNoRecord) {
		text.WriteString("\nA mistyped ref gets that answer too. The payment is unpaid only if its id is the one above: add its \"id\" to the ref, to have that checked.")
	}
	return text.String()
}
