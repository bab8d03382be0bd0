package query

import (
	"fmt"
	"regexp"
)

// relayByIdentity is how a change describes a relay, since settings hold no name.
var relayByIdentity = regexp.MustCompile(`^(?:Relay traffic|Stop relaying) through (the machine) with identity ([0-9a-f]{64})`)

// NameRelays puts into the description of a change the names that this server's log has for its relays.
func (v View) NameRelays(lines []string) []string {
	for i, line := range lines {
		at := relayByIdentity.FindStringSubmatchIndex(line)
		if at == nil || v.Ledger.Loading() {
			continue
		}
		identity, _ := parseKey(line[at[4]:at[5]])
		if m, err := v.Ledger.Identified(identity); err == nil && m.Credential != nil {
			lines[i] = fmt.Sprintf("%smachine %q of depot %q%s", line[:at[2]], m.Name, m.Depot, line[at[3]:])
		}
	}
	return lines
}
