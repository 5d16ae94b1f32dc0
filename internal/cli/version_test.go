package cli

import (
	"strings"
	"testing"

	"kestrel.example/kestrel/internal/protocol"
	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/internal/protocol/release"
)

func TestBothFormsOfVersionGiveTheReleaseAndItsLevels(t *testing.T) {
	for _, arg := range []string{"version", "--version"} {
		var output strings.Builder
		root := Root()
		root.SetArgs([]string{arg})
		root.SetOut(&output)
		if err := root.Execute(); err != nil || !strings.HasPrefix(output.String(), "kestrel "+release.Name()+" ("+release.Own().String()+")\n") {
			t.Errorf("%s printed %q: %v", arg, &output, err)
		}
	}
}

func TestTheStatusNamesTheNodesOfAnotherReleaseOrLevel(t *testing.T) {
	nodes := protocol.Layout{Validators: 1}.Nodes(protocol.Validator)
	reports := make([]health.Report, len(nodes))
	for i, node := range nodes {
		reports[i] = health.Report{Node: node, Program: health.Program{Release: "v2", Levels: release.Levels{Newest: 1}}, Level: 1}
	}
	reports[0].Level, reports[4].Release = 0, "v3\x1b[2J"
	text := describeStatus(health.Cluster{Nodes: nodes}.Diagnose(reports))
	for _, want := range []string{"v2 (levels 0 and 1), at level 0 on 1 node: validator-0-a\n", "at level 1 on 3 nodes\n", `v3\x1b[2J (levels`} {
		if !strings.Contains(text, want) {
			t.Errorf("the status lacks %q:\n%s", want, text)
		}
	}
}
