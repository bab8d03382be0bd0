package agent

import (
	"slices"
)

// A contactSet holds them oldest first. Closed ones are swept out together, so that no caller costs a walk over the others.
type contactSet struct {
	all []*contact
	// open counts those that are not closed, and dialled this machine's own among them.
	open, dialled int
	// due are yet to be reconsidered, and again says that all are, once more, after those.
	due   []*contact
	again bool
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
