// Package rollout follows the upgrade of a network's servers, as one signer sees it.
//
// A network that an older release founded goes on under its old rules while its servers are upgraded one at a time.
// Each upgraded server says which release it runs, and a server of 0.8.0 says nothing. Once every replica and every
// voting signer knows the newest rules, the signers approve the switch to those rules unasked.
//
// What servers say decides only when that happens. A server that lies or stays silent can delay the switch, and
// approvers can then force it. A replica that claims to be upgraded and is not harms only its own service.
package rollout

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// ErrNotSwitched refuses what needs the newest rules, before the network has switched to them.
var ErrNotSwitched = errors.New("the network has not switched to version 3 of the log's rules, which this needs")

// A Tracker holds the last word of each server that has been heard. The zero value has heard none.
type Tracker struct {
	// said is indexed by a signer's sealing key or a replica's key.
	said map[trust.PublicKey]wire.Running
}

// Note takes a server's word, which the caller has verified. The zero word is for a server that runs and says nothing.
func (t *Tracker) Note(server trust.PublicKey, word wire.Running) {
	if t.said == nil {
		t.said = map[trust.PublicKey]wire.Running{}
	}
	t.said[server] = word
}

// Releases returns the release of each server that has been heard.
func (t *Tracker) Releases() map[trust.PublicKey]wire.Release {
	releases := make(map[trust.PublicKey]wire.Release, len(t.said))
	for server, word := range t.said {
		releases[server] = word.Release
	}
	return releases
}

// Awaited names the replicas and voting signers that are not known to be ready for the newest rules.
func (t *Tracker) Awaited(authority *trust.Authority) (servers []string) {
	check := func(name string, key trust.PublicKey) {
		word, heard := t.said[key]
		if !heard {
			servers = append(servers, name+" (not heard)")
		} else if word.Rules < trust.Rules {
			servers = append(servers, fmt.Sprintf("%s (%v)", name, word.Release))
		}
	}
	for _, replica := range authority.Coordinators {
		check("replica "+replica.Address, replica.Key)
	}
	for _, id := range authority.ActiveIDs() {
		if authority.Weight(id) > 0 {
			check("signer "+authority.Signers[id].Name, authority.Signers[id].SealingKey)
		}
	}
	return servers
}

// Due reports whether the switch waits for no server's upgrade, and no voting signer was busy when it last spoke.
// A signer that has just started learns in that way of the changes that only others hold.
func (t *Tracker) Due(authority *trust.Authority) bool {
	busy := func(id trust.SignerID) bool {
		return authority.Weight(id) > 0 && t.said[authority.Signers[id].SealingKey].Busy
	}
	return len(t.Awaited(authority)) == 0 && !slices.ContainsFunc(authority.ActiveIDs(), busy)
}

// Hindrance says what the switch waits for.
func (t *Tracker) Hindrance(authority *trust.Authority) string {
	if awaited := t.Awaited(authority); len(awaited) > 0 {
		return "it waits for the upgrade of " + strings.Join(awaited, ", ")
	}
	return "every server is upgraded, so it follows once no other change is open and no revocation is unsealed"
}

// Require returns nil under version 3 of the rules, and otherwise ErrNotSwitched with the servers that are still old.
func (t *Tracker) Require(authority *trust.Authority) error {
	if authority.HasRecords() {
		return nil
	}
	return fmt.Errorf("%w; %s", ErrNotSwitched, t.Hindrance(authority))
}
