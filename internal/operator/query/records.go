package query

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/migrate"
	"meshlock/internal/operator/control"
)

// describeRecord returns the items of an update that holds a record.
func describeRecord(authority *trust.Authority, settings *trust.Settings, record trust.Record) (items []string) {
	switch r := record.(type) {
	case *trust.TokenBatch:
		origin := ""
		if r.Migrated {
			origin = ", which an earlier release issued"
		} else if r.Permit != (trust.PublicKey{}) {
			origin = fmt.Sprintf(", fetched by permit %.16s", r.Permit)
		}
		for i := range r.Tokens {
			t, origin := &r.Tokens[i], origin
			if t.Owner != "" {
				origin += fmt.Sprintf(", for the owner %q", t.Owner)
			}
			items = append(items, fmt.Sprintf("%s for %s: %d at most, until %s%s", tokenName(t), depotsText(t.Depot)+withTags(settings, trust.TagSet(r.Tags...)), t.Uses, dateText(t.Expires), withLife(r.Life)+origin))
		}
	case *trust.Permit:
		items = append(items, fmt.Sprintf("%s for %s: %d a day, until %s", permitName(r), depotsText(r.Depots...)+withTags(settings, trust.TagSet(r.Tags...)), r.MachinesPerDay, dateText(r.Expires)))
	case *trust.Closure:
		subject, issued := "for "+depotsText(r.Depot), fmt.Sprintf("up to height %d", r.Through)
		if r.Depot == "" {
			subject = "labelled " + strconv.Quote(r.Label)
		}
		if r.Through == 0 {
			issued = "before the log had records"
		}
		items = append(items, fmt.Sprintf("every token %s that was issued %s", subject, issued))
	case *trust.Adoption:
		items = append(items, fmt.Sprintf("the tokens that %s issued up to height %d", SignerName(authority, r.Issuer), r.Through))
	case *trust.Acceptance:
		items = append(items, fmt.Sprintf("permit %.16s may revoke and suspend here", r.Permit))
	case *trust.Charge:
		items = append(items, fmt.Sprintf("%d against the daily limit of permit %.16s", len(r.Machines), r.Permit))
	case *trust.Cancel:
		items = append(items, fmt.Sprintf("its approval of proposal %.16s", r.Mandate))
	case *trust.Discard:
		items = append(items, fmt.Sprintf("its approval of statement %.16s", r.Statement))
	}
	return items
}

func tokenName(t *trust.TokenTerms) string {
	if t.Label == "" {
		return fmt.Sprintf("token %.16s", t.Key)
	}
	return fmt.Sprintf("token %.16s (%q)", t.Key, t.Label)
}

func permitName(p *trust.Permit) string { return fmt.Sprintf("permit %.16s (%q)", p.Key, p.Label) }

func depotsText(depots ...string) string {
	if len(depots) == 0 || depots[0] == "" {
		return "any depot"
	}
	quoted := make([]string, len(depots))
	for i, depot := range depots {
		quoted[i] = strconv.Quote(depot)
	}
	return "depot " + strings.Join(quoted, ", ")
}

func dateText(seconds uint64) string {
	return time.Unix(int64(min(seconds, 1<<40)), 0).UTC().Format(time.RFC3339)
}

// A withdrawalReader says what the withdrawals in one page of the log ended. In blocks of the first rules a
// withdrawn key may be one of 0.8.0's marks, which the reader recognises by the other updates in the page.
type withdrawalReader struct {
	records []*trust.Logged
	marks   *migrate.Marks
	pending []pendingWithdrawal
}

type pendingWithdrawal struct {
	at         int // in the page
	keys       []trust.PublicKey
	firstRules bool
}

func (v View) newWithdrawalReader() *withdrawalReader {
	return &withdrawalReader{records: v.records, marks: migrate.NewMarks(v.head.Authority())}
}

// note takes the update that is at a place in the page, and the authority that sealed it.
func (r *withdrawalReader) note(at int, authority *trust.Authority, e *trust.Entry) {
	if e.Update.Kind == trust.KindWithdraw {
		r.pending = append(r.pending, pendingWithdrawal{at, e.Update.Tokens, !authority.HasRecords()})
	}
	if !authority.HasRecords() {
		r.marks.Learn(e)
	}
}

// describe fills in the items of the page's withdrawals.
func (r *withdrawalReader) describe(page []control.LogEntry) []control.LogEntry {
	names := r.recordedNames()
	for _, w := range r.pending {
		entry := &page[w.at]
		entry.Items = make([]string, len(w.keys))
		for i, key := range w.keys {
			entry.Items[i] = cmp.Or(names[key], r.describeUnrecorded(key, w.firstRules))
		}
		if !slices.ContainsFunc(w.keys, r.marks.MayWithdraw) {
			entry.Kind, entry.Items = migrate.KindBookkeeping, slices.Compact(entry.Items)
		}
	}
	return page
}

// recordedNames names those of the withdrawn keys that are tokens or permits of the log's.
func (r *withdrawalReader) recordedNames() map[trust.PublicKey]string {
	names := map[trust.PublicKey]string{}
	for _, w := range r.pending {
		for _, key := range w.keys {
			names[key] = ""
		}
	}
	if len(names) == 0 {
		return nil
	}
	for _, logged := range r.records {
		switch record := logged.Record.(type) {
		case *trust.TokenBatch:
			for i := range record.Tokens {
				if _, withdrawn := names[record.Tokens[i].Key]; withdrawn {
					names[record.Tokens[i].Key] = tokenName(&record.Tokens[i])
				}
			}
		case *trust.Permit:
			names[record.Key] = permitName(record)
		}
	}
	return names
}

func (r *withdrawalReader) describeUnrecorded(key trust.PublicKey, firstRules bool) string {
	switch mark, known := r.marks.Find(key); {
	case known:
		return mark.Text
	case firstRules:
		return fmt.Sprintf("key %.16s: a token or a permit, or else a mark that release 0.8.0 logged for itself", key)
	}
	return fmt.Sprintf("token or permit %.16s", key)
}
