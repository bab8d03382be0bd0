package relay_test

import (
	"testing"
	"time"

	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

// A backloggedEnv runs no timer for a minute, as if they waited behind blocks.
type backloggedEnv struct{ node.Env }

func (e backloggedEnv) After(d time.Duration, f func()) node.Timer {
	return e.Env.After(d+time.Minute, f)
}

func TestASurveyHoldsTrafficForTwoSecondsHoweverLateItsTimerIs(t *testing.T) {
	f := layOut(t, 1, []depot{{size: 5}}, false)
	m := f.machines[4]
	f.relays[4].Stop()
	f.Isolate(m.Node)
	r := relay.Start(backloggedEnv{m.Env()}, m.Feed, relay.Config{Slot: 4, Depot: "0"})
	r.Survey(func() {})
	r.Answered(m.Env().Uptime())
	f.Run(1999 * time.Millisecond)
	if r.Surveyed(trust.PublicKey{}) {
		t.Error("the survey has ended early, without an answer")
	}
	f.Run(time.Millisecond)
	if !r.Surveyed(trust.PublicKey{}) {
		t.Error("traffic still waits")
	}
}
