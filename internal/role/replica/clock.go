package replica

import (
	"cmp"
	"slices"
	"time"
)

// clockSlack is how far the leader's clock may be from the signers' and still be used. It is well within what they allow a beacon.
const clockSlack = 15 * time.Second

// date is the time for a block or a beacon: this replica's own, unless most of a quorum's clocks are well to one side of it. Then it is their median.
func (r *Replica) date() uint64 {
	type clock struct {
		lead  time.Duration // over this replica's
		votes int
	}
	var clocks []clock
	authority, now, heard := r.head().Authority(), r.env.Now(), 0
	for _, c := range r.links.named {
		if c.role == roleSigner && c.health.Time != 0 && r.links.hears(c) && c == r.links.linkTo(c.key) {
			lead := time.UnixMilli(int64(c.health.Time)).Add(r.env.Uptime() - c.healthAt).Sub(now)
			clocks, heard = append(clocks, clock{lead, authority.Weight(c.signer)}), heard+authority.Weight(c.signer)
		}
	}
	// From the furthest inwards, the first side to have most of the votes has found the median.
	slices.SortFunc(clocks, func(a, b clock) int { return cmp.Compare(b.lead.Abs(), a.lead.Abs()) })
	sides := map[bool]int{}
	for _, c := range clocks {
		if sides[c.lead > 0] += c.votes; heard >= authority.Quorum() && 2*sides[c.lead > 0] > heard && c.lead.Abs() > clockSlack {
			now = now.Add(c.lead)
			break
		}
	}
	return uint64(max(now.UnixMilli(), 0))
}
