package agent

import "meshlock/internal/core/trust"

// displaced handles a slot that holds a key which this disk never made. A disk that was restored and one of two copies
// that run in turn have the same history, so the machine reports what it saw, and takes its slot back.
// The alarm stands until an operator acknowledges it by rotating the key.
func (r *rotation) displaced(old *trust.Credential) {
	a := r.agent
	if old.NodeKey != r.made {
		r.raiseClone("this disk was restored or copied: if it was restored, rotate the key to clear the alarm; if it has a copy, revoke the machine and enrol each afresh")
		return
	}
	// A key made since the start can only have been replaced by a running copy.
	a.keys.yielded = r.healing // or the two would take turns for ever
	r.raiseClone("another machine is using this one's identity: revoke it and enrol each copy afresh")
	if a.keys.yielded {
		r.tell(Rotation{}, ErrCloned)
	}
}

func (r *rotation) raiseClone(advice string) {
	if a := r.agent; !a.keys.cloned {
		a.keys.cloned = true
		a.raise(AlarmClone, advice)
		a.bulletins.review()
	}
}
