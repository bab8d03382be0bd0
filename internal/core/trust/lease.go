package trust

import "meshlock/internal/core/codec"

// An expiry is an approved revocation whose approvals lapse. Signers approve it because a machine is silent, which may not last.
// No rule reads a clock, so each approval is bound to its signer's place in the log. The signer ends it by logging anything
// in its control sequence. Such approvals make no denial, since nobody but the log can tell whether they still count.

// LeaseBlocks ends a Lease whose signer cannot end it, because that signer is off or the coordinator ignores it.
const LeaseBlocks = 1024

// A Lease says how long one approval of an expiry counts.
type Lease struct {
	// Height is that of the signer's head, and Number that of its last control update there.
	Height, Number uint64
}

// Code implements codec.Value.
func (l *Lease) Code(c *codec.Coder) {
	codec.Uint(c, &l.Height)
	codec.Uint(c, &l.Number)
}

// Lease returns the one that a signer gives at this head.
func (s *State) Lease(id SignerID) Lease {
	return Lease{s.Height(), s.Summary.Tallies[id].Sequences[SequenceControl].Number}
}

// ExpiryStatement is what a signer signs to approve an expiry.
func ExpiryStatement(network Hash, targets []Target, lease Lease) Statement {
	return NewStatement("approve expiry", network, codec.Func(func(c *codec.Coder) {
		codec.List(c, &targets, MaxItems)
		lease.Code(c)
	}))
}

// codeTargets codes those of a revocation. An expiry starts with an empty list, which no valid revocation has, and goes on with its leases.
func (u *Update) codeTargets(c *codec.Coder) {
	var lasting []Target
	if len(u.Leases) == 0 {
		lasting = u.Targets
	}
	codec.List(c, &lasting, MaxItems)
	if c.Decoding() {
		u.Targets, u.Leases = lasting, nil
	}
	if len(lasting) == 0 {
		codec.List(c, &u.Leases, MaxActiveSigners)
	}
	if len(u.Leases) > 0 {
		codec.List(c, &u.Targets, MaxItems)
	}
}

// authorizeApprovals adds the signatures of a revocation's approvals to pending.
func (r *run) authorizeApprovals(u *Update) {
	if len(u.Leases) == 0 {
		r.pending, _ = r.summary.Authority.approved(r.pending, RevokeStatement(r.network, u.Targets), u.Approvals)
	}
	for i, lease := range u.Leases {
		r.pending, _ = r.summary.Authority.approved(r.pending, ExpiryStatement(r.network, u.Targets, lease), u.Approvals[i:i+1])
	}
}

// standingApprovals returns those of a revocation that have not lapsed. The update's own number binds the signer that submits it.
func (r *run) standingApprovals(u *Update) (standing []Vote) {
	if len(u.Leases) == 0 {
		return u.Approvals
	}
	for i, approval := range u.Approvals {
		lease := u.Leases[i]
		if r.summary.Authority.Active(approval.Signer) == nil || lease.Height >= r.height || r.height-lease.Height > LeaseBlocks {
			continue
		}
		if approval.Signer == u.Signer || r.summary.Tallies[approval.Signer].Sequences[SequenceControl].Number == lease.Number {
			standing = append(standing, approval)
		}
	}
	return standing
}
