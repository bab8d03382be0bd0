package feed

import (
	"time"

	"meshlock/internal/protocol/wire"
)

// Summon floods a signer's summons among the machines. For some seconds deliver gets the answers, unverified.
func (f *Feed) Summon(m *wire.Summons, deliver func(*wire.Here)) { f.summonses.Summon(m, deliver) }

// NeedsRelays is summons.Router.NeedsRelays.
func (f *Feed) NeedsRelays(slot uint32) (needs bool, again time.Duration) {
	return f.summonses.NeedsRelays(slot)
}
