package check

import (
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"

	"meshlock/internal/lab/record"
	"meshlock/internal/lab/report"
)

// samples keeps latencies to three digits, rounded up, in constant memory.
type samples struct{ histogram *hdrhistogram.Histogram }

const longestSample = int64(30 * 24 * time.Hour / time.Microsecond)

func newSamples() samples { return samples{hdrhistogram.New(1, longestSample, 3)} }

func (s samples) add(start, finish record.Time) {
	_ = s.histogram.RecordValue(min(max(int64(finish-start), 0), longestSample)) // always in range
}

func (s samples) merge(other samples) { s.histogram.Merge(other.histogram) }

func (s samples) summary() report.Latency {
	at := func(percent float64) float64 { return float64(s.histogram.ValueAtPercentile(percent)) / 1000 }
	return report.Latency{Count: s.histogram.TotalCount(), P50: at(50), P99: at(99), Max: float64(s.histogram.Max()) / 1000}
}
