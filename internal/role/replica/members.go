package replica

import (
	"bytes"
	"slices"

	"meshlock/internal/core/trust"
)

// followAuthority adopts the head's signers and replicas.
func (r *Replica) followAuthority() {
	r.epoch, r.members = r.head().Authority().Epoch, r.head().Authority().Coordinators
	var others []trust.Coordinator
	switch {
	case r.replacing():
		r.members = byKey(r.cfg.Peers) // each was given the list, perhaps in another order
		others = r.members
	case !slices.Contains(keysOf(r.members), r.cfg.Key):
		others = slices.Concat(r.members, r.cfg.Peers)
	default: // a member may have moved, and the log cannot say so until they have found each other
		others = slices.Concat(r.members, slices.DeleteFunc(slices.Clone(r.cfg.Peers), func(peer trust.Coordinator) bool {
			return slices.Contains(r.members, peer) || !slices.Contains(keysOf(r.members), peer.Key)
		}))
	}
	r.links.follow(others)
	r.group.SetMembers(keysOf(r.members))
}

// named returns the replicas that this one was told of, while it syncs with them, and the learners.
func (r *Replica) named() []trust.Coordinator {
	if r.replacing() || !r.head().Authority().Lists(r.cfg.Key) {
		return r.cfg.Peers
	}
	return r.learners()
}

// replacing reports whether this replica belongs to a replacement coordinator
// that the log has yet to name. When the old replicas are lost or hijacked,
// someone must get that change sealed, and only the signers need to agree. Once
// it is in the log the setting lapses, so later changes are followed, unless they leave this replica out.
func (r *Replica) replacing() bool {
	peers := keysOf(byKey(r.cfg.Peers))
	named := func(epoch trust.Checkpoint) bool {
		return slices.Equal(keysOf(byKey(epoch.Summary.Authority.Coordinators)), peers)
	}
	return slices.Contains(peers, r.cfg.Key) && (!r.head().Authority().Lists(r.cfg.Key) || !slices.ContainsFunc(r.head().Epochs, named))
}

func byKey(replicas []trust.Coordinator) []trust.Coordinator {
	sorted := slices.Clone(replicas)
	slices.SortStableFunc(sorted, func(a, b trust.Coordinator) int { return bytes.Compare(a.Key[:], b.Key[:]) })
	return slices.CompactFunc(sorted, func(a, b trust.Coordinator) bool { return a.Key == b.Key })
}

func keysOf(replicas []trust.Coordinator) []trust.PublicKey {
	keys := make([]trust.PublicKey, len(replicas))
	for i := range replicas {
		keys[i] = replicas[i].Key
	}
	return keys
}

// leaderAddress is empty while there is no leader.
func (r *Replica) leaderAddress() string {
	if i := slices.Index(keysOf(r.members), r.group.Leader()); i >= 0 {
		return r.members[i].Address
	}
	return ""
}
