package agent

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/feed"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	revouchesFile = "revouches"
	// maxRevouches bounds those held. Beyond what one jump carries, only those of
	// the depot and of the machines whose keeper this is are added, and one for each move.
	maxRevouches = 1024
	// neighbourhood is how many slots back a machine looks for those of other
	// depots that it keeps.
	neighbourhood = 64
)

// revouches holds re-vouched, renamed and moved credentials, nearest first. A machine that has jumped over
// its re-vouch cannot work out its credential, nor even which of its keys is current.
// A slot's newest comes first. Older ones follow it until the stored head proves that one:
// a restart goes back to that head, and serves jumps from it.
type revouches struct {
	held []trust.Credential
	file *store.File
}

func (r *revouches) Code(c *codec.Coder) { codec.List(c, &r.held, maxRevouches) }

func (r *revouches) index(slot uint32) int {
	return slices.IndexFunc(r.held, func(k trust.Credential) bool { return k.Slot == slot })
}

// inherit takes those that an older agent kept with its addresses.
func (r *revouches) inherit(known []place) {
	for _, p := range known {
		if p.revouched != nil && r.index(p.slot) < 0 && len(r.held) < maxRevouches {
			r.held = append(r.held, *p.revouched)
		}
	}
}

func (a *Agent) keepRevouches(head *trust.State, offered []trust.Credential) {
	if len(offered) > 0 && a.revouches.keep(head, a.chain.StoredWhole(), a.self.credential, offered) {
		a.revouches.file.Save()
	}
}

// allRevouched adds the machine's own, if it has had to look that up.
func (a *Agent) allRevouched() []trust.Credential {
	if own := a.keys.revouched; own != nil && !slices.Contains(a.revouches.held, *own) {
		return append([]trust.Credential{*own}, a.revouches.held...)
	}
	return a.revouches.held
}

// keep takes those that a head proves.
func (r *revouches) keep(head, stored *trust.State, own *trust.Credential, offered []trust.Credential) (changed bool) {
	r.prune(stored)
	for i := range offered {
		k := &offered[i]
		if k.Revised() <= k.Admitted || !proves(head, k) || slices.Contains(r.held, *k) {
			continue
		}
		switch at := r.index(k.Slot); {
		case at >= 0:
			r.update(at, *k, stored)
		case near(head.Roster, own, k):
			r.held = slices.Insert(r.held[:min(len(r.held), maxRevouches-1)], 0, *k)
		case len(r.held) < wire.MaxRevouched, len(r.held) < maxRevouches && r.lacksMoveOf(k):
			r.held = append(r.held, *k)
		default:
			continue
		}
		changed = true
	}
	return changed
}

func (r *revouches) lacksMoveOf(k *trust.Credential) bool {
	move := feed.MoveOf(k)
	return move != feed.Move{} && !slices.ContainsFunc(r.held, func(other trust.Credential) bool { return feed.MoveOf(&other) == move })
}

// moves lists what a credential would be if it had been moved to a depot with one of those held. Only the roster can bear one out.
func (r *revouches) moves(own *trust.Credential, to roster.Depot) (moved []*trust.Credential) {
	for i := range r.held {
		if k := &r.held[i]; k.Relabelled > own.Relabelled && trust.DepotOf(k.Depot) == to {
			next := *own
			next.Depot, next.Relabelled, next.First = k.Depot, k.Relabelled, own.Signed().Label()
			moved = append(moved, &next)
		}
	}
	return slices.CompactFunc(moved, func(a, b *trust.Credential) bool { return *a == *b })
}

// proves ignores cut-offs. A machine that is cut off must still know its key.
func proves(head *trust.State, k *trust.Credential) bool {
	return head.Roster.Entry(k.Slot).Fingerprint == k.Fingerprint()
}

// update takes another credential for a slot. Of one vouch, any will do for its own machine.
func (r *revouches) update(at int, k trust.Credential, stored *trust.State) {
	newest := &r.held[at]
	if newest.Revised() <= k.Revised() {
		*newest, k = k, *newest
	}
	if len(r.held) < maxRevouches && (k.Revised() < newest.Revised() || proves(stored, &k)) {
		r.held = append(r.held, k)
	}
}

// prune drops those whose machine has gone from the stored head, or has a newer one there.
func (r *revouches) prune(stored *trust.State) {
	settled := map[uint32]bool{}
	r.held = slices.DeleteFunc(r.held, func(k trust.Credential) bool {
		if settled[k.Slot] || k.Admitted <= stored.Height() && !stored.Holds(k.Target()) {
			return true
		}
		settled[k.Slot] = proves(stored, &k)
		return false
	})
}

// near reports whether a machine is of this one's depot, or has it for a keeper.
func near(table roster.Roster, own, k *trust.Credential) bool {
	if own == nil {
		return false
	}
	return k.Depot == own.Depot ||
		(own.Slot+table.Slots()-k.Slot)%table.Slots() <= neighbourhood && slices.Contains(keepers(table, k.Slot), own.Slot)
}

// revouchKeeper is the feed's view of them.
type revouchKeeper struct{ *Agent }

func (a revouchKeeper) Revouched() []trust.Credential { return a.revouches.held }

func (a revouchKeeper) KeepRevouched(head *trust.State, offered []trust.Credential) {
	if a.keys.onPinnedPath(&head.Trail) {
		a.keepRevouches(head, offered)
	}
	if i := slices.IndexFunc(offered, func(k trust.Credential) bool { return k.Identity == a.identity.Public() }); i >= 0 {
		a.foundSelf(new(offered[i]))
	}
}

func (a revouchKeeper) Vouches() []wire.SealedVouch { return a.vouches.held }

func (a revouchKeeper) KeepVouches(head *trust.State, offered []wire.SealedVouch) {
	a.vouches.keep(head, offered)
}
