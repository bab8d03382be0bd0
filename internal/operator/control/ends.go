package control

import (
	"fmt"
	"strings"
	"time"

	"meshlock/internal/core/codec"
	"meshlock/internal/core/roster"
)

// The routes by which a signer says what it has observed of machines.
var (
	// SightingRoute takes a slot.
	SightingRoute = Route[uint32, Sighting]{Path: "/v1/sighting"}
	// IdleRoute asks every machine for a sign of life, and then returns by slot those that have given none for some time.
	IdleRoute = Route[time.Duration, map[uint32]Sighting]{Path: "/v1/idle"}
)

// AnySigner is the Resumer of a machine that was suspended as idle.
const AnySigner = "any signer"

// A Term is a machine's own end. It is zero for most.
type Term struct {
	MemberUntil time.Time `json:"member_until,omitzero"`
	// Ephemeral is the seconds for which the machine may be silent, if it is one that also leaves when it stops.
	Ephemeral uint32 `json:"ephemeral_seconds,omitempty"`
}

// TermOf describes that of a binding.
func TermOf(t roster.Term) Term {
	const lastSecond = 253_402_300_799 // of the year 9999, after which JSON has no dates
	term := Term{Ephemeral: t.Idle}
	if t.Until > 0 {
		term.MemberUntil = time.Unix(int64(min(t.Until, lastSecond)), 0).UTC()
	}
	return term
}

func (t *Term) codeTerm(c *codec.Coder) {
	coded := roster.Term{Idle: t.Ephemeral}
	if !t.MemberUntil.IsZero() {
		coded.Until = uint64(t.MemberUntil.Unix())
	}
	if coded.Code(c); c.Decoding() {
		*t = TermOf(coded)
	}
}

// Ends says when the machine ends, or is empty.
func (t Term) Ends() string {
	var when []string
	if !t.MemberUntil.IsZero() {
		when = append(when, "at "+t.MemberUntil.Format(time.RFC3339))
	}
	if t.Ephemeral > 0 {
		when = append(when, "when it stops or has been silent for "+SecondsText(uint64(t.Ephemeral)))
	}
	return strings.Join(when, ", or ")
}

// SecondsText writes a number of seconds as commands take it.
func SecondsText(seconds uint64) string {
	for _, unit := range []struct {
		name    string
		seconds uint64
	}{{"d", 24 * 60 * 60}, {"h", 60 * 60}, {"m", 60}} {
		if seconds > 0 && seconds%unit.seconds == 0 {
			return fmt.Sprint(seconds/unit.seconds, unit.name)
		}
	}
	return fmt.Sprint(seconds, "s")
}

// A Life is what a token says of its machines' ends. It is zero for most.
type Life struct {
	// MemberFor is the seconds from a machine's admission to its end, and Ephemeral is as in a Term.
	MemberFor uint32 `json:"member_for_seconds,omitempty"`
	Ephemeral uint32 `json:"ephemeral_seconds,omitempty"`
	// Replaces is the name of the machine that is revoked when the token is used.
	Replaces string `json:"replaces,omitempty"`
}

// Terms describes the life in a few words, or is empty.
func (l Life) Terms() string {
	var parts []string
	if l.MemberFor > 0 {
		parts = append(parts, "member for "+SecondsText(uint64(l.MemberFor)))
	}
	if l.Ephemeral > 0 {
		parts = append(parts, "ephemeral ("+SecondsText(uint64(l.Ephemeral))+")")
	}
	if l.Replaces != "" {
		parts = append(parts, "replaces "+l.Replaces)
	}
	return strings.Join(parts, ", ")
}

// A Sighting is what one signer has observed of a machine that is in the roster.
type Sighting struct {
	// At is its last sign of life, or zero if the signer has had none.
	At time.Time `json:"at,omitzero"`
	// Unheard is the seconds for which the signer has since asked for it in vain.
	Unheard uint64 `json:"unheard_seconds"`
	// Counted is the part of those that counts toward its end, since others of its site answered.
	Counted uint64 `json:"counted_seconds"`
	// SiteSilent says that its site or its neighbours did not answer the last roll call, so its silence does not count. Only listing the idle sets it.
	SiteSilent bool `json:"site_silent,omitempty"`
}

// Date returns the time of the last sign of life, in words.
func (s *Sighting) Date() string {
	if s.At.IsZero() {
		return "not by this signer"
	}
	return s.At.Format(time.RFC3339)
}

// Text returns all of the sighting in words.
func (s *Sighting) Text() string {
	if s.Unheard == 0 {
		return s.Date()
	}
	return fmt.Sprintf("%s; unheard for %s, of which %s counts toward an end", s.Date(), RoughText(s.Unheard), RoughText(s.Counted))
}

// RoughText is SecondsText, rounded down to a unit of which there are at least two.
func RoughText(seconds uint64) string {
	for _, unit := range []uint64{24 * 60 * 60, 60 * 60, 60} {
		if seconds >= 2*unit {
			return SecondsText(seconds - seconds%unit)
		}
	}
	return SecondsText(seconds)
}
