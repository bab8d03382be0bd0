package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"regexp"
	"strings"
	"unicode/utf8"

	"meshlock/internal/core/roster"
)

// MaxName is the longest name of a machine, depot or signer, in bytes.
const MaxName = 63

// CheckName refuses names that could upset a terminal. The ranges are spelt
// out because Unicode's tables, and so a rule that used them, change with time.
func CheckName(name string) error {
	control := func(r rune) bool {
		return r < 0x20 || 0x7f <= r && r <= 0x9f || 0x2028 <= r && r <= 0x202e || 0x2066 <= r && r <= 0x2069
	}
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) ||
		strings.ContainsFunc(name, control) || strings.Trim(name, " ") != name {
		return ErrBadName
	}
	return nil
}

// FoldName returns the form in which names are compared: ASCII letters in
// lower case.
func FoldName(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r + 'a' - 'A'
		}
		return r
	}, name)
}

// DepotOf returns the roster's short form of a depot's name.
func DepotOf(name string) roster.Depot {
	digest := sha256.Sum256([]byte(FoldName(name)))
	return roster.Depot(max(1, binary.BigEndian.Uint32(digest[:])>>8))
}

// CheckAddress refuses an address that no peer could dial.
func CheckAddress(address netip.AddrPort) error {
	ip := address.Addr()
	if !ip.IsValid() || ip.IsUnspecified() || ip.IsMulticast() || ip.Is4In6() || ip.Zone() != "" || address.Port() == 0 {
		return ErrBadAddress
	}
	return nil
}

// MaxHostName is the longest DNS name, in bytes.
const MaxHostName = 253

// A last label that starts with a letter keeps a name from being read as an IP address.
var hostName = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)*[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

// IsHostName reports whether a text is a DNS name in lower case, with no final dot.
func IsHostName(text string) bool { return len(text) <= MaxHostName && hostName.MatchString(text) }
