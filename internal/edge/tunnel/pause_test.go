package tunnel

import (
	"testing"
	"testing/synctest"
	"time"

	"meshlock/internal/core/trust"
)

func TestAPauseEndsWhenItsPeerHasRoomAtARemovalOrAtItsLimit(t *testing.T) {
	peer, other := trust.HostAddress(1), trust.HostAddress(2)
	for name, c := range map[string]struct {
		event func(*outbox)
		lasts time.Duration
	}{
		"room":            {func(o *outbox) { o.drained(peer, 100) }, time.Millisecond},
		"a removal":       {func(o *outbox) { o.hurry(true) }, time.Millisecond},
		"too little room": {func(o *outbox) { o.drained(peer, 101) }, longestPause},
		"another's room":  {func(o *outbox) { o.drained(other, 0) }, longestPause},
		"another pause":   {func(o *outbox) { o.pause(other, 100) }, longestPause},
	} {
		synctest.Test(t, func(t *testing.T) {
			o, began := new(outbox), time.Now()
			o.init()
			o.pause(peer, 100)
			time.AfterFunc(time.Millisecond, func() { c.event(o) })
			o.awaitRoom()
			if lasted := time.Since(began); lasted != c.lasts {
				t.Errorf("with %s the pause lasted %v, want %v", name, lasted, c.lasts)
			}
		})
	}
}
