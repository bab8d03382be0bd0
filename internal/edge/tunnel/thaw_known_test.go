package tunnel

import (
	"testing"
	"time"

	"meshlock/internal/sim/simtest"
)

// This is an expected failure. So short a freeze looks like a busy host.
func TestPacketsThatWaitedOutAShortFreezeGiveWayToNews(t *testing.T) {
	frozen := time.Now()
	noticing := thaw{lastRead: frozen, pulseDue: frozen.Add(pulseEvery)}
	hold := noticing.delay(frozen, frozen.Add(400*time.Millisecond))
	simtest.ExpectFault(t, hold == 0, "they race any revocation that has waited beside them")
}
