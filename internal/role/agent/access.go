package agent

import (
	"errors"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/access"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/wire"
)

// guardLinks makes every link of the machine serve only those who may read the log.
func (a *Agent) guardLinks() node.Env {
	a.guard = access.New(a.env, a.verifier, access.Config{
		Head:      a.Head,
		Named:     a.extraCoordinators,
		Own:       a.introduction,
		Revouched: revouchKeeper{a}.Revouched,
		Rotated:   func(machine trust.Target) bool { return a.chain.Rotated(machine) },
		Ended:     a.endedBeforeStart,
		Unproved:  func() { a.feed.Seek() },
		Shown:     a.shownOutside,
		VotedOut:  a.provedOut,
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
	if own == nil {
		return nil
	}
	for _, vouched := range []*trust.Credential{own, a.keys.revouched} {
		if vouched == nil || vouched != own && vouched.Vouched <= own.Vouched {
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
}

// shownOutside takes the proof that the machine is out, in place of the blocks that it may no longer read.
func (a *Agent) shownOutside(head *trust.Trail, page *roster.Proof) {
	if page == nil || a.self.credential == nil {
		return
	}
	if sight, err := head.Sighted(page); err == nil && sight.Gone(a.self.credential.Target()) {
		a.provedOut(head)
	}
}

func (a *Agent) provedOut(head *trust.Trail) {
	if a.self.credential != nil && !a.self.gone && head.Reaches(a.keys.pin) {
		a.depart()
		a.reconsider()
		a.settle()
	}
}
