package admit

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"meshlock/internal/core/trust"
)

// A machine's owner is that of the token which first admitted it. Only the token's record has it.

// CheckOwner says why a text, which may be empty, cannot name an owner.
func CheckOwner(owner string) error {
	if strings.ContainsRune(owner, unicode.ReplacementChar) {
		return errors.New(`the owner is not UTF-8; save a spreadsheet as "CSV UTF-8"`)
	} else if len(composed(owner)) > trust.MaxOwner || strings.TrimSpace(owner) != owner || strings.ContainsFunc(owner, unicode.IsControl) {
		return fmt.Errorf("an owner must be at most %d bytes of UTF-8, with no control characters and no space at either end", trust.MaxOwner)
	}
	return nil
}

// SameOwner ignores letter case, invisible marks, and the kind and number of spaces between words,
// so that `revoke --owner` misses no machine of Ann@example.com, or of a name that a spreadsheet wrote with a no-break space.
func SameOwner(a, b string) bool {
	return slices.EqualFunc(visibleWords(a), visibleWords(b), strings.EqualFold)
}

func visibleWords(text string) []string {
	parts := strings.FieldsFunc(text, func(r rune) bool { return unicode.Is(unicode.Cf, r) })
	return strings.Fields(composed(strings.Join(parts, "")))
}

// checkOwned refuses an owner while old agents run, since they could not read its record.
func (c *Config) checkOwned(spec *TokenSpec) error {
	if spec.Owner != "" && !c.head().Settings().OldAgentsEnded {
		return trust.ErrOldAgents
	}
	return CheckOwner(spec.Owner)
}
