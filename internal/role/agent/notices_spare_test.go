package agent_test

import (
	"testing"

	"meshlock/internal/core/trust"
)

// At the genesis the first notice's signer is unknown, so only the disk holds that notice.
func TestANoticeThatComesWhileTheHeadsAreFetchedDisplacesNoOther(t *testing.T) {
	f := newFleet(t, 1, 3)
	first, second, m := f.machines[0], f.machines[1], f.machines[2]
	f.commit(f.net.Change(func(c *trust.Change) { c.Authority.Signers = append(c.Authority.Signers, f.net.NewSigner()) }))
	f.awaitHead(f.machines...)
	f.withholdNotices()
	m.notify(f.noticeOf(4, first))
	f.restartAloneWithoutHeads(m)
	m.notify(f.noticeOf(0, second))
	m.powerCycle()
	f.world.Heal()
	f.awaitHead(m)
	f.mute(m, first)
	f.mute(m, second)
}
