package scenario

import (
	"math"
	"slices"
	"time"
)

// Arrivals draws the times of one kind of load: a Poisson stream that has its expected length.
func (s *Scenario) Arrivals(purpose string, perSecond float64) []time.Duration {
	random := Rand(s.Seed, purpose)
	times := make([]time.Duration, int(math.Round(perSecond*float64(s.Duration))))
	for i := range times {
		times[i] = (s.Duration * Seconds(random.Float64())).Duration()
	}
	slices.Sort(times)
	return times
}
