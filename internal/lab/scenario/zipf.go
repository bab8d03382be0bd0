package scenario

import (
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
)

// Rand returns the stream of random numbers that a seed gives for one purpose.
// Drawing more for one purpose leaves the others as they were.
func Rand(seed int64, purpose string) *rand.Rand {
	hash := fnv.New64a()
	hash.Write([]byte(purpose))
	return rand.New(rand.NewPCG(uint64(seed), hash.Sum64()))
}

// Zipf gives rank r a weight of 1/(r+1)^skew. Unlike rand.Zipf it takes
// exponents of 1 and below. It is safe for concurrent use.
type Zipf struct{ cumulative []float64 }

// NewZipf covers ranks 0 to n-1. A skew of 0 is uniform.
func NewZipf(n int, skew float64) Zipf {
	cumulative, sum := make([]float64, n), 0.0
	for rank := range cumulative {
		sum += math.Pow(float64(rank+1), -skew)
		cumulative[rank] = sum
	}
	for rank := range cumulative {
		cumulative[rank] /= sum
	}
	return Zipf{cumulative}
}

// Draw picks a rank.
func (z Zipf) Draw(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z.cumulative, random.Float64())
	return rank
}

// Share is the chance that Draw picks a rank.
func (z Zipf) Share(rank int) float64 {
	if rank == 0 {
		return z.cumulative[0]
	}
	return z.cumulative[rank] - z.cumulative[rank-1]
}

// Split shares total among the ranks by weight. Each gets at least one if
// there are enough.
func (z Zipf) Split(total int) []int {
	shares, floor := make([]int, len(z.cumulative)), 0
	if total >= len(shares) {
		floor = 1
	}
	rest, given := float64(total-floor*len(shares)), 0
	for rank, upTo := range z.cumulative {
		next := int(math.Round(upTo * rest))
		shares[rank], given = floor+next-given, next
	}
	slices.SortFunc(shares, func(a, b int) int { return b - a }) // rounding can swap neighbours
	return shares
}
