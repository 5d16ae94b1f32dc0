package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bench/figures"
)

func plotCommand() *cobra.Command {
	var chart figures.Chart
	var marks map[string]int
	cmd := &cobra.Command{
		Use:   "plot SERIES",
		Short: "Draw a line chart, as SVG on standard output",
		Long: `Draw a line chart, as SVG on standard output.

SERIES is a file from "merge --series", or any other of the form
{"series": [{"cores": 8, "rate": 40000}, ...]}.`,
		Example: `  kestrel-lab plot run.json --title "Two sites vanish" --mark "they return=90" > wait.svg
  kestrel-lab plot run.json --y shard_memory_mb,coordinator_memory_mb --y-label MB > memory.svg
  kestrel-lab plot scale.json --x cores --x-label cores --y rate --y-label "payments a second" > scale.svg`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return drawSeries(cmd.OutOrStdout(), args[0], chart, marks)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&chart.Title, "title", "", "the chart's heading")
	flags.StringVar(&chart.X, "x", "second", "the column along the bottom")
	flags.StringSliceVar(&chart.Y, "y", []string{"p50_ms", "p99_ms", "max_ms"}, "the columns to draw")
	flags.StringVar(&chart.XLabel, "x-label", "seconds", "the name of the bottom axis")
	flags.StringVar(&chart.YLabel, "y-label", "wait (ms)", "the name of the side axis")
	flags.Float64Var(&chart.YMax, "y-max", 0, "the top of the side axis (default to fit)")
	flags.StringToIntVar(&marks, "mark", nil, "mark an event, as LABEL=SECOND")
	return cmd
}

// drawSeries draws a series file, with the given marks as well as its own.
func drawSeries(out io.Writer, path string, chart figures.Chart, marks map[string]int) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var file seriesFile
	if err := json.Unmarshal(text, &file); err != nil {
		return fmt.Errorf("%s: %w: write it with merge --series", path, err)
	}
	chart.Rows, chart.Marks = file.Series, file.Marks
	for label, second := range marks {
		chart.Marks = append(chart.Marks, figures.Mark{Second: float64(second), Label: label})
	}
	svg, err := chart.SVG()
	if err != nil {
		return err
	}
	_, err = out.Write(svg)
	return err
}
