package signer

import (
	"maps"
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
)

const (
	// closingGrace is how long a depot's tokens wait, once revocations have emptied it, for the closure that follows.
	closingGrace = 5 * time.Second
	// graceBlocks bounds the search for those revocations on a signer that has just caught up.
	graceBlocks = 256
)

// A departure is the arrival of blocks, above a height, in which machines went.
type departure struct {
	after uint64
	at    time.Duration
}

// departures are those of the last closingGrace.
type departures struct {
	seen   *trust.State
	recent []departure
	// adopted is the head at which adoptClosings last looked.
	adopted *trust.State
}

func goneBy(s *trust.State) uint64 { return s.Summary.Admissions - uint64(s.Summary.Machines) }

func (d *departures) follow(head *trust.State, now time.Duration) {
	d.recent = slices.DeleteFunc(d.recent, func(x departure) bool { return now-x.at > closingGrace })
	if d.seen != nil && goneBy(head) > goneBy(d.seen) {
		d.recent = append(d.recent, departure{d.seen.Height(), now})
	}
	d.seen = head
}

// withoutStayers returns those of some depots in which no current machine stays.
func (s *Signer) withoutStayers(depots []string, stays func(k *trust.Credential, depot string) bool) []string {
	open, meant := map[string]bool{}, map[string][]string{}
	for _, depot := range depots {
		open[depot] = true
	}
	for k := range s.ledger.Credentials() {
		if len(open) == 0 {
			break
		}
		same, known := meant[k.Depot]
		if !known {
			same = slices.DeleteFunc(slices.Collect(maps.Keys(open)), func(depot string) bool { return !sameDepot(depot, k.Depot) })
			meant[k.Depot] = same
		}
		for _, depot := range same {
			if open[depot] && stays(k, depot) {
				delete(open, depot)
			}
		}
	}
	return slices.Sorted(maps.Keys(open))
}

// doomed returns a test for the current machines whose revocation is under way: denied, or proposed, or among some targets.
func (s *Signer) doomed(targets ...trust.Target) func(*trust.Credential) bool {
	slots := map[uint32]bool{}
	note := func(t trust.Target) {
		if s.ledger.Directory().Holder(s.asLogged(t)) != nil {
			slots[t.Slot] = true
		}
	}
	for _, t := range targets {
		note(t)
	}
	for _, h := range s.proposals {
		if revoked := h.Revoked(); !h.discarded {
			for i := range revoked {
				note(revoked[i].Target())
			}
		}
	}
	return func(k *trust.Credential) bool { return slots[k.Slot] || s.denies(k) }
}

func (s *Signer) denies(k *trust.Credential) bool {
	known := s.ledger.Known(k.Slot)
	return s.Denials().Blocks(k.Target()) || known != nil && s.Denials().Blocks(known.Target())
}

// depotsOf names the depots of some machines, once each.
func depotsOf(machines []ledger.Machine) []string {
	names := map[string]string{}
	for _, m := range machines {
		if m.Credential != nil && m.Depot != "" {
			names[trust.FoldName(m.Depot)] = m.Depot
		}
	}
	return slices.Sorted(maps.Values(names))
}

// machinesOf finds the machines of some targets, whether they are in or have gone.
func (s *Signer) machinesOf(targets []trust.Target) []ledger.Machine {
	machines, err := s.ledger.Machines(retargeted(targets, s.asLogged))
	for i := 0; err == nil && i < len(machines); i++ {
		if machines[i].Credential == nil {
			machines[i], err = s.ledger.Identified(targets[i].Identity)
		}
	}
	if s.fatal(err) != nil {
		return make([]ledger.Machine, len(targets))
	}
	return machines
}

// DepotsEmptiedBy returns the depots that have no machine but some of the targets, and others whose revocation is under way.
func (s *Signer) DepotsEmptiedBy(targets []trust.Target) []string {
	doomed := s.doomed(targets...)
	return s.withoutStayers(depotsOf(s.machinesOf(targets)), func(k *trust.Credential, _ string) bool { return !doomed(k) })
}

// emptying returns a test for the tokens that a closure is about to end: every machine of their depot is denied, or the last
// has just been revoked. Their applicants must ask again, or one that has waited out an outage would beat the closure.
func (s *Signer) emptying() func(*trust.Grant) bool {
	s.departures.follow(s.state(), s.env.Uptime())
	if s.Denials().Len() == 0 && len(s.departures.recent) == 0 {
		return func(*trust.Grant) bool { return false }
	}
	emptied := map[string]uint64{}
	return func(grant *trust.Grant) bool {
		at, known := emptied[grant.Depot]
		if !known {
			at = s.emptiedAt(grant.Depot)
			emptied[grant.Depot] = at
		}
		return at > s.issuedFrom(grant) && !s.tokenWithdrawn(grant)
	}
}

// emptiedAt returns the height at which revocations have lately emptied a depot, the next if they are about to, or else 0.
func (s *Signer) emptiedAt(depot string) (at uint64) {
	head := s.state().Height()
	empty := s.withoutStayers([]string{depot}, func(k *trust.Credential, _ string) bool {
		at = head + 1
		return !s.denies(k)
	})
	if len(empty) == 0 {
		return 0
	} else if at > 0 || len(s.departures.recent) == 0 {
		return at
	}
	s.walkToHead(max(s.departures.recent[0].after, head-min(head, graceBlocks)), func(height uint64, e *trust.Entry) {
		if e.Update.Kind == trust.KindRevoke && slices.ContainsFunc(e.Outcomes, func(o trust.Outcome) bool { return o.Refusal == 0 && sameDepot(o.Old.Depot, depot) }) {
			at = height
		}
	})
	return at
}

func (s *Signer) walkToHead(after uint64, visit func(height uint64, e *trust.Entry)) {
	for err := error(nil); s.fatal(err) == nil && after < s.state().Height(); {
		after, err = s.ledger.Walk(after, visit)
	}
}
