package stampbook

import (
	"time"

	"golang.org/x/time/rate"

	"meshlock/internal/core/stamp"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
)

const (
	// Every is how often a signer sends stamps while the log changes without a pause.
	Every = 2 * time.Second
	// burst is how many times it sends them at once after a pause.
	burst = 16
)

// A Stamper decides what one signer stamps, and when. Call its methods only from the signer's Env.
type Stamper struct {
	env node.Env
	// publish signs stamps, which come without their signer, and sends them.
	publish   func([]stamp.Stamp)
	allowance *rate.Limiter
	// resting is the signer's head while it has not voted above that head, and otherwise nil.
	resting *trust.Head
	// unsent are true readings that wait for their turn. A send is scheduled whenever there are any.
	unsent []stamp.Stamp
}

// NewStamper returns a Stamper that has seen no head yet.
func NewStamper(env node.Env, publish func([]stamp.Stamp)) *Stamper {
	return &Stamper{env: env, publish: publish, allowance: rate.NewLimiter(rate.Every(Every), burst)}
}

// Observe must follow every change of the signer's head, and precede the sending of every vote that could seal a block.
// Resting says that the signer is sure of having cast no such vote above the head.
func (s *Stamper) Observe(head trust.Head, resting bool) {
	if s.resting != nil && resting && *s.resting == head {
		return
	}
	s.Repeat() // the last moment at the old head
	s.resting = nil
	if resting {
		s.resting = &head
		s.Repeat()
	}
}

// Repeat stamps the head at which the signer rests, to show that the log has stood still until now.
func (s *Stamper) Repeat() {
	if s.resting == nil {
		return
	}
	if len(s.unsent) == 0 {
		now := time.Unix(0, 0).Add(s.env.Uptime())
		s.env.After(s.allowance.ReserveN(now, 1).DelayFrom(now), s.send)
	}
	// The first reading and the last two bound a run of blocks, and the rest are dropped.
	if len(s.unsent) == 3 {
		s.unsent = append(s.unsent[:1], s.unsent[2])
	}
	s.unsent = append(s.unsent, stamp.Stamp{Head: *s.resting, Time: uint64(max(s.env.Now().UnixMilli(), 0))})
}

func (s *Stamper) send() {
	stamps := s.unsent
	s.unsent = nil
	s.publish(stamps)
}
