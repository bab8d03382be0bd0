package replica

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
)

// pardonPatience is how long a pardoned revocation must go on being submitted
// before it is sealed after all. A signer gives it up as soon as it hears of the
// pardon, and the other replicas' copies expire sooner than this. The limit is
// for one that does not, whose later updates would otherwise wait for ever.
const pardonPatience = 2 * requestLife

// A hold is the time for which a submission has been pardoned.
type hold struct {
	on    bool
	since time.Duration
}

// heldBack reports whether a submission is left out of blocks.
func (s *submission) heldBack() bool { return s.hold.on && s.asked-s.hold.since < pardonPatience }

// isPardoned reports a lone revocation of which some machine is pardoned, and not
// named by a later notice. Its signer submits the other machines again.
func (r *Replica) isPardoned(u *trust.Update) bool {
	notices := r.feed.Notices()
	return u.Kind == trust.KindRevoke && len(u.Approvals) == 0 && slices.ContainsFunc(u.Targets, func(t trust.Target) bool {
		if _, pardoned := notices.Round(trust.NoticePardon, u.Signer, t); !pardoned {
			return false
		}
		_, renewed := notices.Round(trust.NoticeRevoke, u.Signer, t)
		return !renewed
	})
}

// reviewHold brings a submission's hold up to the notices.
func (r *Replica) reviewHold(s *submission) {
	if pardoned := r.isPardoned(s.update); pardoned != s.hold.on {
		s.hold = hold{pardoned, r.env.Uptime()}
	}
}

// undoesPardon reports whether a proposal holds an update that is to be held back.
func (r *Replica) undoesPardon(p *trust.Proposal) bool {
	return slices.ContainsFunc(p.Entries, func(e trust.Entry) bool {
		if !r.isPardoned(&e.Update) {
			return false
		}
		s := r.pool.byHash[e.Update.Hash()]
		return s == nil || s.heldBack()
	})
}
