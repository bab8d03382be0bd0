package roster

import "meshlock/internal/core/codec"

// A Term says when a machine's membership ends by itself. It is zero for a machine that has no end of its own.
// It is in the binding, so neither a recovery nor a machine that withholds its credential loses it.
type Term struct {
	// Until is in Unix seconds, or 0. Only voters compare it with a clock.
	Until uint64
	// Idle is the seconds for which an ephemeral machine may be silent, or 0.
	Idle uint32
}

// MaxUntil is the latest that a binding can hold.
const MaxUntil = 1<<heightBits - 1

// Code implements codec.Value.
func (t *Term) Code(c *codec.Coder) {
	codec.Uint(c, &t.Until)
	if codec.Uint(c, &t.Idle); t.Until > MaxUntil {
		c.Reject("a term that ends too late")
	}
}
