package main

import (
	"fmt"
	"io"
	"strings"
)

// A table holds each round's result.
type table map[row][]result

type row struct {
	name   string
	system system
}

func (t table) add(progress io.Writer, name string, sys system, r result) {
	t[row{name, sys}] = append(t[row{name, sys}], r)
	fmt.Fprintf(progress, "%-13s  %-11s  %d samples: p50 %.0f, p99 %.0f, max %.0f ms; processor: servers %.1f s, a machine %.1f ms\n",
		name, sys, r.Enforced.Count, r.Enforced.P50, r.Enforced.P99, r.Enforced.Max, r.ServerCPUSeconds, r.MachineCPUMS)
}

// write prints Markdown, with every round's figure in each cell.
func (t table) write(out io.Writer, cases []string, chosen []system) {
	fmt.Fprintln(out, "| Case | System | p50, ms | p99, ms | Worst, ms | A machine's processor, ms |\n|---|---|---|---|---|---|")
	for _, name := range cases {
		for _, sys := range chosen {
			var columns [4][]string
			for _, r := range t[row{name, sys}] {
				for i, figure := range []float64{r.Enforced.P50, r.Enforced.P99, r.Enforced.Max, r.MachineCPUMS} {
					columns[i] = append(columns[i], fmt.Sprintf("%.0f", figure))
				}
			}
			fmt.Fprintf(out, "| %s | %s |", name, sys)
			for _, column := range columns {
				fmt.Fprintf(out, " %s |", strings.Join(column, ", "))
			}
			fmt.Fprintln(out)
		}
	}
}
