package check

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"meshlock/e2e/promises/record"
)

// A permit is what the record says of one.
type permit struct {
	*record.Grant
	signer string
	// asked is when it was asked for. Its withdrawal began at ending, and was acknowledged at ended.
	asked, ending, ended record.Time
}

func (p *permit) sees(depot string) bool { return p.Depots == nil || slices.Contains(p.Depots, depot) }

// seesLost reports whether a depot is one of the permit's own, under the name that stands in once a recovery has lost the true one.
func (p *permit) seesLost(depot string) bool {
	return slices.ContainsFunc(p.Depots, func(own string) bool {
		hash := sha256.Sum256([]byte(own))
		return depot == fmt.Sprintf("unknown-%x", hash[:3])
	})
}

// scopesOf has the scopes of which an operation needs one.
var scopesOf = map[string][]string{
	record.Fetch: {"tokens"}, record.Revoke: {"revoke"}, record.Progress: {"revoke", "read"},
	record.Show: {"read"}, record.List: {"read"}, record.Follow: {"read"},
}

func (p *permit) may(op string) bool {
	return slices.ContainsFunc(scopesOf[op], func(scope string) bool { return slices.Contains(p.Scopes, scope) })
}

// A request is an answer of the API, with the permit that was shown.
type request struct {
	*record.Event
	permit *permit
}

// requests returns those for one operation, or all of them.
func (h *history) requests(op string) (requests []request) {
	permits := map[string]*permit{}
	for _, e := range h.of[record.Answer] {
		switch {
		case e.Grant != nil:
			permits[e.Subject] = &permit{e.Grant, e.Node, e.Began, never, never}
		case e.Op == record.EndPermit && e.Exit == 0:
			permits[e.Subject].ending, permits[e.Subject].ended = e.Began, e.At
		case e.Op == record.EndPermit:
			permits[e.Subject].ending = e.Began
		case e.HTTP != nil && (op == "" || e.Op == op):
			requests = append(requests, request{e, permits[e.HTTP.Permit]})
		}
	}
	return requests
}

func (q request) served() bool { return q.HTTP.Status/100 == 2 }

// depotOf is the depot that a request names, by its machine or for its token.
func (h *history) depotOf(q request) string {
	if q.Op == record.Fetch {
		return q.Reason
	}
	return cmp.Or(h.machines[q.Subject], new(machine)).depot
}

// recoveredBetween reports whether the servers lost their blocks between two times, so that a recovery followed.
func (h *history) recoveredBetween(from, to record.Time) bool {
	return slices.ContainsFunc(h.gapEnds, func(end uint64) bool { at := h.lostAt(end); return from < at && at < to })
}

// scopes is H1: a permit works only on its own signer, until it ends, within its scopes and depots. No answer names another depot.
func (h *history) scopes(r *Result) {
	for _, q := range h.requests("") {
		p, depot := q.permit, h.depotOf(q)
		allowed := p.signer == q.Node && q.Began < p.ended && p.may(q.Op) && (depot == "" || p.sees(depot))
		leaks := slices.ContainsFunc(q.HTTP.Depots, func(depot string) bool { return !p.sees(depot) && !p.seesLost(depot) })
		if q.HTTP.Status != 0 && (!allowed || p.Depots != nil) {
			r.expect((allowed || !q.served()) && !leaks, "%s answered the %s of %q by %s with %d at %s, naming %q; the permit is %+v of %s",
				q.Node, q.Op, q.Subject, q.HTTP.Permit, q.HTTP.Status, q.At, q.HTTP.Depots, *p.Grant, p.signer)
		}
	}
}

// refusals is the other half of H1: a request is turned down only for a reason that the manual gives.
func (h *history) refusals(r *Result) {
	all := h.requests("")
	for _, q := range all {
		p, depot, justified := q.permit, h.depotOf(q), false
		switch q.HTTP.Status {
		case 0, http.StatusOK, http.StatusAccepted, http.StatusServiceUnavailable:
			continue
		case http.StatusUnauthorized:
			justified = p.signer != q.Node || p.ending < q.At || h.recoveredBetween(p.asked, q.At)
		case http.StatusForbidden:
			justified = !p.may(q.Op) || depot != "" && !p.sees(depot) || p.ending < q.At || mayHaveSpent(q, all)
		case http.StatusNotFound:
			justified = depot == "" || !p.sees(depot) || h.lostBefore(q.At) // names are lost with the blocks
		case http.StatusConflict:
			justified = h.lostBefore(q.At)
		}
		r.expect(justified, "%s answered the %s of %q by %s with %d at %s: %s", q.Node, q.Op, q.Subject, q.HTTP.Permit, q.HTTP.Status, q.At, q.Problem)
	}
}

// mayHaveSpent reports whether other machines or keys can have used up the permit's count. A repeat of what was served costs nothing.
func mayHaveSpent(q request, all []request) bool {
	others := map[string]bool{}
	for _, other := range all {
		if other.permit != q.permit || other.Op != q.Op || other.Began > q.At || other.HTTP.Status/100 == 4 {
			continue
		}
		if other.Subject != q.Subject {
			others[other.Subject] = true
		} else if other.served() && other.At < q.Began {
			return false
		}
	}
	return q.Op == record.Fetch && len(others) >= q.permit.Tokens || q.Op == record.Revoke && len(others) >= q.permit.Revocations
}

// charged returns the tokens and the noted machines that the log has for each permit's key.
func (h *history) charged() (tokens, noted map[string][]string) {
	tokens, noted = map[string][]string{}, map[string][]string{}
	for _, block := range h.log {
		for _, u := range block.Updates {
			tokens[u.Permit], noted[u.Permit] = append(tokens[u.Permit], u.Tokens...), append(noted[u.Permit], u.Noted...)
		}
	}
	return tokens, noted
}

// limits is H2: the log has no more for a permit than it allows, and no more than was asked for, however often it was asked.
func (h *history) limits(r *Result) {
	const day = record.Time(24 * time.Hour)
	tokens, noted := h.charged()
	keys, last := map[*permit][]string{}, map[*permit]record.Time{}
	for _, q := range h.requests("") {
		last[q.permit] = q.At
		if q.Op == record.Fetch && !slices.Contains(keys[q.permit], q.Subject) {
			keys[q.permit] = append(keys[q.permit], q.Subject)
		}
	}
	for p, at := range last {
		days, machines := int(at/day-p.asked/day)+1, slices.Compact(slices.Sorted(slices.Values(noted[p.Key])))
		revoked := 0 // a machine that had gone by other hands is noted, and costs nothing
		for _, m := range h.machines {
			if slices.Contains(machines, m.identity) && h.author(m) == p.signer {
				revoked++
			}
		}
		r.expect(len(tokens[p.Key]) <= min(days*p.Tokens, len(keys[p])) && revoked <= days*p.Revocations && len(machines) == len(noted[p.Key]),
			"for the permit %+v the log has %d tokens for %d keys, and %d notes on %d machines", *p.Grant, len(tokens[p.Key]), len(keys[p]), len(noted[p.Key]), len(machines))
	}
}

// tokenRetries is H3: one key has one token, which the log has and no other key shares.
func (h *history) tokenRetries(r *Result) {
	logged, _ := h.charged()
	tokenOf, keyOf := map[string]string{}, map[string]string{}
	for _, q := range h.requests(record.Fetch) {
		if key, token := q.HTTP.Permit+" "+q.Subject, q.HTTP.Token; q.served() {
			tokenOf[key], keyOf[token] = cmp.Or(tokenOf[key], token), cmp.Or(keyOf[token], key)
			r.expect(tokenOf[key] == token && keyOf[token] == key && slices.Contains(logged[q.permit.Key], token),
				"%s got the token %.16s at %s, after %.16s; the log has %.16q", key, token, q.At, tokenOf[key], logged[q.permit.Key])
		}
	}
}

// reasons is H4: once a permit has a receipt, the log has its reason. Another request to the same signer may have got there first.
func (h *history) reasons(r *Result) {
	for _, q := range h.requests(record.Revoke) {
		rival := slices.ContainsFunc(h.of[record.Answer], func(e *record.Event) bool {
			return e.Op == record.Revoke && e.Subject == q.Subject && e.Node == q.Node && (e.HTTP == nil || e.HTTP.Permit != q.HTTP.Permit)
		})
		if q.Exit != 0 || q.Height == 0 || rival {
			continue
		}
		m := cmp.Or(h.machines[q.Subject], new(machine))
		r.expect(slices.ContainsFunc(h.log, func(b record.Block) bool {
			return slices.ContainsFunc(b.Updates, func(u record.Update) bool {
				return u.Permit == q.permit.Key && u.Reason == q.HTTP.Permit && slices.Contains(u.Noted, m.identity)
			})
		}), "%s revoked %s by %s, and the log lacks its reason", q.HTTP.Permit, q.Subject, q.At)
	}
}

// asked is H5: no machine is revoked unless some request for that did not say that it had no effect.
func (h *history) asked(r *Result) {
	open := map[[2]string]int{}
	for _, e := range slices.Concat(h.of[record.Call], h.of[record.Answer]) {
		switch by := [2]string{e.Node, e.Subject}; {
		case e.Op != record.Revoke:
		case e.Kind == record.Call:
			open[by]++
		case e.HTTP != nil && (e.HTTP.Effect == "none" || e.HTTP.Status == http.StatusUnauthorized || e.HTTP.Status == http.StatusForbidden):
			open[by]--
		}
	}
	for name, m := range h.machines {
		if m.end.Kind == "revoke" && !h.expired(name) {
			r.expect(open[[2]string{h.author(m), name}] > 0, "%s revoked %s at height %d, unasked or after saying that it had done nothing", h.author(m), name, m.gone)
		}
	}
}

// listings is H6: the pages have each machine once, with every member that the permit sees and none that had gone.
func (h *history) listings(r *Result) {
	acks := h.acknowledgements()
	for _, q := range h.requests(record.List) {
		if !q.served() || h.lostBefore(q.At) { // names are lost with the blocks
			continue
		}
		height, wrong := acknowledgedBy(acks, q.Began.Add(-h.skew)), []string{}
		for name, m := range h.machines {
			i := slices.Index(q.HTTP.Machines, name)
			missing := i < 0 && m.gone == 0 && m.keys[0].height <= height && q.permit.sees(m.depot)
			if missing || i >= 0 && (m.gone != 0 && m.gone <= height || slices.Contains(q.HTTP.Machines[i+1:], name)) {
				wrong = append(wrong, name)
			}
		}
		r.expect(len(wrong) == 0, "%s listed %q at %s, which is wrong about %q", q.Node, q.HTTP.Machines, q.At, wrong)
	}
}

func acknowledgedBy(acks []acknowledgement, t record.Time) (height uint64) {
	for _, ack := range acks {
		if ack.At < t {
			height = max(height, ack.height)
		}
	}
	return height
}

// progress is H7: the stage is no older than the last acknowledgement, and a machine that is not named has really confirmed.
func (h *history) progress(r *Result) {
	acks, lastLine := h.acknowledgements(), map[[2]string]record.Time{}
	for _, e := range slices.Concat(h.of[record.Delivered], h.of[record.Echoed]) {
		for _, pair := range [][2]string{{e.Node, e.Subject}, {e.Subject, e.Node}} {
			lastLine[pair] = max(lastLine[pair], e.Began)
		}
	}
	for _, q := range h.requests(record.Progress) {
		if !q.served() {
			continue
		}
		m := cmp.Or(h.machines[q.Subject], new(machine))
		ended := q.State == "revoked" || q.State == "left"
		stale := !ended && q.State != "blocked" && m.gone != 0 && m.gone <= acknowledgedBy(acks, q.Began.Add(-h.skew))
		r.expect(!stale && (!ended || m.gone != 0 && (q.State == "left") == (m.end.Kind == "leave")),
			"%s gave the stage %q for %s at %s, but the log has a %q at height %d", q.Node, q.State, q.Subject, q.At, m.end.Kind, m.gone)
		for _, n := range h.byRole[record.Resident] {
			switch {
			case !q.HTTP.Polled || !q.permit.sees(h.machines[n.name].depot) || slices.Contains(q.HTTP.Unconfirmed, n.name):
			case slices.Contains(q.HTTP.Off, n.name):
				r.expect(ailing(q.Began, q.At, "", n) > 0 || covered(q.Began, q.At, n.unsynced) > 0, "%s called %s off at %s, though it was well", q.Node, n.name, q.At)
			default:
				line := lastLine[[2]string{n.name, q.Subject}]
				talks := line > q.At && !h.unlocked(n.known(line, line), line)
				r.expect(!talks && !n.absent(q.Began, q.At), "%s said at %s that %s refuses %s; their last line is of %s; it was away throughout: %t",
					q.Node, q.At, n.name, q.Subject, line, n.absent(q.Began, q.At))
			}
		}
	}
}

// absent reports whether a node was dead, frozen or cut off throughout a span. A fault is recorded a moment before it begins.
func (n *node) absent(from, to record.Time) bool {
	return slices.ContainsFunc(n.faults, func(f fault) bool {
		return f.how != record.Forget && f.how != record.Full && f.from.Add(time.Second) <= from && to.Add(time.Second) <= f.to
	})
}
