package signer

import (
	"net/netip"
	"regexp"
	"strings"

	"meshlock/internal/core/trust"
)

// These rules are the signer's own. The log's cannot tighten, since sealed names must stay valid.

// padded reports whether a name begins or ends with a space of any kind, which spreadsheets and people drop.
func padded(name string) bool { return strings.TrimSpace(name) != name }

// flagLike matches the names that a command would take for one of its flags.
var flagLike = regexp.MustCompile(`^-(-[a-z]|[hy]+$)`)

// checkDepot refuses a new depot whose name is padded. One that has machines keeps its name.
func (b *base) checkDepot(depot string) error {
	if !padded(depot) {
		return nil
	}
	for k := range b.ledger.Credentials() {
		if sameDepot(k.Depot, depot) {
			return nil
		}
	}
	return trust.ErrBadName
}

// checkNewcomer is the directory's CheckAdmission, with the signer's rules for names and all that it remembers from before a recovery.
func (s *Signer) checkNewcomer(a *applicant) error {
	if address, _ := netip.ParseAddr(a.Name); padded(a.Name) || flagLike.MatchString(a.Name) || trust.MeshPrefix.Contains(address.Unmap()) {
		return trust.ErrBadName
	}
	if a.grant == nil || a.grant.Depot == "" {
		if err := s.checkDepot(a.Depot); err != nil {
			return err
		}
	}
	if err := s.ledger.Directory().CheckAdmission(&a.Admission); err != nil {
		return err
	}
	switch m, err := s.ledger.Identified(a.Identity); {
	case s.fatal(err) != nil:
		return err
	case m.Credential != nil && m.End == nil && s.ledger.Directory().CheckRestoration(s.ledger.Known(m.Slot)) == nil:
		return ErrBusy // its credential is about to be in the log again
	case m.Credential != nil:
		return trust.ErrIdentityUsed
	case len(s.ledger.Named(a.Name)) > 0:
		return trust.ErrNameTaken
	}
	return nil
}

// shortName is all that a signer may know of a depot's name after a recovery.
func shortName(depot string) string { return trust.UnknownDepot(trust.DepotOf(depot)) }

func sameDepot(a, b string) bool {
	isShortFor := func(short, depot string) bool {
		return strings.HasPrefix(short, "unknown-") && short == shortName(depot)
	}
	return trust.FoldName(a) == trust.FoldName(b) || isShortFor(a, b) || isShortFor(b, a)
}
