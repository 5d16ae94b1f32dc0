package demo

import (
	"os"
	"regexp"
	"strings"
	"text/template"

	"kestrel.example/kestrel/internal/ops/cluster"
	"kestrel.example/kestrel/internal/protocol"
)

// Each indented line is a whole command, and tests run them all.
var suggestions = template.Must(template.New("").Funcs(template.FuncMap{"quote": Quote}).Parse(`
{{- $cluster := print "--cluster " (quote .Cluster.Path) }}
{{- $curl := print "curl -sS --cacert " (quote .Cluster.CAPath) " --cert " (quote .Provider) " -H 'Content-Type: application/json'" }}
The console is at {{.Console}}
Take any two sites down there, and watch the payments go on.

Next, in another terminal:

  cd {{quote .WorkDir}}

# Pick up Bob's tip with its receipt, and pay Alice.
  {{.Program}} wallet receive {{$cluster}} --wallet {{quote .Bob}} {{.Tip}}
  {{.Program}} wallet pay {{$cluster}} --wallet {{quote .Bob}} {{.Alice}} 250
  {{.Program}} wallet balance --wallet {{quote .Bob}}

# Mint some more, audit, and see how the sites are.
  {{.Program}} mint 5000 {{$cluster}} --wallet {{quote .Cluster.IssuerWalletPath}}{{range .Keys}} --trial-key {{quote .}}{{end}}
  {{.Program}} audit {{$cluster}}
  {{.Program}} status {{$cluster}}

# Ask the API what became of the tip.
  {{$curl}} -d '{"refs": [{"expiry": {{.Tip.Ref.Expiry}}, "digest": "{{.Tip.Ref.Digest}}"}]}' {{.API}}/kestrel.v1.ProviderService/Outcomes

{{if .Duration}}The demo stays up for {{.Duration}}.{{else}}The demo stays up until Ctrl-C.{{end}}
`))

func (d *demo) suggest(consoleURL string) error {
	workDir, err := os.Getwd()
	if err != nil {
		return err
	}
	c := d.sites.Config
	var keys []string
	for i := range c.Genesis.IssuerThreshold {
		keys = append(keys, c.TrialIssuerKeyPath(i))
	}
	return suggestions.Execute(d.Out, map[string]any{
		"WorkDir":  workDir,
		"Program":  d.Program,
		"Duration": d.Duration,
		"Console":  consoleURL,
		"Cluster":  c,
		"Provider": c.CredentialPath(protocol.Provider, cluster.DefaultName),
		"API":      c.Nodes[protocol.Node{Role: protocol.Validator}].APIURL(),
		"Keys":     keys,
		"Alice":    d.alice,
		"Bob":      d.walletPath("bob"),
		"Tip":      d.tip,
	})
}

var plainWord = regexp.MustCompile(`^[\w./-]+$`)

// Quote makes a path one word to a shell.
func Quote(path string) string {
	if plainWord.MatchString(path) {
		return path
	}
	return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
}
