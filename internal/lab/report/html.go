package report

import (
	"bytes"
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"strings"
)

//go:embed report.html
var pageText string

var pageTemplate = template.Must(template.New("report").Parse(pageText))

// The plot's edges, in the units of the page's SVG.
const (
	plotLeft, plotRight = 64.0, 980.0
	plotTop, plotBottom = 12.0, 340.0
	faultRow            = 16.0
)

// A chart is the timeline laid out: time across, and latency up a log scale.
type chart struct {
	Left, Right, Top, Bottom, Height float64
	Times, Latencies                 []tick
	Bands                            []band
	P50, P99, Max                    string // the points of a polyline
	Enforced, Revocations            []dot

	seconds, lowDecade, highDecade float64
}

type tick struct {
	At    float64
	Label string
}

type band struct {
	X, Width, LabelX, LabelY float64
	Anchor, Label            string
}

type dot struct {
	X, Y  float64
	Label string
}

func (r *Report) html() ([]byte, error) {
	var page bytes.Buffer
	err := pageTemplate.Execute(&page, struct {
		*Report
		Verdict   string
		Replayed  float64
		Chart     *chart
		Latencies []namedLatency
		Tallies   []namedTally
	}{r, r.verdict(), r.replayedPercent(), r.chart(), r.latencies(), r.tallies()})
	return page.Bytes(), err
}

func (r *Report) chart() *chart {
	c := &chart{Left: plotLeft, Right: plotRight, Top: plotTop, Bottom: plotBottom, seconds: 1, lowDecade: 2, highDecade: 3}
	for _, p := range r.Timeline {
		c.seconds = max(c.seconds, p.AtSeconds)
		c.lowDecade = min(c.lowDecade, math.Floor(math.Log10(max(p.P50, 1))))
		c.highDecade = max(c.highDecade, math.Ceil(math.Log10(max(p.Max, p.Enforced.P99, 1))))
		if p.Enforced.Count > 0 {
			c.lowDecade = min(c.lowDecade, math.Floor(math.Log10(max(p.Enforced.P99, 1))))
		}
	}
	for _, f := range r.Faults {
		c.seconds = max(c.seconds, f.EndSeconds)
	}
	c.addTicks()
	c.addBands(r.Faults)
	c.P50 = c.line(r.Timeline, func(p Point) float64 { return p.P50 })
	c.P99 = c.line(r.Timeline, func(p Point) float64 { return p.P99 })
	c.Max = c.line(r.Timeline, func(p Point) float64 { return p.Max })
	for _, p := range r.Timeline {
		if p.Kind.Blocks() {
			c.Enforced = append(c.Enforced, c.dot(p.AtSeconds, "enforced", p.Enforced))
			c.Revocations = append(c.Revocations, c.dot(p.AtSeconds, "sealed and stored", p.Latency))
		}
	}
	return c
}

func (c *chart) dot(seconds float64, what string, l Latency) dot {
	return dot{c.x(seconds), c.y(l.P99), fmt.Sprintf("revocation at %.2f s, %s: p99 %.0f ms over %d machines", seconds, what, l.P99, l.Count)}
}

func (c *chart) x(seconds float64) float64 {
	return math.Round(plotLeft + (plotRight-plotLeft)*max(seconds, 0)/c.seconds)
}

func (c *chart) y(milliseconds float64) float64 {
	share := (math.Log10(max(milliseconds, 1)) - c.lowDecade) / (c.highDecade - c.lowDecade)
	return math.Round(plotBottom - (plotBottom-plotTop)*share)
}

func (c *chart) addTicks() {
	step := math.Pow(10, math.Floor(math.Log10(c.seconds/2)))
	if ticks := c.seconds / step; ticks > 12 {
		step *= 2
	} else if ticks < 5 {
		step /= 2
	}
	for i := 0.0; i*step <= c.seconds; i++ {
		c.Times = append(c.Times, tick{c.x(i * step), fmt.Sprintf("%.6g s", i*step)})
	}
	for decade := c.lowDecade; decade <= c.highDecade; decade++ {
		milliseconds := math.Pow(10, decade)
		label := fmt.Sprintf("%g ms", milliseconds)
		if milliseconds >= 1000 {
			label = fmt.Sprintf("%g s", milliseconds/1000)
		}
		c.Latencies = append(c.Latencies, tick{c.y(milliseconds), label})
	}
}

// addBands gives each fault a row of its own under the plot, so that
// overlapping faults keep readable names.
func (c *chart) addBands(faults []Fault) {
	c.Height = plotBottom + 2*faultRow
	for _, f := range faults {
		c.Height += faultRow
		b := band{X: c.x(f.StartSeconds), LabelY: c.Height - 6, Anchor: "start", Label: f.Name}
		b.Width = max(c.x(f.EndSeconds)-b.X, 2)
		if b.LabelX = b.X + 4; b.X > (plotLeft+plotRight)*0.7 {
			b.LabelX, b.Anchor = b.X-4, "end"
		}
		c.Bands = append(c.Bands, b)
	}
}

func (c *chart) line(points []Point, value func(Point) float64) string {
	var line strings.Builder
	for _, p := range points {
		fmt.Fprintf(&line, "%g,%g ", c.x(p.AtSeconds), c.y(value(p)))
	}
	return line.String()
}
