package trust

import "slices"

// Discards reports whether an approval of a statement is known to have been taken back.
type Discards func(Statement, Vote) bool

// checkDiscards returns ErrDiscarded if an update's approvals do not count, because it needs one that was taken back.
// Only a network that has yet to switch to version 4 has such approvals.
//
// Machines enforce a revocation or a removal as soon as it is out, so no discard keeps either from its seal. That lasts
// for as long as the log can take the removal, which is one epoch. A recovery is exempt because servers that cross a
// gap may differ in the discards that they know.
func (t *Trail) checkDiscards(u *Update, discarded Discards) error {
	a := t.Authority()
	removes := u.Change != nil && u.Change.Authority.Epoch > a.Epoch && len(a.NewHandOvers(&u.Change.Authority)) > 0
	if u.Kind == KindRevoke || removes || u.Recovers() || !t.needsDiscarded(u, discarded) {
		return nil
	}
	return ErrDiscarded
}

// needsDiscarded reports whether an update has approvals that were taken back, and too few without them.
func (t *Trail) needsDiscarded(u *Update, discarded Discards) bool {
	statement := u.oldApproved(t.Network)
	standing := slices.DeleteFunc(slices.Clone(u.Approvals), func(v Vote) bool { return discarded(statement, v) })
	_, enough := t.Authority().approved(nil, nil, standing)
	return len(standing) < len(u.Approvals) && !enough
}

// oldApproved returns the statement that the approvals of an update without a warrant sign.
func (u *Update) oldApproved(network Hash) Statement {
	switch u.Kind {
	case KindChange:
		return u.Change.Statement(network)
	case KindRelease:
		return u.Release.Statement(network)
	default:
		return RevokeStatement(network, u.Targets)
	}
}
