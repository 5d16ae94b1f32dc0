package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kestrel.example/kestrel/internal/lab/bench/figures"
)

// Turn --stages on before you choose what to speed up. It is off to keep the output short, and gains nothing, since the nodes
// always measure. See journal/where-the-time-goes.md.
const stagesUsage = "print where the time went to standard error: the wait at each stage, and how the machines spent the run"

func mergeCommand() *cobra.Command {
	var asJSON, table, brief, stages bool
	var seriesPath string
	var logs []string
	var trouble []float64
	cmd := &cobra.Command{
		Use:     "merge RECORD...",
		Short:   "Combine the records that \"bench --out\" and \"host\" saved into one run's figures",
		Example: "  kestrel-lab merge a.json b.json c.json d.json e.json --json --series run.json",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			record, err := readRecords(paths)
			if err != nil {
				return err
			}
			if err := addFromOutside(record, logs, trouble); err != nil {
				return err
			}
			if table {
				record.PrintSeries(cmd.ErrOrStderr())
			}
			if stages {
				record.PrintStages(cmd.ErrOrStderr())
			}
			if seriesPath != "" {
				if err := writeSeries(seriesPath, record); err != nil {
					return err
				}
			}
			return printSummary(cmd.OutOrStdout(), record, asJSON, brief)
		},
	}
	// Turn this on when a program reads the result. It is off because a person usually does. No gain was measured, and the journal has
	// no entry on it.
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one line of JSON, as bench does")
	cmd.Flags().StringVar(&seriesPath, "series", "", "also write the figures and a row for each second to this file, for plot")
	// Turn this on to find when a wait happened. It is off to keep the output short. No gain was measured, and the journal has no
	// entry on it.
	cmd.Flags().BoolVar(&table, "table", false, "print a table with a line for each second to standard error")
	// This is off because it leaves figures out. Use it to see where a long wait went. It has no gain to measure. See journal/local-faults.md.
	cmd.Flags().BoolVar(&brief, "brief", false, "print the main figures and the timelines in a few lines, as bench does")
	cmd.Flags().BoolVar(&stages, "stages", false, stagesUsage)
	cmd.MarkFlagsMutuallyExclusive("brief", "json")
	cmd.Flags().StringSliceVar(&logs, "logs", nil, "the replicas' logs, from which to count elections and evictions, and to make the timelines")
	cmd.Flags().Float64SliceVar(&trouble, "trouble", nil, "when a fault began and when it ended, in Unix seconds; for an outage, when the majority was lost and when it returned")
	return cmd
}

// addFromOutside adds to a record what the generators could not see.
func addFromOutside(record *figures.Record, logs []string, trouble []float64) error {
	since := func(unix float64) time.Duration { return time.UnixMilli(int64(unix * 1000)).Sub(record.Start) }
	switch {
	case len(trouble) == 2 && since(trouble[0]) >= 0 && trouble[0] <= trouble[1]:
		record.Trouble = &figures.Trouble{Began: since(trouble[0]), Ended: since(trouble[1])}
	case len(trouble) > 0:
		return errors.New("--trouble takes two times, in order, that are after the start of the load")
	}
	if len(logs) == 0 {
		return nil
	}
	return record.ReadLogs(logs...)
}

func readRecords(paths []string) (merged *figures.Record, _ error) {
	var hosts []*figures.HostRecord
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if host := new(figures.HostRecord); json.Unmarshal(text, host) == nil && host.Host != "" {
			hosts = append(hosts, host)
			continue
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
	if merged == nil {
		return nil, errors.New("these are all hosts' records: add those of the generators")
	}
	for _, host := range hosts {
		if err := merged.AddHost(host); err != nil {
			return nil, err
		}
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
func printSummary(out io.Writer, record *figures.Record, asJSON, brief bool) error {
	summary, encoder := record.Summary(), json.NewEncoder(out)
	if !asJSON {
		encoder.SetIndent("", "  ")
	}
	if brief {
		summary.PrintBrief(out)
	} else if err := encoder.Encode(summary); err != nil {
		return err
	}
	if summary.WrongAnswers > 0 {
		return fmt.Errorf("%d answers were wrong, such as these: %q", summary.WrongAnswers, summary.WrongExamples)
	}
	return nil
}
