package agent

import (
	"time"

	"meshlock/internal/protocol/node"
)

const (
	longestRest = wantLimit
	// restStep is about how often a rotation that waits looks again.
	restStep = 50 * time.Millisecond
	// longestRun is how long rotations that were waiting may follow each other between two rests.
	longestRun = time.Second
)

// A keyRest holds the next rotation back while contacts are using a new key.
// Each switch ends every session, so switches in quick succession would let none
// begin. A key that nobody uses, or that is older than longestRest, does not rest.
type keyRest struct {
	usedUntil, latest time.Duration
	// A run of rotations may go on until runUntil. held says that one has waited for it.
	runUntil time.Duration
	held     bool
	// dialTime is how long the slowest of the recent dials took: two round trips.
	dialTime time.Duration
	timer    node.Timer
}

// switched starts a key's rest. Peers of the old key are about to be dialled.
func (r *keyRest) switched(now time.Duration, hadPeers bool) {
	if r.held {
		r.held, r.runUntil = false, now+r.room()
	}
	if r.latest = now + longestRest; hadPeers {
		r.usedUntil = max(r.usedUntil, now+restStep)
	}
}

// room is how long a run can last without making an exchange late that it interrupts.
// That takes up to seven dials' time: the start, the last rotation, and a whole second try.
func (r *keyRest) room() time.Duration { return min(longestRun, wantLimit-7*r.dialTime) }

func (r *keyRest) dialled(now, took time.Duration) {
	r.dialTime = max(took, r.dialTime/2)
	r.used(now)
}

// used allows a peer the round trips to catch up, shake hands and get a reply.
func (r *keyRest) used(now time.Duration) { r.usedUntil = max(r.usedUntil, now+2*r.dialTime) }

// goesOn reports whether a wanted rotation must wait.
func (r *keyRest) goesOn(now time.Duration, dialling bool) bool {
	resting := now >= r.runUntil && now < r.latest && (dialling || now < r.usedUntil)
	r.held = r.held || resting
	return resting
}
