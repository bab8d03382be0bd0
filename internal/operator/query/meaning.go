package query

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
	"meshlock/internal/operator/control"
	"meshlock/internal/protocol/ledger"
)

// This file has the rules by which a text means a machine. A server finds the
// candidates in its ledger, and `audit` in a file. Both then leave it to Choose.

const (
	// minKeyDigits is the shortest start of a key that may stand for it.
	minKeyDigits = 8
	hexDigits    = "0123456789abcdef"
)

// A Text is what a user gave for a machine, read in every way that it can be.
type Text struct {
	text string
	// digits are those of a key or of its start, in lower case, and key is set if it is whole.
	digits string
	key    trust.PublicKey
	// host is zero unless it is a mesh address.
	host roster.Host
}

// ReadText reads a name, a mesh address, or an identity or node key or the start of one.
func ReadText(text string) Text {
	t := Text{text: text}
	if key, whole := parseKey(text); whole {
		t.key, t.digits = key, hex.EncodeToString(key[:])
	} else if isKeyPrefix(text) {
		t.digits = strings.ToLower(text)
	} else if address, err := netip.ParseAddr(text); err == nil {
		if host, inMesh := trust.HostOf(address); inMesh {
			t.host = host
		}
	}
	return t
}

func (t Text) isWholeKey() bool { return t.key != trust.PublicKey{} }

// StaysWith reports whether the text, which led to a machine, is a key or a stand-in's name, and no name or mesh address that it may pass on.
func (t Text) StaysWith(m *control.Machine) bool {
	name := trust.FoldName(t.text)
	return t.digits != "" && name != trust.FoldName(m.Name) || name == "unknown-"+m.MeshIP.String()
}

// A Fit is the set of ways in which a text describes a machine.
type Fit uint8

const (
	byName Fit = 1 << iota
	byAddress
	// byKey is any key, or start of one, that a machine could have copied.
	byKey
	// byIdentity is the whole identity, which none can.
	byIdentity
)

// PassesOn reports whether it includes a name or mesh address, which machines have one after another.
func (f Fit) PassesOn() bool { return f&(byName|byAddress) != 0 }

// Fit says how the text describes a machine, given any credentials and stand-ins that it has had.
func (t Text) Fit(credentials ...*trust.Credential) (fit Fit) {
	for _, k := range credentials {
		if k.HasName(t.text) {
			fit |= byName
		}
		if t.host == k.Host() {
			fit |= byAddress
		}
		if t.isWholeKey() && t.key == k.Identity {
			fit |= byIdentity
		} else if t.digits != "" && hasKeyPrefix(ledger.Machine{Credential: k}, nil, t.digits) {
			fit |= byKey
		}
	}
	return fit
}

// A Candidate is a machine that a text fits.
type Candidate struct {
	ledger.Machine
	Fit Fit
}

// Choose returns the machines that a text could mean. A whole identity rules out those that copied it for a node key.
// A name or mesh address stands for its present holder, or else for the last to go. Of two that went in one block, the first counts.
func Choose(candidates []Candidate) (chosen []ledger.Machine) {
	counted := byIdentity | byKey
	if slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Fit&byIdentity != 0 }) {
		counted = byIdentity
	}
	held := slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Fit.PassesOn() && c.End == nil })
	lastNamed, lastAddressed := lastToGo(candidates, byName), lastToGo(candidates, byAddress)
	for i, c := range candidates {
		if c.Fit&counted != 0 || c.Fit.PassesOn() && c.End == nil || !held && (i == lastNamed || i == lastAddressed) {
			chosen = append(chosen, c.Machine)
		}
	}
	return chosen
}

func lastToGo(candidates []Candidate, fit Fit) int {
	last := -1
	for i, c := range candidates {
		if c.Fit&fit != 0 && c.End != nil && (last < 0 || c.End.Height > candidates[last].End.Height) {
			last = i
		}
	}
	return last
}

// MayBeAnothersIdentity reports whether the text has the form of a whole identity, and the candidates have it only as a node key.
func (t Text) MayBeAnothersIdentity(candidates []Candidate) bool {
	return t.isWholeKey() && len(t.text) > trust.MaxName &&
		!slices.ContainsFunc(candidates, func(c Candidate) bool { return c.Fit&byIdentity != 0 || standsFor(c.Credential, t.digits) })
}

// Refusal says why the text means no machine, when Choose gave none or several.
func (t Text) Refusal(chosen []ledger.Machine) control.Resolution {
	if len(chosen) == 0 {
		return control.Resolution{Problem: fmt.Sprintf("no machine has the name, key or mesh address %q", t.text)}
	}
	others := ""
	if more := len(chosen) - 2; more > 0 {
		others = fmt.Sprintf(" or %d more", more)
	}
	return control.Resolution{Ambiguous: true, Problem: fmt.Sprintf("%q could be %s (identity %s) or %s (identity %s)%s; give the whole identity",
		t.text, chosen[0].Name, chosen[0].Identity, chosen[1].Name, chosen[1].Identity, others)}
}

func parseKey(text string) (key [32]byte, ok bool) {
	raw, err := hex.DecodeString(text)
	if err != nil {
		raw, err = base64.StdEncoding.DecodeString(text)
	}
	if err != nil || len(raw) != len(key) || [32]byte(raw) == key {
		return key, false
	}
	return [32]byte(raw), true
}

func isKeyPrefix(text string) bool {
	return len(text) >= minKeyDigits && len(text) <= 64 && strings.Trim(strings.ToLower(text), hexDigits) == ""
}

// standsFor reports whether some digits are of a machine's identity in its other form. A stand-in has only the first eight bytes of the
// real identity, and then the hash of the name. So an identity that was printed before a recovery, or during one, always finds its machine.
func standsFor(k *trust.Credential, digits string) bool {
	const shared = 16
	if len(digits) <= shared || !k.Target().HasIdentity() || digits[:shared] != hex.EncodeToString(k.Identity[:shared/2]) {
		return false
	}
	name := trust.NameHashOf(k.Name)
	return k.StandsIn() || strings.HasPrefix(hex.EncodeToString(name[:]), digits[shared:min(len(digits), 2*shared)])
}

// hasKeyPrefix takes lower-case digits, and the earlier credential of a stand-in, or nil.
func hasKeyPrefix(m ledger.Machine, earlier *trust.Credential, prefix string) bool {
	starts := func(key *[32]byte) bool {
		for i := range len(prefix) {
			if prefix[i] != hexDigits[key[i/2]>>(4-i%2*4)&15] {
				return false
			}
		}
		return true
	}
	return starts((*[32]byte)(&m.Identity)) || starts((*[32]byte)(&m.NodeKey)) || standsFor(m.Credential, prefix) ||
		earlier != nil && hasKeyPrefix(ledger.Machine{Credential: earlier}, nil, prefix)
}
