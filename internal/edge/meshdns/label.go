// Package meshdns answers DNS queries for NAME.mesh.internal from what one machine has verified, and passes
// other queries on unchanged. It caches nothing, and tells every client to cache none of its answers.
//
//	label.go     the DNS name of a machine
//	answer.go    which queries are the mesh's, and their answers
//	search.go    mesh names to which a program has added a domain of the host's search list
//	forward.go   passing the others on
//	serve.go     datagrams and streams, and a loopback address
//	divert.go    the queries that the host's programs send to other resolvers
//	probe.go     whether those get their answers
//	tap.go       the server's address inside a TUN device, and a visited network's resolvers
//	resolved.go  telling systemd-resolved about that address
package meshdns

import (
	"encoding/hex"
	"regexp"
	"strings"

	"meshlock/internal/core/roster"
	"meshlock/internal/core/trust"
)

// Domain holds the name of every machine.
const Domain = "mesh.internal"

// searchedLabel precedes the Domain in the search list of a host whose operator wants short names, and only names of one label exist under it.
// Resolvers add that list to any name, so with the bare Domain there a member could call itself bank.example.com.
const searchedLabel = "short"

// A name that DNS cannot carry is spelt as its hash, which is what the roster holds and the log keeps unique.
// So is a name that looks like such a spelling, and so no machine can take another's DNS name.
const hashedPrefix = "name-"

var (
	hostName    = regexp.MustCompile(`^[a-z0-9_][a-z0-9_-]*(\.[a-z0-9_][a-z0-9_-]*)*$`)
	hashedLabel = regexp.MustCompile(`^` + hashedPrefix + `[0-9a-f]{16}$`)
)

// spellsItself is also false for the two names that hosts look up unasked, and that no member may take over.
func spellsItself(folded string) bool {
	return len(folded) <= trust.MaxName && hostName.MatchString(folded) && !hashedLabel.MatchString(folded) &&
		!strings.HasSuffix(folded, "."+searchedLabel) && folded != "localhost" && folded != "wpad"
}

// NameOf returns the DNS name of the machine with a name.
func NameOf(machine string) string {
	if folded := trust.FoldName(machine); spellsItself(folded) {
		return folded + "." + Domain
	}
	return hashedName(trust.NameHashOf(machine))
}

func hashedName(hash roster.NameHash) string {
	return hashedPrefix + hex.EncodeToString(hash[:]) + "." + Domain
}

// CutDomain returns what precedes the Domain in a DNS name, in lower case.
func CutDomain(name string) (labels string, inDomain bool) {
	return strings.CutSuffix(strings.TrimSuffix(trust.FoldName(name), "."), "."+Domain)
}

// HashOf returns the machine's name that labels from CutDomain stand for, unless no machine can have them.
func HashOf(labels string) (hash roster.NameHash, valid bool) {
	if spellsItself(labels) {
		return trust.NameHashOf(labels), true
	}
	if !hashedLabel.MatchString(labels) {
		return hash, false
	}
	_, err := hex.Decode(hash[:], []byte(labels[len(hashedPrefix):]))
	return hash, err == nil
}
