package fetch

import (
	"cmp"
	"time"

	"meshlock/internal/protocol/wire"
)

// A Claim is a source's word that it has a newer head. Asking it brings a few blocks, checkpoints or an Offer.
type Claim[S comparable] struct {
	Source S
	// Way, Preferred, Since and NotBefore are as in an Offer.
	Way              Way
	Preferred        bool
	Since, NotBefore time.Duration
	// Failures counts the source's bad answers since its last good one, and Delivered the heads that it has brought.
	Failures, Delivered int

	// Asked says that the source owes an answer, and has been silent since AskedAt. Dear marks an answer that is part of a roster.
	Asked, Dear bool
	AskedAt     time.Duration
}

// Choose returns the claim to follow up now, or nil. Unless something else happens, it is to be called again at wake, if that is not 0.
//
// While one source owes an answer, the next waits. That wait doubles with each preferred source that is silent, since several
// silent sources are more likely to be busy than broken, and more requests would only make them busier.
func (s *Scheduler[S]) Choose(now time.Duration, claims []Claim[S]) (chosen *Claim[S], wake time.Duration) {
	silent := 0
	for i := range claims {
		if claims[i].Asked && claims[i].Preferred {
			silent++
		}
	}
	// Strangers who crowd in with claims, and sources that drip small answers, keep a preferred source waiting for passedOver at most.
	hedgeUntil, passedOver := time.Duration(0), Patience-Hedge/2
	for i := range claims {
		c, hedge := &claims[i], Hedge
		if c.Dear {
			hedge = Patience
		}
		if c.Asked {
			hedgeUntil = max(hedgeUntil, c.AskedAt+hedge<<min(max(silent-1, 0), 3)+s.Slack)
		}
		if c.Asked && c.Dear && c.Preferred {
			passedOver = trialEvery
		}
	}
	for i := range claims {
		c, at := &claims[i], hedgeUntil
		if c.Preferred {
			at = min(at, c.Since+passedOver+s.Slack)
		}
		if c.Way != Near {
			at = max(at, min(s.heldUntil(headGoal, wire.ClassPages, c.Way), s.trialAt(c.Since)))
		}
		switch at = max(at, c.NotBefore); {
		case c.Asked:
		case at > now:
			wake = earlier(wake, at)
		case chosen == nil || c.compare(chosen) < 0:
			chosen = c
		}
	}
	return chosen, wake
}

// TrialDue reports whether a claim has waited for so long that it is followed up whatever the rest of the depot does.
func (s *Scheduler[S]) TrialDue(now time.Duration, c *Claim[S]) bool {
	return now >= s.trialAt(c.Since)
}

// compare sorts the better source first.
func (c *Claim[S]) compare(other *Claim[S]) int {
	return cmp.Or(cmp.Compare(c.Failures, other.Failures), before(c.Preferred, other.Preferred),
		before(c.Way == Near, other.Way == Near), cmp.Compare(other.Delivered, c.Delivered))
}
