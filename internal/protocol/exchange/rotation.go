package exchange

import "meshlock/internal/core/trust"

// FollowRotations keeps the joined bridges of the machines that some blocks have given a new key, since their ends may change
// over without a new contact. Each end's own gate decides which key it talks to. It comes before Rejudge.
func (x *Exchange) FollowRotations(applied []trust.Applied) {
	for i := range applied {
		for _, effect := range applied[i].Effects {
			if effect.Kind == trust.KindRotate && effect.New != nil {
				x.followRotation(effect.New)
			}
		}
	}
}

func (x *Exchange) followRotation(next *trust.Credential) {
	if len(x.bridgesBySlot[next.Slot]) == 0 {
		return
	}
	k := new(*next)
	gate := x.cfg.Gate(k)
	for b := range x.bridgesBySlot[k.Slot] {
		for i := range b.ends {
			if end := &b.ends[i]; b.joined() && end.credential.Target() == k.Target() && end.credential.Generation < k.Generation {
				end.credential, end.gate = k, gate
			}
		}
	}
}
