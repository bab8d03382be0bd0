package control

import (
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/role/signer/expiry"
)

// The routes of a signer's watch over the machines.
var (
	// SeenRoute is PageRoute with the Seen of each machine that is in the roster.
	SeenRoute = Route[PageQuery, Page]{Path: "/v1/machines/seen"}
	// RollCallRoute gives every machine a chance to be seen now. It takes a few seconds.
	RollCallRoute = Route[None, None]{Path: "/v1/machines/roll-call"}
)

// Seen is what one signer knows of a machine's signs of life.
type Seen struct {
	// Last is zero if the signer has never seen the machine, or cannot date that.
	Last time.Time `json:"last,omitzero"`
	// IdleSeconds is how long the signer has watched for the machine in vain. It leaves out the time during which the signer was off.
	IdleSeconds uint64 `json:"idle_seconds"`
}

// Idle is IdleSeconds as a duration.
func (s *Seen) Idle() time.Duration { return time.Duration(s.IdleSeconds) * time.Second }

// Code implements codec.Value.
func (s *Seen) Code(c *codec.Coder) {
	last := uint64(max(0, s.Last.Unix()))
	codec.Uint(c, &last)
	codec.Uint(c, &s.IdleSeconds)
	if c.Decoding() && last != 0 {
		s.Last = time.Unix(int64(last), 0).UTC()
	}
}

// Spared is a depot whose long-silent machines are not expired without people.
type Spared = expiry.Spared
