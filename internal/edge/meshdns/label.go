// Package meshdns answers DNS queries for NAME.mesh.internal from what one machine has verified.
// It forwards nothing and caches nothing, and tells every client to cache nothing.
//
//	label.go     the DNS name of a machine
//	server.go    the answer to a query
//	device.go    the server's address inside a TUN device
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

// A name that is no valid label is spelt as its hash, which is what the roster holds and the log keeps unique.
// So is a name that looks like such a spelling, and so no machine can take another's label.
const hashedPrefix = "name-"

var (
	validLabel  = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)
	hashedLabel = regexp.MustCompile(`^` + hashedPrefix + `[0-9a-f]{16}$`)
)

// NameOf returns the DNS name of the machine with a name.
func NameOf(machine string) string {
	label := trust.FoldName(machine)
	if !validLabel.MatchString(label) || hashedLabel.MatchString(label) {
		hash := trust.NameHashOf(machine)
		label = hashedPrefix + hex.EncodeToString(hash[:])
	}
	return label + "." + Domain
}

// CutDomain returns what precedes the Domain in a DNS name, in lower case.
func CutDomain(name string) (label string, inDomain bool) {
	return strings.CutSuffix(strings.TrimSuffix(trust.FoldName(name), "."), "."+Domain)
}

// hashOf returns the name that a label stands for, unless no machine can have the label.
func hashOf(label string) (hash roster.NameHash, valid bool) {
	switch {
	case hashedLabel.MatchString(label):
		_, err := hex.Decode(hash[:], []byte(label[len(hashedPrefix):]))
		return hash, err == nil
	case len(label) <= trust.MaxName && validLabel.MatchString(label):
		return trust.NameHashOf(label), true
	}
	return hash, false
}
