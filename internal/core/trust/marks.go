package trust

import (
	"math"

	"meshlock/internal/core/codec"
)

// CodeMarked codes a number of up to 32 bits, with a mark above it. A number without the mark keeps the bytes that it had in 0.9.1.
func CodeMarked[T ~uint16 | ~uint32](c *codec.Coder, number *T, marked bool) bool {
	var none Backers
	if marked = codeBacked(c, number, marked, &none); none != 0 {
		c.Reject("a number is too large")
	}
	return marked
}

// codeBacked is CodeMarked with backers above the mark.
func codeBacked[T ~uint16 | ~uint32](c *codec.Coder, number *T, marked bool, backers *Backers) bool {
	const mark, backed = math.MaxUint32 + 1, 2 * (math.MaxUint32 + 1)
	all := uint64(*number) + uint64(*backers)*backed
	if marked {
		all += mark
	}
	if codec.Uint(c, &all); all/backed >= 1<<(2*backerBits) || uint64(T(all)) != all%mark {
		c.Reject("a number is too large")
	} else if c.Decoding() {
		*number, *backers = T(all), Backers(all/backed)
	}
	return all&mark != 0
}
