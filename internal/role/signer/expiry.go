package signer

import (
	"fmt"
	"time"
)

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
