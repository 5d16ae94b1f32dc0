package main

import (
	"encoding/json"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/load/figures"
	"kestrel.example/kestrel/internal/lab/load/plot"
)

func mergeCommand() *cobra.Command {
	var asJSON bool
	var seriesPath string
	cmd := &cobra.Command{
		Use:     "merge RECORD...",
		Short:   "Combine the records that \"bench --out\" saved into one run's figures",
		Example: "  kestrel-lab merge a.json b.json c.json d.json e.json --json --series run.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			record, err := readRecords(paths)
			if err != nil {
				return err
			}
			if seriesPath != "" {
				if err := writeSeries(seriesPath, record); err != nil {
					return err
				}
			}
			return printSummary(cmd.OutOrStdout(), record, asJSON)
		},
	}
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON, as bench does")
	cmd.Flags().StringVar(&seriesPath, "series", "", "also write the figures and a row for each second to this file, for plot")
	return cmd
}

func readRecords(paths []string) (merged *figures.Record, _ error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		record, err := figures.Parse(text)
		if err == nil && merged != nil {
			record, err = merged, merged.Merge(record)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		merged = record
	}
	return merged, nil
}

// A seriesFile is what merge writes and plot reads.
type seriesFile struct {
	figures.Summary
	Series []figures.Row `json:"series"`
}

func writeSeries(path string, record *figures.Record) error {
	text, err := json.Marshal(seriesFile{record.Summary(), record.Rows()})
	if err != nil {
		return err
	}
	return os.WriteFile(path, append(text, '\n'), 0o644)
}

// printSummary fails, after printing, if an answer was wrong.
func printSummary(out io.Writer, record *figures.Record, asJSON bool) error {
	summary, encoder := record.Summary(), json.NewEncoder(out)
	if !asJSON {
		encoder.SetIndent("", "  ")
	}
	if err := encoder.Encode(summary); err != nil || summary.WrongAnswers == 0 {
		return err
	}
	return fmt.Errorf("%d answers were wrong: see wrong_examples", summary.WrongAnswers)
}

func plotCommand() *cobra.Command {
	var chart plot.Chart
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
			text, err := os.ReadFile(args[0])
			if err != nil {
				return err
			}
			var file seriesFile
			if err := json.Unmarshal(text, &file); err != nil {
				return fmt.Errorf("%s: %w: write it with merge --series", args[0], err)
			}
			chart.Rows, chart.Marks = file.Series, file.Marks
			for label, second := range marks {
				chart.Marks = append(chart.Marks, figures.Mark{Second: float64(second), Label: label})
			}
			svg, err := chart.SVG()
			if err == nil {
				_, err = cmd.OutOrStdout().Write(svg)
			}
			return err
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
