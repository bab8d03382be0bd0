package trust

import (
	"slices"
	"time"

	"meshlock/internal/core/codec"
)

// A signer blocks a machine alone by signing a Hold on one of its tickets. The state lists the tickets that are unspent,
// so every node can tell whether a hold may count, and when it has ended. These are all the ways in which the list changes:
//
//   - The log seals a hold, which spends its ticket.
//   - Approvers burn a signer's tickets.
//   - The signer gets new tickets, up to what is left of its budget: by a refill, a higher budget, or a TicketReturn.
//
// No number is given out twice. A removal or a lower budget ends no ticket, since that would end a hold.

// A Ticket is a number among those of one signer.
type Ticket uint64

// maxTickets bounds the tickets of all signers together, so that they fit the extension.
const maxTickets = MaxActiveSigners * MaxBudget

// Tickets are those of one signer. States share them, so a change replaces the slice.
type Tickets struct {
	// Unspent is in rising order, and so the oldest come first.
	Unspent []Ticket
	// Next is the first number that has yet to be given out.
	Next Ticket
	// Returns counts the returns so far.
	Returns uint64
	// The latest burn opened the epoch BurntIn, and ended the tickets below Burnt that were left. Both are zero before the first.
	Burnt   Ticket
	BurntIn uint32
	// Halted says that there has been no refill since, so the signer gets no ticket.
	Halted bool
}

// Code implements codec.Value. It writes each number as its distance from the one before.
func (t *Tickets) Code(c *codec.Coder) {
	codec.Uint(c, &t.Next)
	var from Ticket
	codec.ListOf(c, &t.Unspent, MaxBudget, func(c *codec.Coder, ticket *Ticket) {
		gap := *ticket - from
		if codec.Uint(c, &gap); gap >= t.Next-from {
			c.Reject("a ticket that was never given out")
		} else if c.Decoding() {
			*ticket = from + gap
		}
		from = *ticket + 1
	})
	codec.Uint(c, &t.Returns)
	codec.Uint(c, &t.Burnt)
	codec.Uint(c, &t.BurntIn)
	c.Bool(&t.Halted)
}

// Has reports whether a ticket has been given out and is unspent.
func (t Tickets) Has(ticket Ticket) bool {
	_, found := slices.BinarySearch(t.Unspent, ticket)
	return found
}

// Spent reports whether a ticket has been given out, and then spent or burnt.
func (t Tickets) Spent(ticket Ticket) bool { return ticket < t.Next && !t.Has(ticket) }

// upTo gives out new tickets until there are some number.
func (t Tickets) upTo(count int) Tickets {
	t.Unspent = slices.Clip(t.Unspent)
	for ; len(t.Unspent) < count; t.Next++ {
		t.Unspent = append(t.Unspent, t.Next)
	}
	return t
}

// Tickets returns a signer's. There are none before version 4 of the rules.
func (s *Summary) Tickets(id SignerID) Tickets {
	switch {
	case int(id) < len(s.Extension.Tickets):
		return s.Extension.Tickets[id]
	case s.Authority.HasTickets():
		return Tickets{}.upTo(s.budget(id)) // the block that switches leaves the extension to the next
	default:
		return Tickets{}
	}
}

// Budget returns how many more machines an honest signer may block alone. It has at least as many tickets.
func (s *Sight) Budget(id SignerID) int { return s.Summary.budget(id) }

func (s *Summary) budget(id SignerID) int {
	if s.Authority.Active(id) == nil {
		return 0
	}
	return max(0, int(s.Authority.Policy.Budget)-int(s.Tallies[id].Spent))
}

// grantTickets gives each signer a ticket for every unit that is left of its budget.
func (s *Summary) grantTickets() {
	all := make([]Tickets, len(s.Authority.Signers))
	copy(all, s.Extension.Tickets)
	for id := range SignerID(len(all)) {
		if all[id].Halted {
			s.Tallies[id].Spent = max(s.Tallies[id].Spent, s.Authority.Policy.Budget)
		}
		all[id] = all[id].upTo(s.budget(id))
	}
	s.Extension.Tickets = all
}

func (r *run) editTickets(id SignerID, edit func(*Tickets)) {
	all := slices.Clone(r.summary.Extension.Tickets)
	edit(&all[id])
	r.summary.Extension.Tickets = all
}

func (r *run) spendTicket(id SignerID, ticket Ticket) {
	r.editTickets(id, func(t *Tickets) {
		t.Unspent = slices.DeleteFunc(slices.Clone(t.Unspent), func(other Ticket) bool { return other == ticket })
	})
	r.charge(id)
}

// changeTickets applies what a change does to tickets. The new authority is in place.
func (r *run) changeTickets(k *Change) {
	r.summary.Extension.Tickets = slices.Concat(r.summary.Extension.Tickets, make([]Tickets, len(k.Authority.Signers)-len(r.summary.Extension.Tickets)))
	for _, id := range k.Burn {
		r.editTickets(id, func(t *Tickets) { t.Unspent, t.Burnt, t.BurntIn, t.Halted = nil, t.Next, k.Authority.Epoch, true })
		r.endOldDenials(id)
	}
	for _, id := range k.Refill {
		r.editTickets(id, func(t *Tickets) { t.Halted = false })
	}
	r.summary.grantTickets()
}

// checkTickets refuses a change after which the tickets could outgrow the extension. A removal adds none, so it works at the cap.
func (k *Change) checkTickets(current *Summary) error {
	total := 0
	for id := range SignerID(len(k.Authority.Signers)) {
		held := len(current.Tickets(id).Unspent)
		if slices.Contains(k.Burn, id) {
			held = 0
		}
		if k.Authority.Active(id) != nil {
			held = max(held, int(k.Authority.Policy.Budget))
		}
		total += held
	}
	if total > maxTickets {
		return ErrBadAuthority.with("the signers would have over %d tickets; release some that were removed", maxTickets)
	}
	return nil
}

// A TicketReturn gives a signer back one unit of its budget. Each voter signs it once its own clock
// shows that the ReturnInterval has passed, so the block that holds it is valid whatever any clock shows.
type TicketReturn struct {
	Signer SignerID
	// Epoch and Returns are those of the state that it may follow, so it counts once.
	Epoch   uint32
	Returns uint64
}

// Code implements codec.Value.
func (t *TicketReturn) Code(c *codec.Coder) {
	codec.Uint(c, &t.Signer)
	codec.Uint(c, &t.Epoch)
	codec.Uint(c, &t.Returns)
}

// Statement is what a quorum of sealing keys signs.
func (t *TicketReturn) Statement(network Hash) Statement {
	return NewStatement("return a ticket", network, t)
}

// NewReturn returns the update of a return that has a quorum's votes.
func NewReturn(t TicketReturn, votes []Vote) Update {
	return Update{Kind: KindReturn, Return: &t, Votes: votes}
}

// NextReturn returns the return that a signer is owed, if the rules allow one. They do not say when it is due.
func (s *Summary) NextReturn(id SignerID) (_ TicketReturn, owed bool) {
	_, returning := s.ReturnInterval()
	if !returning || s.Authority.Active(id) == nil || s.Tallies[id].Spent == 0 || s.Tickets(id).Halted {
		return TicketReturn{}, false
	}
	return TicketReturn{id, s.Authority.Epoch, s.Tickets(id).Returns}, true
}

// ReturnInterval returns the least time between two returns to one signer. It reports false if tickets do not return.
func (s *Summary) ReturnInterval() (_ time.Duration, returning bool) {
	settings, perDay := &s.Extension.Settings, s.Authority.Policy.Budget
	if settings.FixedReturns {
		perDay = settings.ReturnsPerDay
	}
	if !settings.OldAgentsEnded || perDay == 0 || s.Authority.Policy.Budget == 0 {
		return 0, false
	}
	return 24 * time.Hour / time.Duration(perDay), true
}

func (r *run) authorizeReturn(u *Update) error {
	if next, owed := r.summary.NextReturn(u.Return.Signer); !owed || next != *u.Return {
		return ErrNothingToDo
	}
	pending, err := r.summary.Authority.quorum(r.pending, u.Return.Statement(r.network), u.Votes)
	if err == nil {
		r.pending = pending
	}
	return err
}

func (r *run) returnTicket(id SignerID) Refusal {
	tally := &r.summary.Tallies[id]
	tally.Spent = min(tally.Spent, r.summary.Authority.Policy.Budget) - 1
	r.editTickets(id, func(t *Tickets) { t.Returns++ })
	r.summary.grantTickets()
	r.effects = append(r.effects, Effect{Kind: KindReturn})
	return 0
}
