package admit

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
	"meshlock/internal/edge/kv"
	"meshlock/internal/role/signer/retry"
	"meshlock/internal/role/signer/rows"
)

// Without a quorum a signer cannot know every token that a withdrawal means. It ends those up to its own height, and
// nothing later, since no clock can say which of the later ones came before the command. An alarm asks for a repeat.

const (
	// unfinishedPrefix starts the rows of unfinished withdrawals, by the hash of their subject.
	unfinishedPrefix = "SU"
	maxUnfinished    = 1 << 16
	// namedInAlarm bounds the subjects that the alarm spells out.
	namedInAlarm = 20
)

// A Subject is what a withdrawal names: a depot, or else a label or the start of an ID.
type Subject struct{ Depot, Name string }

// Subjects lists those of some depots and names.
func Subjects(depots, names []string) (subjects []Subject) {
	for _, depot := range depots {
		subjects = append(subjects, Subject{Depot: trust.FoldName(depot)})
	}
	for _, name := range names {
		subjects = append(subjects, Subject{Name: composed(name)})
	}
	return subjects
}

// Code implements codec.Value.
func (s *Subject) Code(c *codec.Coder) {
	c.String(&s.Depot, maxSubject)
	c.String(&s.Name, maxSubject)
}

const maxSubject = 1024

func (s Subject) row() []byte { return rows.Key(unfinishedPrefix, trust.HashOf("unfinished", &s)) }

// An unfinished withdrawal has covered the tokens up to a height.
type unfinished struct {
	Subject
	through uint64
}

// Code implements codec.Value.
func (u *unfinished) Code(c *codec.Coder) {
	u.Subject.Code(c)
	codec.Uint(c, &u.through)
}

// reminders are the unfinished withdrawals.
type reminders struct {
	through    map[Subject]uint64
	confirming bool
}

func (b *Book) loadUnfinished() error {
	stored, err := rows.Load[unfinished](b.cfg.Ledger.Disk, unfinishedPrefix)
	b.reminders.through = map[Subject]uint64{}
	for _, u := range stored {
		b.reminders.through[u.Subject] = u.through
	}
	return err
}

// Unfinished raises the alarm for a withdrawal that covered only the tokens up to a height.
func (b *Book) Unfinished(subjects []Subject, through uint64) error {
	if _, err := b.cfg.Signer.ID(); errors.Is(err, trust.ErrNotSigner) {
		return err
	}
	if len(b.reminders.through)+len(subjects) > maxUnfinished {
		return retry.ErrBusy
	}
	if slices.ContainsFunc(subjects, func(s Subject) bool { return max(len(s.Depot), len(s.Name)) > maxSubject }) {
		return trust.ErrBadName
	}
	b.remind(subjects, through)
	return nil
}

func (b *Book) remind(subjects []Subject, through uint64) {
	var batch kv.Batch
	for _, s := range subjects {
		b.reminders.through[s] = through
		batch.Set(s.row(), codec.Encode(&unfinished{s, through}))
	}
	b.cfg.Ledger.Disk.Put(&batch)
}

// Finished ends the alarm for a withdrawal that has been repeated with a quorum.
func (b *Book) Finished(subjects []Subject) {
	var batch kv.Batch
	for _, s := range subjects {
		if _, open := b.reminders.through[s]; open {
			delete(b.reminders.through, s)
			batch.Delete(s.row())
		}
	}
	b.cfg.Ledger.Disk.Put(&batch)
}

// findRepeats ends the alarm for withdrawals that were repeated on another signer. What looks like a repeat may be
// older than the command, so it counts only if a head that is confirmed afterwards has no live token of the subject.
func (b *Book) findRepeats() {
	r := &b.reminders
	if len(r.through) == 0 || r.confirming || !b.caughtUp {
		return
	}
	repeated := b.repeatedElsewhere(slices.Collect(maps.Keys(r.through)))
	if len(repeated) == 0 {
		return
	}
	r.confirming = true
	b.cfg.Signer.ConfirmHead(quorumPatience, func(err error) {
		if r.confirming = false; err == nil {
			b.Finished(b.repeatedElsewhere(repeated))
		} else {
			b.cfg.Env.After(quorumPatience, b.findRepeats)
		}
	})
}

// repeatedElsewhere returns those of some subjects that have no live token, and that the log has withdrawn further than this signer did.
func (b *Book) repeatedElsewhere(subjects []Subject) (repeated []Subject) {
	closed := map[Subject]uint64{}
	for _, logged := range b.cfg.Ledger.Records() {
		if k, is := logged.Record.(*trust.Closure); is && !b.IsOwn(logged.Signer) {
			s := Subject{trust.FoldName(k.Depot), k.Label}
			closed[s] = max(closed[s], k.Through)
		}
	}
	names := make([]string, len(subjects))
	for i, s := range subjects {
		names[i] = s.Name
	}
	for i, tokens := range b.FindTokens(names...) {
		s, own := subjects[i], b.reminders.through[subjects[i]]
		if s.Depot != "" {
			tokens = b.LiveTokens(func(t *TokenInfo) bool { return t.Depot != "" && SameDepot(t.Depot, s.Depot) })
		}
		through, isClosed := closed[s]
		byID := slices.ContainsFunc(tokens, func(t TokenInfo) bool { return t.Issued > own && t.Refusal == trust.ErrTokenWithdrawn })
		if (isClosed && through >= own || byID) && !slices.ContainsFunc(tokens, func(t TokenInfo) bool { return t.Live() }) {
			repeated = append(repeated, s)
		}
	}
	return repeated
}

// followRepeats looks for repeats if some blocks may hold one.
func (b *Book) followRepeats(applied []trust.Applied) {
	ends := func(e trust.Entry) bool {
		return e.Update.Kind == trust.KindClosure || e.Update.Kind == trust.KindWithdraw
	}
	if slices.ContainsFunc(applied, func(block trust.Applied) bool { return slices.ContainsFunc(block.Entries, ends) }) {
		b.findRepeats()
	}
}

// Alarms asks for a repeat of the unfinished withdrawals.
func (b *Book) Alarms() []string {
	var list []string
	for s, through := range b.reminders.through {
		if s.Depot != "" {
			list = append(list, fmt.Sprintf("--depot %q (after height %d)", s.Depot, through))
		} else {
			list = append(list, fmt.Sprintf("%q (after height %d)", s.Name, through))
		}
	}
	if len(list) == 0 {
		return nil
	}
	if slices.Sort(list); len(list) > namedInAlarm {
		list = append(list[:namedInAlarm], fmt.Sprintf("and %d more", len(list)-namedInAlarm))
	}
	return []string{"withdrawal: tokens may still work, because this signer had no quorum when it was asked to withdraw them. Repeat `meshlock token withdraw` for " + strings.Join(list, ", ")}
}
