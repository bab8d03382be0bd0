package admit

import (
	"errors"
	"net/netip"
	"regexp"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/ledger"
	"meshlock/internal/role/signer/retry"
)

// These rules are the signer's own. The log's cannot tighten, since sealed names must stay valid.

// untidy reports whether a name would change on its way into a command. Spreadsheets and people drop
// a space of any kind at either end, and commands compose accents.
func untidy(name string) bool { return strings.TrimSpace(name) != name || composed(name) != name }

// flagLike matches the names that a command would take for one of its flags.
var flagLike = regexp.MustCompile(`^-(-[a-z]|[hy]+$)`)

// checkDepot refuses a new depot whose name is untidy. One that has machines keeps its name.
func checkDepot(l *ledger.Ledger, depot string) error {
	if !untidy(depot) {
		return nil
	}
	for k := range l.Credentials() {
		if SameDepot(k.Depot, depot) {
			return nil
		}
	}
	return trust.ErrBadName
}

// misleading reports whether a command would change a machine's name, or take it for something else.
func misleading(name string) bool {
	address, _ := netip.ParseAddr(name)
	return untidy(name) || flagLike.MatchString(name) || trust.MeshPrefix.Contains(address.Unmap())
}

// CheckLabel applies these rules to a rename or a move.
func CheckLabel(l *ledger.Ledger, label trust.Label) error {
	if misleading(label.Name) {
		return trust.ErrBadName
	}
	return checkDepot(l, label.Depot)
}

// checkNewcomer is the directory's CheckAdmission, with the signer's rules for names and all that it remembers from before a recovery.
func (c *Config) checkNewcomer(a *applicant) error {
	if misleading(a.Name) {
		return trust.ErrBadName
	}
	if a.grant == nil || a.grant.Depot == "" {
		if err := checkDepot(c.Ledger.Ledger, a.Depot); err != nil {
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
	return c.checkTags(&a.Admission)
}

// shortName is all that a signer may know of a depot's name after a recovery.
func shortName(depot string) string { return trust.UnknownDepot(trust.DepotOf(depot)) }

func isShortName(depot string) bool { return strings.HasPrefix(depot, "unknown-") }

// SameDepot compares two names of depots, either of which may be a short one.
func SameDepot(a, b string) bool {
	return trust.FoldName(a) == trust.FoldName(b) || isShortName(a) && a == shortName(b) || isShortName(b) && b == shortName(a)
}
