package netem

import (
	"math/rand/v2"
	"time"
)

// A path is the whole way between two sites, as far as loss is concerned. One end of a stream acts it out for both.
type path struct {
	// loss is the share of packets that are lost, each way.
	loss      float64
	roundTrip time.Duration
}

func lost(share float64) bool { return share > 0 && rand.Float64() < share }

// losesHandshake reports whether the first packet of a dial is lost, or the answer to it.
func (p path) losesHandshake() bool { return lost(1 - (1-p.loss)*(1-p.loss)) }

// These are congestion windows, in packets. The largest is all that a shaped stream can have in flight.
const firstWindow, leastWindow, largestWindow = 10, 2, window * largeChunk / packetBytes

// A sender makes one direction of a stream pay for lost packets as TCP would: the
// packet is sent again, all that follows it waits, and the congestion window is halved.
type sender struct {
	path
	random func() float64
	// window is the congestion window. The lab has no slow start, so it holds a stream back only after a first loss.
	window    float64
	congested bool
	// paced is when the window has room for all that was sent so far.
	paced time.Time
}

func newSender(p path) *sender { return &sender{path: p, random: rand.Float64, window: firstWindow} }

// A repair is how much later a chunk arrives because packets of it were lost.
type repair struct {
	// prompt applies if later data shows the receiver the gap, and timed if the sender must wait for its timer.
	prompt, timed time.Duration
}

// idle reports whether the whole window is free.
func (s *sender) idle(now time.Time) bool { return !s.paced.After(now.Add(-s.roundTrip)) }

// send returns when the window lets a chunk leave, and what its losses cost.
func (s *sender) send(now time.Time, size int) (leaves time.Time, cost repair) {
	if s.loss == 0 {
		return now, cost
	}
	packets := 1 + (size-1)/packetBytes
	if s.congested {
		if idle := now.Add(-s.roundTrip); s.paced.Before(idle) {
			s.paced = idle // a whole window may go at once
		}
		s.paced = s.paced.Add(time.Duration(float64(packets) / s.window * float64(s.roundTrip)))
	}
	for packet := range packets {
		if s.random() >= s.loss {
			s.grow()
			continue
		}
		timer := firstResend + s.roundTrip
		again := s.resend(timer)
		if cost.prompt = max(cost.prompt, s.roundTrip+again); packet == packets-1 {
			cost.timed = timer + again
		}
		cost.timed = max(cost.timed, cost.prompt)
	}
	if cost.timed > 0 {
		s.window, s.congested = max(s.window/2, leastWindow), true
	}
	if s.paced.After(now) {
		return s.paced, cost
	}
	return now, cost
}

func (s *sender) grow() {
	step := 1.0
	if s.congested {
		step /= s.window
	}
	s.window = min(s.window+step, largestWindow)
}

// resend returns how long a packet waits because its repeats are lost too. The timer doubles each time.
func (s *sender) resend(timer time.Duration) (waited time.Duration) {
	for s.random() < s.loss && waited < giveUp {
		timer = min(2*timer, lastResend)
		waited += timer
	}
	return waited
}
