package agent

import (
	"slices"

	"meshlock/internal/core/trust"
)

// A contactSet holds them oldest first. Closed ones are swept out together, so that no caller costs a walk over the others.
type contactSet struct {
	all []*contact
	// open counts those that are not closed, and dialled this machine's own among them.
	open, dialled int
	// due are yet to be reconsidered, and again says that all are, once more, after those.
	due   []*contact
	again bool
	// cleared has the fingerprints that have passed the gate on links in the last wantLimit.
	cleared map[[16]byte]int
}

func isClosed(c *contact) bool { return c.closed }

func (s *contactSet) list() []*contact { return slices.DeleteFunc(slices.Clone(s.all), isClosed) }

func (s *contactSet) noteClosed() {
	for s.open--; len(s.all) > 0 && s.all[0].closed; {
		s.all[0], s.all = nil, s.all[1:]
	}
	if len(s.all) > 2*s.open {
		s.all = slices.DeleteFunc(s.all, isClosed)
	}
}

func (a *Agent) newContact(w *want) *contact {
	c := &contact{agent: a, want: w, began: a.env.Uptime(), heardAt: a.env.Uptime()}
	a.contacts.all, a.contacts.open = append(a.contacts.all, c), a.contacts.open+1
	c.timer = a.env.After(contactLinger, c.tick)
	return c
}

// clear notes that a credential has passed on a link. Its call is then answered, and waits for no page again. The gate still judges that call.
func (a *Agent) clear(k *trust.Credential) {
	s, fingerprint := &a.contacts, k.Fingerprint()
	if s.cleared == nil {
		s.cleared = map[[16]byte]int{}
	}
	s.cleared[fingerprint]++
	a.env.After(wantLimit, func() {
		if s.cleared[fingerprint]--; s.cleared[fingerprint] == 0 {
			delete(s.cleared, fingerprint)
		}
	})
	a.meetings.Review()
}

// reconsider follows whatever may have changed a gate's answer.
func (a *Agent) reconsider() {
	a.reviewRelaying()
	if s := &a.contacts; len(s.due) > 0 {
		s.again = true
	} else {
		s.due = s.list()
		a.advanceContacts()
	}
	for _, w := range slices.Clone(a.wants) {
		w.advance()
	}
}

// advanceContacts lets other work go between, since thousands may have waited for a busy machine to be ready.
func (a *Agent) advanceContacts() {
	s := &a.contacts
	for judged := 0; len(s.due) > 0 && judged < judgedAtOnce; {
		c := s.due[0]
		if s.due = s.due[1:]; c.theirs != nil && !c.admitted {
			judged++
		}
		c.advance()
	}
	if len(s.due) > 0 {
		a.env.Post(a.advanceContacts)
	} else if s.due = nil; s.again {
		s.again = false
		a.reconsider()
	}
}
