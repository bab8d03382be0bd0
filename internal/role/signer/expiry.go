package signer

import (
	"fmt"
	"time"
)

// joinPatience is how long an applicant waits for the time, before it is told to ask again.
const joinPatience = 30 * time.Second

// applyInTime is apply for a token, which admits only if it holds at a time that was learnt after the request came.
func (s *Signer) applyInTime(fresh *applicant, done func(Admitted, error)) {
	isIn := s.ledger.Directory().ByIdentity(fresh.Identity) != nil || s.joins.byIdentity[fresh.Identity] != nil
	if err := s.checkGrant(fresh.grant); isIn || err != nil && s.knowsTime() {
		s.apply(fresh, err, done)
		return
	}
	s.AwaitTime(joinPatience, func(err error) {
		if err == nil {
			err = s.checkGrant(fresh.grant)
		}
		s.apply(fresh, err, done)
		s.flushSoon()
		s.env.Post(s.confirmDepots)
	})
}

// IssuingTime is the time from which a new token or permit lasts: the network's, since the signer's own clock may be
// put right. It refuses if that clock, by which they expire too, is so fast that it would take over half of a lifetime.
func (b *base) IssuingTime(lifetime time.Duration) (time.Time, error) {
	now, known := b.networkTime()
	switch lead := b.env.Now().Sub(now); {
	case !known || lead <= agreeWithin:
		return b.tokenTime(), nil
	case lead > lifetime/2:
		return now, fmt.Errorf("this signer's clock is %v ahead of most signers', which is too much for a lifetime of %v: put it right, or use another signer", lead.Round(time.Second), lifetime)
	}
	return now, nil
}

// AwaitIssuingTime comes before a token or a permit is dated. A signer that may not issue says why at once.
// One that is cut off goes by what it last heard, unless its clock has gained on that since: it may have slept.
func (s *Signer) AwaitIssuingTime(patience time.Duration, done func(error)) {
	if err := s.MayIssue(); err != nil {
		done(err)
		return
	}
	s.AwaitTime(patience, func(err error) {
		if low, _, known := s.medianTime(); known && s.env.Now().Sub(low) <= max(s.clocks.lead, 0)+agreeWithin {
			err = nil
		}
		done(err)
	})
}
