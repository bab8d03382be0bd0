package startup

import (
	"time"

	"meshlock/internal/core/roster"
	"meshlock/internal/protocol/confirm"
)

const (
	// A dial that has had no answer for up to queuedDial may only be standing in a queue.
	queuedDial = time.Second
	// A handshake has stood in a queue if it took queuedBy longer than the quickest into its depot.
	queuedBy = 100 * time.Millisecond
	// The depot is then left alone for restFactor times that delay. A dozen signers may be sharing its line.
	restFactor = 24
)

// lines has what the canvass's handshakes have shown of each depot's uplink. A line that is kept full loses dials, which
// then pass for machines that are off, and so lead to more dials. It would carry fewer answers, and no head or revocation.
type lines map[roster.Depot]line

type line struct {
	quickest, restUntil time.Duration
	// opened and silent count the dials that were not refused, by their outcome.
	opened, silent int
	refuses        bool
}

func (l lines) noteRefused(depot roster.Depot) {
	its := l[depot]
	its.refuses = true
	l[depot] = its
}

// likelyToOpen is the chance that a dial which has not been refused will become a handshake.
func (l line) likelyToOpen() float64 { return float64(l.opened+1) / float64(l.opened+l.silent+1) }

func (l lines) noteJudged(depot roster.Depot, reached bool) {
	if its := l[depot]; !reached {
		its.silent++
		l[depot] = its
	}
}

func (l lines) noteHandshake(depot roster.Depot, now, took time.Duration) {
	its := l[depot]
	its.opened++
	if its.opened == 1 || took < its.quickest {
		its.quickest = took
	}
	if delay := took - its.quickest; delay >= queuedBy {
		its.restUntil = max(its.restUntil, now+min(restFactor*delay, confirm.Limit/2))
	}
	l[depot] = its
}
