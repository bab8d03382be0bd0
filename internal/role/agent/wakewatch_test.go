package agent

import (
	"testing"
	"time"

	"meshlock/internal/protocol/node"
	"meshlock/internal/protocol/relay"
)

// starvedEnv has clocks that run, and timers that never get to.
type starvedEnv struct {
	node.Env
	uptime time.Duration
}

func (e *starvedEnv) Uptime() time.Duration                  { return e.uptime }
func (e *starvedEnv) Now() time.Time                         { return time.Unix(0, 0).Add(e.uptime) }
func (e *starvedEnv) After(time.Duration, func()) node.Timer { return e }
func (e *starvedEnv) Stop()                                  {}

func TestLateTimersAreASleepOnlyIfNoMessageWasHandledMeanwhile(t *testing.T) {
	for name, c := range map[string]struct {
		messagesAt []time.Duration // in seconds, before a look at 20
		slept      bool
	}{
		"no message":                      {nil, true},
		"messages throughout":             {[]time.Duration{4, 8, 12, 16}, false},
		"messages that waited for a thaw": {[]time.Duration{19, 20}, true},
		"a freeze between messages":       {[]time.Duration{4, 8, 14, 18}, true},
	} {
		env, slept := new(starvedEnv), false
		w := wakeWatch{env: env, spares: func() bool { return true }, stalled: func(relay.Stall) {}, woke: func(relay.Stall) { slept = true }}
		w.start()
		for _, at := range c.messagesAt {
			env.uptime = at * time.Second
			w.noteRunning()
		}
		env.uptime = 20 * time.Second
		w.look()
		if slept != c.slept {
			t.Errorf("%s: slept is %v", name, slept)
		}
	}
}
