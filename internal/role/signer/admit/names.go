package admit

import (
	"errors"
	"net/netip"
	"regexp"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/role/signer/retry"
)

// These rules are the signer's own. The log's cannot tighten, since sealed names must stay valid.

// untidy reports whether a name would change on its way into a command. Spreadsheets and people drop
// a space of any kind at either end, and commands compose accents.
func untidy(name string) bool { return strings.TrimSpace(name) != name || composed(name) != name }

// flagLike matches the names that a command would take for one of its flags.
var flagLike = regexp.MustCompile(`^-(-[a-z]|[hy]+$)`)

// checkDepot refuses a new depot whose name is untidy. One that has machines keeps its name.
func (c *Config) checkDepot(depot string) error {
	if !untidy(depot) {
		return nil
	}
	for k := range c.Ledger.Credentials() {
		if SameDepot(k.Depot, depot) {
			return nil
		}
	}
	return trust.ErrBadName
}

// checkNewcomer is the directory's CheckAdmission, with the signer's rules for names and all that it remembers from before a recovery.
func (c *Config) checkNewcomer(a *applicant) error {
	if address, _ := netip.ParseAddr(a.Name); untidy(a.Name) || flagLike.MatchString(a.Name) || trust.MeshPrefix.Contains(address.Unmap()) {
		return trust.ErrBadName
	}
	if a.grant == nil || a.grant.Depot == "" {
		if err := c.checkDepot(a.Depot); err != nil {
			return err
		}
	}
	// The name may be taken by the applicant's own stand-in, and then its identity is the better answer.
	refusal := c.Ledger.Directory().CheckAdmission(&a.Admission)
	if refusal != nil && !errors.Is(refusal, trust.ErrNameTaken) {
		return refusal
	}
	switch m, err := c.Ledger.Identified(a.Identity); {
	case c.Signer.Fatal(err) != nil:
		return err
	case m.Credential != nil && m.End == nil && c.Ledger.Directory().CheckRestoration(c.Ledger.Known(m.Slot)) == nil:
		return retry.ErrBusy // its credential is about to be in the log again
	case m.Credential != nil:
		return trust.ErrIdentityUsed
	case refusal != nil || len(c.Ledger.Named(a.Name)) > 0:
		return trust.ErrNameTaken
	}
	return nil
}

// shortName is all that a signer may know of a depot's name after a recovery.
func shortName(depot string) string { return trust.UnknownDepot(trust.DepotOf(depot)) }

func isShortName(depot string) bool { return strings.HasPrefix(depot, "unknown-") }

// SameDepot compares two names of depots, either of which may be a short one.
func SameDepot(a, b string) bool {
	return trust.FoldName(a) == trust.FoldName(b) || isShortName(a) && a == shortName(b) || isShortName(b) && b == shortName(a)
}
