package proposal

import (
	"cmp"
	"fmt"
	"slices"

	"meshlock/internal/core/rules"
	"meshlock/internal/core/trust"
)

// Access is the tags and the access rules, as package rules compiles them.
type Access struct {
	Tags  []trust.Tag `json:"tags"`
	Rules []byte      `json:"rules"`
	// Replaces is the version that they were compiled against. It is no part of a proposal, whose epoch does that job.
	Replaces string `json:"replaces,omitempty"`
}

// checkAccess refuses access rules that machines could not read, or that may not follow the current ones. The log leaves that to approvers.
func checkAccess(current, next *trust.Settings) error {
	old, _ := rules.Decode(current.Tags, current.Access())
	set, err := rules.Decode(next.Tags, next.Access())
	if err := cmp.Or(err, old.CheckSuccessor(set)); err != nil {
		return fmt.Errorf("%w: %w", trust.ErrBadSettings, err)
	}
	return nil
}

// access describes a change of the tags, of their granters or of the access rules.
func (d *description) access(old, next *trust.Settings, authority *trust.Authority) {
	was, oldErr := rules.Decode(old.Tags, old.Access())
	now, err := rules.Decode(next.Tags, next.Access())
	if old.AccessRules != next.AccessRules && (old.Abridged() || next.Abridged() || oldErr != nil || err != nil) {
		d.add("Replace the access rules with those whose hash is %s.", next.AccessRules)
		was, _ = rules.Decode(old.Tags, "")
		now, _ = rules.Decode(next.Tags, "")
	}
	*d = append(*d, rules.Describe(was, now, authority)...)
}

// orphanedTags names each tag whose last granter a change removes.
func (d *description) orphanedTags(settings *trust.Settings, old, next *trust.Authority) {
	granted := func(tag trust.Tag, a *trust.Authority) bool {
		return slices.ContainsFunc(tag.Granters, func(id trust.SignerID) bool { return a.Active(id) != nil })
	}
	for _, tag := range settings.Tags {
		if granted(tag, old) && !granted(tag, next) {
			d.add("NO SIGNER is left to grant the tag %q. Until the access rules name another, no token can carry it, and giving it takes approvals.", tag.Name)
		}
	}
}
