package signer

import "time"

// tokenTime is the clock by which tokens are issued and expire: the signer's own,
// unless a quorum has attested a later time. So a slow one revives no token.
func (b *base) tokenTime() time.Time {
	now := b.env.Now()
	if attested := b.feed.Attested(); attested.After(now) {
		return attested
	}
	return now
}
