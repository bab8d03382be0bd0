// Package gauge judges a soak: whether each process's memory, open files and
// goroutines, sampled into one CSV file a process, stayed flat.
//
// In the soak of 30 minutes, it misses a leak in the agent of less than about 3 kB a minute for each machine.
package gauge

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

const (
	// mostGrowth is how far a gauge's level may rise from the middle third of a run to the last.
	// The first third is left for caches to fill. In 30 minutes, that catches a server of 60 MB
	// that leaks a third of a megabyte a minute.
	mostGrowth = 1.05
	// leastStep is the rise that any gauge is allowed, since small counts move in whole numbers.
	leastStep = 2
	// fewestSamples gives each third a level.
	fewestSamples = 9
)

// A Trend is one gauge of one process: its level in each third of the run.
type Trend struct {
	Process, Gauge string
	Thirds         [3]float64
}

// Flat reports whether the gauge had stopped growing.
func (t Trend) Flat() bool { return t.Thirds[2] <= max(t.Thirds[1]*mostGrowth, t.Thirds[1]+leastStep) }

// Read returns the trends of all the files in a directory.
func Read(dir string) (trends []Trend, err error) {
	files, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		more, err := readFile(filepath.Join(dir, file.Name()))
		if err != nil {
			return nil, fmt.Errorf("the gauges in %s: %w", file.Name(), err)
		}
		trends = append(trends, more...)
	}
	return trends, nil
}

func readFile(path string) (trends []Trend, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		return nil, err
	}
	if len(rows) <= fewestSamples {
		return nil, errors.New("the run was too short to show a trend")
	}
	for column := 1; column < len(rows[0]); column++ { // the first is the time
		values := make([]float64, len(rows)-1)
		for i, row := range rows[1:] {
			if values[i], err = strconv.ParseFloat(row[column], 64); err != nil {
				return nil, err
			}
		}
		trends = append(trends, Trend{strings.TrimSuffix(filepath.Base(path), ".csv"), rows[0][column], thirds(values)})
	}
	return trends, nil
}

// thirds takes the lower quartile for a level. A leak lifts it as much as the
// median, and it holds still where a gauge flips between two values.
func thirds(values []float64) (levels [3]float64) {
	for i := range levels {
		third := values[i*len(values)/3 : (i+1)*len(values)/3]
		slices.Sort(third)
		levels[i] = third[len(third)/4]
	}
	return levels
}

// Summarize writes a table of the trends, and reports whether all are flat.
func Summarize(w io.Writer, trends []Trend) (flat bool, err error) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "process\tgauge\tfirst third\tsecond\tlast\t")
	flat = true
	for _, t := range trends {
		verdict := "flat"
		if !t.Flat() {
			flat, verdict = false, "GROWS"
		}
		fmt.Fprintf(table, "%s\t%s\t%.0f\t%.0f\t%.0f\t%s\n", t.Process, t.Gauge, t.Thirds[0], t.Thirds[1], t.Thirds[2], verdict)
	}
	return flat, table.Flush()
}
