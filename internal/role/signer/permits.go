package signer

import (
	"slices"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/admit"
)

// CreatePermit logs a permit whose secret follows from this signer's key.
func (s *Signer) CreatePermit(request admit.PermitRequest, done func(admit.Created, ledger.Receipt, error)) {
	s.book.CreatePermit(request, admitter{s}.tokenSeed, done)
}

// checkPermit holds a request to revoke some machines to the scope, the depots and the daily count of one of the signer's permits.
// It asks no quorum, since a revocation waits for nothing.
func (s *Signer) checkPermit(key trust.PublicKey, targets []trust.Target) error {
	permit, err := s.book.Permit(key)
	if err != nil {
		return err
	}
	machines, err := s.ledger.Machines(targets)
	if s.view.Fatal(err) != nil {
		return err
	}
	if err := permit.MayRevoke(machines); err != nil {
		return err
	}
	today := s.networkTime().Truncate(permitDay)
	unexplained, err := s.notes.Unexplained(s.ownDenied(permit.Issuer), func() uint64 { return s.stamps.FirstSince(today) })
	if s.view.Fatal(err) != nil {
		return err
	}
	within, err := s.notes.WithinLimit(key, slices.Concat(targets, unexplained), int(permit.RevocationsPerDay), today, s.stamps.FirstSince)
	if s.view.Fatal(err) != nil || within {
		return err
	} else if len(unexplained) > 0 {
		return admit.NotPermitted("the permit may revoke %d machines a day, and this would be more, counting any of today's whose request the signer has forgotten", permit.RevocationsPerDay)
	}
	return admit.NotPermitted("the permit may revoke %d machines a day, and this would be more", permit.RevocationsPerDay)
}

// permitDay is the span of a permit's daily limits.
const permitDay = 24 * time.Hour

func (s *Signer) networkTime() time.Time {
	now, _ := s.clock.Now()
	return now
}
