package cli

import (
	"runtime/debug"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/protocol/health"
	"kestrel.example/kestrel/money"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "version",
		Short: "Say which release and commit this program was built from, and at which levels it works",
		Long: `The release is the one that Go records: a tag, or else a name made from the commit's time and hash.
It ends in "+dirty" if the tree had changes. A program built outside a repository has the release "(devel)".
A level is one set of formats; see docs/upgrading.md.`,
		Args: cobra.NoArgs,
	}
	out := addPrinter(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		v := struct {
			health.Program
			Commit   string `json:"commit"`
			Go       string `json:"go"`
			Protocol int    `json:"protocol_version"`
		}{Program: health.OwnProgram(), Commit: "unknown", Protocol: money.Version}
		if build, ok := debug.ReadBuildInfo(); ok {
			v.Go = build.GoVersion
			for _, setting := range build.Settings {
				if setting.Key == "vcs.revision" {
					v.Commit = setting.Value
				}
			}
		}
		return out.print(v, "kestrel %s\ncommit %s, built with %s, speaks version %d of the providers' protocol", v.Program, v.Commit, v.Go, v.Protocol)
	}
	return cmd
}
