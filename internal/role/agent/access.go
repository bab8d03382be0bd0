package agent

import (
	"cmp"
	"errors"
	"slices"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
	"meshlock/internal/protocol/wire"
)

// guardLinks makes every link of the machine serve only those who may read the log.
func (a *Agent) guardLinks() node.Env {
	a.guard = access.New(a.env, a.verifier, access.Config{
		Head:      a.Head,
		Named:     a.extraCoordinators,
		Own:       a.introduction,
		Revouched: revouchKeeper{a}.Revouched,
		Renewals:  a.renewals,
		Rotated:   func(machine trust.Target) bool { return a.chain.Rotated(machine) },
		Ended:     a.endedBeforeStart,
		Unproved:  func() { a.feed.Seek() },
		Shown:     a.shownOutside,
		VotedOut:  a.provedOut,
		Parted:    a.presence.HeardOn,
		Roll: func(link node.Link, m wire.Message) {
			if a.feed != nil {
				a.presence.Handle(link, m)
			}
		},
	})
	return a.guard
}

func (a *Agent) endedBeforeStart(k *trust.Credential) bool {
	return a.head != nil && errors.Is(a.excluded.Denies(a.head.At(k.Slot), k), trust.ErrNoSuchMachine)
}

// introduction lists what another's roster may hold for this machine, whose rotation may have been sealed while it was away.
func (a *Agent) introduction() (shown []trust.Credential) {
	own := a.self.credential
	if own == nil && a.joining != nil {
		own = a.joining.offer.Credential
	}
	if own = cmp.Or(a.comeback.offer, own); own == nil {
		return nil
	}
	for _, vouched := range []*trust.Credential{own, a.keys.revouched} {
		if vouched == nil || vouched != own && vouched.Revised() <= own.Revised() {
			continue
		}
		shown = append(shown, *vouched)
		for _, key := range a.keys.nodeKeys {
			if rotated := *vouched; key.claim.Generation > vouched.Generation {
				rotated.Claim = key.claim
				shown = append(shown, rotated)
			}
		}
	}
	shown = append(shown, a.earlier.toShow(a.head, own)...)
	return shown[:min(len(shown), wire.MaxShown)]
}

// stayOut keeps a machine out that was shown its end, although its own head still lists it.
func (a *Agent) stayOut() {
	switch {
	case !a.keys.departed:
	case a.keys.credential == nil:
		a.withdraw()
	case !a.head.Gone(a.keys.credential.Target()):
		a.depart()
	}
	if a.keys.departed {
		a.env.Post(a.comeback.start)
	}
}

// shownOutside takes the proof that the machine is out, in place of the blocks that it may no longer read.
// A peer sends no page, and nor would the rest of the depot, so the machine then turns to the replicas.
func (a *Agent) shownOutside(head *trust.Trail, page *roster.Proof) {
	a.learnReplicas(head)
	switch {
	case a.self.credential == nil:
	case page != nil:
		if sight, err := head.Sighted(page); err == nil && sight.Gone(a.self.credential.Target()) {
			a.provedOut(head)
		}
	case a.relay != nil:
		a.relay.Urge(relay.Verdict)
	}
}

// learnReplicas is for a machine that its peers cannot recognise, and whose replicas were replaced while it was away. The new ones know its key.
func (a *Agent) learnReplicas(head *trust.Trail) {
	next := head.Authority()
	if a.relay == nil || !a.keys.onPinnedPath(head) || a.shown != nil && a.shown.Epoch >= next.Epoch || slices.Equal(next.Coordinators, a.coordinators()) {
		return
	}
	a.shown = next
	a.client.SetCoordinators(a.coordinators())
	a.relay.SetCoordinators(a.extraCoordinators())
}

func (a *Agent) provedOut(head *trust.Trail) {
	if a.self.credential != nil && !a.self.gone && head.Reaches(a.keys.pin) {
		a.depart()
		a.reconsider()
		a.settle()
	}
}
