package check

import (
	"meshlock/e2e/promises/record"
)

// permits is the rule that a permit works until it is withdrawn, gives one token for one key, and allows no more than it says.
func (h *history) permits(r *Result) {
	byKey, issued, ended := map[string]string{}, map[string]int{}, map[string]record.Time{}
	firsts := h.firstCalls()
	for _, e := range h.of[record.Answer] {
		switch e.Op {
		case record.EndPermit:
			if e.Exit == 0 {
				ended[e.Subject] = e.At
			}
		case record.Trespass:
			r.expect(e.Exit != 0 && e.Exit != record.NeedsApprovals, "%s let %s go beyond its depot or scopes at %s", e.Node, e.Subject, e.At)
		case record.Fetch:
			_, ending := firsts[[2]string{record.EndPermit, e.Subject}]
			earlier, repeated := byKey[e.Key]
			var right bool
			switch e.Exit {
			case 0:
				right = ended[e.Subject] == 0 && (repeated && earlier == e.Token || !repeated && issued[e.Subject] < record.PermitUses)
				if byKey[e.Key] = e.Token; !repeated {
					issued[e.Subject]++
				}
			case record.Unavailable, record.Abandoned:
				continue
			default:
				right = ending && firsts[[2]string{record.EndPermit, e.Subject}] < e.At || !repeated && issued[e.Subject] == record.PermitUses
			}
			r.expect(right, "%s answered the key %s with %d and the token %.16s at %s; that key had %.16q, and the permit %d tokens: %s",
				e.Node, e.Key, e.Exit, e.Token, e.At, earlier, issued[e.Subject], e.Problem)
		}
	}
}
