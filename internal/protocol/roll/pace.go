package roll

import (
	"math/bits"
	"time"
)

const (
	// Slowest is the longest time from one of a signer's roll calls to its next, and fastest the shortest.
	Slowest, fastest = 6 * time.Hour, 2 * time.Second
	// callsPerLimit is the fewest roll calls that a machine must miss, unless they are at their fastest.
	callsPerLimit = 8
)

// Seconds returns a number of seconds from the log, which can be any, as up to a century.
func Seconds(seconds uint64) time.Duration {
	return time.Duration(min(seconds, 100*365*24*60*60)) * time.Second
}

// Pace returns the time between the roll calls for a machine that may be silent for some time, or with 0 for ever.
// Paces are powers of two, so that machines with many different limits share a few roll calls.
func Pace(limit time.Duration) time.Duration {
	if limit == 0 {
		return Slowest
	}
	return min(max(time.Second<<bits.Len64(uint64(limit/callsPerLimit/time.Second))/2, fastest), Slowest)
}
