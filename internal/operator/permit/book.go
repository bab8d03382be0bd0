package permit

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/edge/home"
	"meshlock/internal/protocol/wire"
)

const maxPermits = 1000

// ErrUnknown reports a permit that the signer never gave, or has withdrawn.
var ErrUnknown = errors.New("no such permit: it was withdrawn, or is another signer's")

// Terms are the signer's half of a permit.
type Terms struct {
	Key trust.PublicKey `json:"key"`
	// Label names the permit, and every token that it fetches.
	Label string `json:"label"`
	// Depot is the only depot allowed, unless it is empty.
	Depot string `json:"depot,omitempty"`
	// PerDay caps the machines that one UTC day's tokens may admit.
	PerDay        uint32        `json:"per_day"`
	TokenLifetime time.Duration `json:"token_lifetime_ns"`
	Expires       time.Time     `json:"expires"`
	// Height is the signer's when it was made. A later recovery ends it.
	Height uint64 `json:"height,omitempty"`

	// Spent counts against PerDay on Day.
	Day   time.Time `json:"day,omitzero"`
	Spent uint32    `json:"spent"`

	// Withdrawn marks a permit that has ended here, and is kept until the log says so too.
	Withdrawn bool `json:"withdrawn,omitempty"`
}

func (t *Terms) heldBy(holder trust.PublicKey) bool { return t.Key == holder && !t.Withdrawn }

// Book is a signer's permits, kept in a file. It is safe for concurrent use.
type Book struct {
	path  string
	mu    sync.Mutex
	terms []Terms
}

// OpenBook reads the permits in a file, which need not exist.
func OpenBook(path string) (*Book, error) {
	b := &Book{path: path, terms: []Terms{}}
	data, err := home.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return b, nil
	} else if err == nil {
		err = json.Unmarshal(data, &b.terms)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return b, nil
}

// edit applies a change, and keeps it only once it is durable.
func (b *Book) edit(change func([]Terms) ([]Terms, error)) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	next, err := change(slices.Clone(b.terms))
	if err != nil {
		return err
	}
	data, err := json.MarshalIndent(next, "", "  ")
	if err == nil {
		err = home.Replace(b.path, data)
	}
	if err == nil {
		b.terms = next
	}
	return err
}

// List returns the permits.
func (b *Book) List() []Terms {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.Clone(b.terms)
}

// Knows reports whether a key holds a permit.
func (b *Book) Knows(holder trust.PublicKey) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return slices.ContainsFunc(b.terms, func(t Terms) bool { return t.heldBy(holder) })
}

// Add records a permit.
func (b *Book) Add(t Terms) error {
	return b.edit(func(all []Terms) ([]Terms, error) {
		switch {
		case trust.CheckName(t.Label) != nil || t.Depot != "" && trust.CheckName(t.Depot) != nil:
			return nil, trust.ErrBadName
		case t.PerDay == 0 || t.TokenLifetime < time.Second:
			return nil, errors.New("a permit must allow at least one machine a day, and tokens that last a second")
		case len(all) >= maxPermits:
			return nil, fmt.Errorf("a signer holds at most %d permits", maxPermits)
		case slices.ContainsFunc(all, func(other Terms) bool { return other.Label == t.Label }):
			return nil, fmt.Errorf("there is already a permit called %q", t.Label)
		}
		return append(all, t), nil
	})
}

// Withdraw ends the permit with a label, and returns its key. It may be repeated until Forget.
func (b *Book) Withdraw(label string) (key trust.PublicKey, err error) {
	err = b.edit(func(all []Terms) ([]Terms, error) {
		at := slices.IndexFunc(all, func(t Terms) bool { return t.Label == label })
		if at < 0 {
			return nil, ErrUnknown
		}
		// The expiry is for a version that does not read Withdrawn.
		key, all[at].Withdrawn, all[at].Expires = all[at].Key, true, time.Time{}
		return all, nil
	})
	return key, err
}

// Forget drops permits whose withdrawal is in the log.
func (b *Book) Forget(keys ...trust.PublicKey) error {
	if len(keys) == 0 {
		return nil
	}
	return b.edit(func(all []Terms) ([]Terms, error) {
		return slices.DeleteFunc(all, func(t Terms) bool { return slices.Contains(keys, t.Key) }), nil
	})
}

// Allowance is a token that a permit may have.
type Allowance struct {
	Uses     uint32
	Depot    string
	Lifetime time.Duration
	Label    string
}

// Now is the time by which a permit expires, and the one that says which day it is. They differ on a fast clock.
type Now struct{ Judging, Issuing time.Time }

// Spend checks a request against the holder's permit, and counts it durably.
// It stays counted unless it is refunded, so a crash never gives more.
func (b *Book) Spend(holder trust.PublicKey, wanted wire.TokenWanted, now Now) (allowed Allowance, err error) {
	err = b.edit(func(all []Terms) ([]Terms, error) {
		at := slices.IndexFunc(all, func(t Terms) bool { return t.heldBy(holder) })
		if at < 0 {
			return nil, ErrUnknown
		}
		allowed, err = all[at].spend(wanted, now)
		return all, err
	})
	return allowed, err
}

// Refund takes back what Spend counted at a time, for a token that is sure not to have been issued.
func (b *Book) Refund(holder trust.PublicKey, allowed Allowance, spent time.Time) error {
	return b.edit(func(all []Terms) ([]Terms, error) {
		if at := slices.IndexFunc(all, func(t Terms) bool { return t.heldBy(holder) && !t.Day.After(spent) }); at >= 0 {
			all[at].Spent -= min(all[at].Spent, allowed.Uses)
		}
		return all, nil
	})
}

// SpentOn returns how much of the day's allowance is used. A clock that goes back earns no new day.
func (t *Terms) SpentOn(now time.Time) uint32 {
	if now.Sub(t.Day) >= 24*time.Hour {
		return 0
	}
	return t.Spent
}

func (t *Terms) spend(wanted wire.TokenWanted, now Now) (Allowance, error) {
	if t.Spent = t.SpentOn(now.Issuing); t.Spent == 0 {
		t.Day = now.Issuing.UTC().Truncate(24 * time.Hour)
	}
	lifetime := cmp.Or(time.Duration(wanted.Seconds)*time.Second, t.TokenLifetime)
	switch {
	case !now.Judging.Before(t.Expires):
		return Allowance{}, errors.New("the permit has expired")
	case wanted.Depot != "" && trust.CheckName(wanted.Depot) != nil:
		return Allowance{}, trust.ErrBadName
	case t.Depot != "" && wanted.Depot != "" && trust.FoldName(wanted.Depot) != trust.FoldName(t.Depot):
		return Allowance{}, fmt.Errorf("the permit is only for depot %q", t.Depot)
	case lifetime > t.TokenLifetime:
		return Allowance{}, fmt.Errorf("the permit's tokens last at most %v", t.TokenLifetime)
	case wanted.Uses == 0 || uint64(t.Spent)+uint64(wanted.Uses) > uint64(t.PerDay):
		return Allowance{}, fmt.Errorf("the permit allows %d machines a day, and today's tokens already admit %d", t.PerDay, t.Spent)
	}
	t.Spent += wanted.Uses
	return Allowance{wanted.Uses, cmp.Or(t.Depot, wanted.Depot), lifetime, t.Label}, nil
}
