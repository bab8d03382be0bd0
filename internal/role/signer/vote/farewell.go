package vote

import (
	"bytes"
	"slices"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// A Farewell is what a signer that had caught up knew when it stopped. If it starts again at once and knows the same,
// it has lost no more than in a short pause. The daemon keeps it where no restore of a disk reaches, and gives it to one start only.
type Farewell struct {
	// Awake is when the signer last looked at its clock.
	Awake time.Time
	Knew  trust.Hash
}

// Farewell is for a signer that has stopped. It returns the zero Farewell if the signer may have lost state.
func (se *Sealer) Farewell() Farewell {
	if !se.knowsItsVotes() {
		return Farewell{}
	}
	return Farewell{se.voting.awake.time, se.knowledge()}
}

// knowsItsVotes reports whether the signer is sure to have every block that it has voted for, as a head or a lock, and knows of no later head.
func (se *Sealer) knowsItsVotes() bool {
	return se.voter.Ready() || se.voting.unbroken && se.view.Feed.Shown() == nil
}

func (se *Sealer) checkFarewell() {
	last := se.cfg.Farewell
	se.voting.unbroken = se.env.Now().Sub(last.Awake).Abs() < ShortestSleep && last.Knew == se.knowledge()
}

// knowledge hashes all that goes into an answer to a machine.
func (se *Sealer) knowledge() trust.Hash {
	var denials []trust.Hash
	for _, d := range se.view.Denials().Open() {
		denials = append(denials, d.ID())
	}
	slices.SortFunc(denials, func(a, b trust.Hash) int { return bytes.Compare(a[:], b[:]) })
	return trust.HashOf("farewell", codec.Func(func(c *codec.Coder) {
		for _, hash := range append(denials, se.view.Head().Head().Hash) {
			hash.Code(c)
		}
		c.Fixed(se.voter.Record())
	}))
}
