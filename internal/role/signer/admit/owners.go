package admit

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"meshlock/internal/core/trust"
)

// A machine's owner is that of the token which first admitted it. Only the token's record has it.

// CheckOwner says why a text, which may be empty, cannot name an owner.
func CheckOwner(owner string) error {
	if len(composed(owner)) > trust.MaxOwner || !utf8.ValidString(owner) || strings.TrimSpace(owner) != owner || strings.ContainsFunc(owner, unicode.IsControl) {
		return fmt.Errorf("an owner must be at most %d bytes of UTF-8, with no control characters and no space at either end", trust.MaxOwner)
	}
	return nil
}

// SameOwner ignores letter case and the kind and number of spaces between words,
// so that `revoke --owner` misses no machine of Ann@example.com, or of a name that a spreadsheet wrote with a no-break space.
func SameOwner(a, b string) bool {
	return slices.EqualFunc(strings.Fields(composed(a)), strings.Fields(composed(b)), strings.EqualFold)
}

// checkOwned refuses an owner while old agents run, since they could not read its record.
func (c *Config) checkOwned(spec *TokenSpec) error {
	if spec.Owner != "" && !c.head().Settings().OldAgentsEnded {
		return trust.ErrOldAgents
	}
	return CheckOwner(spec.Owner)
}
