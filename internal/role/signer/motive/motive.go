// Package motive sees to why machines are revoked, suspended or let back in, for whom, and at which permit's request.
//
// A statement signs only its permit and the digest of its text. The text goes to the replicas beside it. A [Keeper] has
// the text on disk until the log does, and logs it by itself if the statement was sealed without it. So a reason can be
// missing, and never wrong. The package holds no key.
package motive

import (
	"fmt"
	"io"
	"unicode/utf8"

	"meshlock/internal/core/trust"
)

// A Motive is what a request says of itself. The zero Motive says nothing.
type Motive struct {
	Reason string `json:"reason,omitempty"`
	// Actor is the person or system for whom the request was made, in the caller's words.
	Actor string `json:"actor,omitempty"`
	// Permit is the key of the permit that asked, or zero.
	Permit trust.PublicKey `json:"permit,omitzero"`
}

// Check says why the log could not hold the motive, if so.
func (m Motive) Check() error {
	if len(m.Reason) > trust.MaxReason || !utf8.ValidString(m.Reason) {
		return fmt.Errorf("a reason must be at most %d bytes of UTF-8", trust.MaxReason)
	}
	if len(m.Actor) > trust.MaxActor || !utf8.ValidString(m.Actor) {
		return fmt.Errorf("an actor must be at most %d bytes of UTF-8", trust.MaxActor)
	}
	return nil
}

// Salted returns what a statement signs of the motive, and the text that this proves, which is nil if there is none.
func (m Motive) Salted(entropy io.Reader) (trust.Motive, *trust.Reason) {
	if m.Reason == "" && m.Actor == "" {
		return trust.Motive{Permit: m.Permit}, nil
	}
	seed := trust.GenerateKey(entropy).Seed()
	reason := &trust.Reason{Salt: [16]byte(seed[:]), Text: m.Reason, Actor: m.Actor}
	return trust.Motive{Permit: m.Permit, Reason: reason.Digest()}, reason
}

// Joins reports whether a request with this motive may join one that has signed another. It must say nothing else, and
// a permit joins only its own requests, since its daily count goes by what is signed.
func (m Motive) Joins(signed trust.Motive, text *trust.Reason) bool {
	if text == nil {
		text = new(trust.Reason)
	}
	return (m.Permit == trust.PublicKey{} || m.Permit == signed.Permit) && (m.Reason == "" || m.Reason == text.Text) && (m.Actor == "" || m.Actor == text.Actor)
}
