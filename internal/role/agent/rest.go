package agent

import (
	"time"

	"meshlock/internal/protocol/node"
)

const (
	longestRest = wantLimit
	// restStep is about how often a rotation that waits looks again.
	restStep = 50 * time.Millisecond
)

// A keyRest holds the next rotation back while contacts are using a new key.
// Each switch ends every session, so switches in quick succession would let none
// begin. A key that nobody uses, or that is older than longestRest, does not rest.
type keyRest struct {
	usedUntil, latest time.Duration
	// dialTime is how long the slowest of the recent dials took: two round trips.
	dialTime time.Duration
	timer    node.Timer
}

// switched starts a key's rest. Peers of the old key are about to be dialled.
func (r *keyRest) switched(now time.Duration, hadPeers bool) {
	if r.latest = now + longestRest; hadPeers {
		r.usedUntil = max(r.usedUntil, now+restStep)
	}
}

func (r *keyRest) dialled(now, took time.Duration) {
	r.dialTime = max(took, r.dialTime/2)
	r.used(now)
}

// used allows a peer the round trips to catch up, shake hands and get a reply.
func (r *keyRest) used(now time.Duration) { r.usedUntil = max(r.usedUntil, now+2*r.dialTime) }

func (r *keyRest) goesOn(now time.Duration, dialling bool) bool {
	return now < r.latest && (dialling || now < r.usedUntil)
}
