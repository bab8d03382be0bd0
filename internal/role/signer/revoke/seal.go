package revoke

import (
	"slices"

	"meshlock/internal/core/trust"
)

// The leader seals single signers' denials. A signer numbers a revocation of its own only before version 3 of
// the rules. It works from the denials that its feed
// holds, so it does the same for those that come back after a crash or a lost disk.

// SealOwnSoon calls SealOwn once the messages at hand are read.
func (rv *Revoker) SealOwnSoon() {
	if !rv.sealingOwn {
		rv.sealingOwn = true
		rv.env.Post(rv.SealOwn)
	}
}

// SealOwn numbers a revocation for the signer's denials while the leader cannot seal them: all of them
// before version 3 of the rules, and after a recovery those that the log might mistake.
func (rv *Revoker) SealOwn() {
	rv.sealingOwn = false
	id, err := rv.view.ID()
	if err != nil {
		return
	}
	rv.DropNeedless(id)
	pending, mistakable := rv.submitted(), rv.mistakable(id)
	var targets []trust.Target
	for _, target := range rv.affordable(id) {
		logged := rv.view.AsLogged(target)
		leaderSeals := rv.view.Head().Authority().HasRecords() && !mistakable[target]
		if !leaderSeals && !pending[logged] && rv.view.Ledger.Directory().Target(logged) != nil {
			targets = append(targets, logged)
		}
	}
	if len(targets) > 0 {
		_ = rv.cfg.Outbox.Enqueue(trust.Update{Kind: trust.KindRevoke, Targets: targets}, nil) // or after the next block
	}
	rv.cfg.Outbox.Number(trust.SequenceControl, id)
}

// mistakable returns the machines of the signer's denials that the log refuses, since they might be replays.
func (rv *Revoker) mistakable(id trust.SignerID) map[trust.Target]bool {
	if rv.view.Head().Summary.Recovered() == 0 {
		return nil
	}
	found := map[trust.Target]bool{}
	for _, u := range rv.view.Denials().Sealable() {
		if u.Kind == trust.KindDenial && u.Denial.Signer == id {
			found[u.Denial.Targets[0]] = rv.view.Head().MayMistake(u.Denial, rv.view.Ledger.Directory())
		}
	}
	return found
}

// affordable returns the earliest of the machines that the signer has denied, as many as its budget has left.
func (rv *Revoker) affordable(id trust.SignerID) []trust.Target {
	denied := rv.ownDenied(id)
	return denied[:min(len(denied), rv.view.Head().Budget(id))]
}

// DropNeedless gives up the revocations whose machines have all gone, and those of the signer's own that
// are released or no longer fit its budget. The caller numbers the rest.
func (rv *Revoker) DropNeedless(id trust.SignerID) {
	affordable := rv.view.AllAsLogged(rv.affordable(id))
	unwanted := func(t trust.Target) bool {
		return rv.view.StillIn(t) && !slices.Contains(affordable, rv.view.AsLogged(t))
	}
	rv.cfg.Outbox.DropRevocations(func(u *trust.Update) bool {
		if !slices.ContainsFunc(u.Targets, rv.view.StillIn) {
			return true
		}
		if len(u.Approvals) > 0 || !slices.ContainsFunc(u.Targets, unwanted) {
			return false
		}
		rv.SealOwnSoon() // its other machines
		return true
	})
}

// AwaitingLeader counts the machines whose denials the signer has left to the leader to seal.
func (rv *Revoker) AwaitingLeader() int {
	id, err := rv.view.ID()
	if err != nil || len(rv.submitted()) > 0 {
		return 0
	}
	return len(rv.affordable(id))
}
