package agent

import (
	"slices"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
	"meshlock/internal/role/agent/store"
)

const (
	revouchesFile = "revouches"
	// maxRevouches bounds those held. Beyond what one jump carries, only those of
	// the depot and of the machines whose keeper this is are added.
	maxRevouches = 1024
	// neighbourhood is how many slots back a machine looks for those of other
	// depots that it keeps.
	neighbourhood = 64
)

// revouches holds re-vouched credentials, nearest first. A machine that has jumped over
// its re-vouch cannot work out its credential, nor even which of its keys is current.
// A slot's newest comes first. Older ones follow it until the stored head proves that one:
// jumps are served from the stored head, and a failing disk holds it back.
type revouches struct {
	held    []trust.Credential
	unsaved bool
}

func (r *revouches) Code(c *codec.Coder) { codec.List(c, &r.held, maxRevouches) }

func (r *revouches) index(slot uint32) int {
	return slices.IndexFunc(r.held, func(k trust.Credential) bool { return k.Slot == slot })
}

// loadRevouches also takes those that an older agent kept with its addresses.
func (a *Agent) loadRevouches() {
	r := &a.revouches
	if store.Load(a.cfg.Disk, revouchesFile, r) != nil {
		r.held = nil // other machines have them too
	}
	for _, p := range a.places.known {
		if p.revouched != nil && r.index(p.slot) < 0 && len(r.held) < maxRevouches {
			r.held = append(r.held, *p.revouched)
		}
	}
}

// keepReplayed takes the re-vouches of new blocks, and follows those machines' rotations.
func (a *Agent) keepReplayed(applied []trust.Applied) {
	var changed []trust.Credential
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if k := effect.New; k != nil && k.Vouched > k.Admitted {
				changed = append(changed, *k)
			}
		}
	}
	a.keepRevouches(a.head, changed)
}

// keepRevouches takes those that a head proves.
func (a *Agent) keepRevouches(head *trust.State, offered []trust.Credential) {
	if len(offered) == 0 {
		return
	}
	r, stored := &a.revouches, a.storage.State()
	r.prune(stored)
	for i := range offered {
		k := &offered[i]
		if k.Vouched <= k.Admitted || !proves(head, k) || slices.Contains(r.held, *k) {
			continue
		}
		switch at := r.index(k.Slot); {
		case at >= 0:
			r.update(at, *k, stored)
		case a.near(head, k):
			r.held = slices.Insert(r.held[:min(len(r.held), maxRevouches-1)], 0, *k)
		case len(r.held) < wire.MaxRevouched:
			r.held = append(r.held, *k)
		default:
			continue
		}
		r.unsaved = true
	}
}

// proves ignores cut-offs. A machine that is cut off must still know its key.
func proves(head *trust.State, k *trust.Credential) bool {
	return head.Roster.Entry(k.Slot).Fingerprint == k.Fingerprint()
}

// update takes another credential for a slot. Of one vouch, any will do for its own machine.
func (r *revouches) update(at int, k trust.Credential, stored *trust.State) {
	newest := &r.held[at]
	if newest.Vouched <= k.Vouched {
		*newest, k = k, *newest
	}
	if len(r.held) < maxRevouches && (k.Vouched < newest.Vouched || proves(stored, &k)) {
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

// headStore stores no head before the re-vouches that came with it. A start would
// find that head, and could not get them back from it.
type headStore struct {
	*storage
	agent *Agent
}

func (s headStore) Append(next *trust.State, applied []trust.Applied) error {
	err := s.agent.saveRevouches()
	if err == nil {
		err = s.storage.Append(next, applied)
	}
	return s.noteOutcome(next, applied, err)
}

func (s headStore) Jump(next *trust.State) error {
	err := s.agent.saveRevouches()
	if err == nil {
		err = s.storage.Jump(next)
	}
	return s.noteOutcome(next, nil, err)
}

func (a *Agent) saveRevouches() error {
	if r := &a.revouches; r.unsaved {
		if err := store.Save(a.cfg.Disk, revouchesFile, r); err != nil {
			return err
		}
		r.unsaved = false
	}
	if a.keys.revouched != nil && a.storage.keysUnsaved {
		return a.saveKeys()
	}
	return nil
}

// near reports whether a machine is of this one's depot, or has it for a keeper.
func (a *Agent) near(head *trust.State, k *trust.Credential) bool {
	own, table := a.self.credential, head.Roster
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
	if a.storage.onPinnedPath(head) {
		a.keepRevouches(head, offered)
	}
	if i := slices.IndexFunc(offered, func(k trust.Credential) bool { return k.Identity == a.identity.Public() }); i >= 0 {
		a.foundSelf(new(offered[i]))
	}
}
