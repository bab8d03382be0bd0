package doctor

import (
	"strings"

	"meshlock/internal/core/rules"
	"meshlock/internal/operator/control"
)

// checkAccess warns a machine to which the access rules leave nothing, or no call of its own.
func (e *exam) checkAccess(s *control.AgentStatus) {
	const check, next = "access", "on a signer, `meshlock rules show` has the rules, and `meshlock tag` gives this machine tags"
	if s.Access == nil {
		return
	}
	when := ""
	if s.Access.Mode == rules.Report.String() {
		when = " once the rules are enforced"
	}
	switch {
	case s.Access.Isolated:
		e.found(Warning, check, next, "no access rule selects this machine, so it can neither call nor be called%s", when)
	case len(s.Tags) == 0:
		e.found(Warning, check, next, "this machine has no tags, so it can call nothing%s", when)
	default:
		e.ok(check, "the access rules select this machine, which is tagged %s", strings.Join(s.Tags, ", "))
	}
}
