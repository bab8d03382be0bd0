package query

import (
	"fmt"
	"regexp"
	"slices"

	"meshlock/internal/core/trust"
)

// relayByIdentity is how a change describes a relay, since settings hold no name.
var relayByIdentity = regexp.MustCompile(`^(?:Relay traffic|Stop relaying) through (the machine) with identity ([0-9a-f]{64})`)

// NameRelays puts into the description of a change, which may be nil, the names that this server's log has for its relays. Any goroutine may call it.
func (v View) NameRelays(lines []string, before *trust.Summary, change *trust.Change) []string {
	if change == nil || change.Settings == nil {
		return lines
	}
	relays := slices.Concat(before.Extension.Settings.Relays, change.Settings.Relays)
	for i, line := range lines {
		at := relayByIdentity.FindStringSubmatchIndex(line)
		if at == nil {
			continue
		}
		for _, relay := range relays {
			if relay.Machine.Identity.String() != line[at[4]:at[5]] {
				continue
			}
			if k := v.Ledger.StoredMachine(relay.Machine); k != nil {
				lines[i] = fmt.Sprintf("%smachine %q of depot %q%s", line[:at[2]], k.Name, k.Depot, line[at[3]:])
			}
		}
	}
	return lines
}
