package exchange

import (
	"testing"
	"time"
)

func TestOnlyALastingWaitLimitsCallsAndRepeatsGiveWayFirst(t *testing.T) {
	const now = time.Hour
	p := pace{begunAt: now}
	if p.note(time.Minute); !p.allowsCall(now) {
		t.Error("one stall has limited new calls")
	}
	for range 32 {
		p.note(400 * time.Millisecond)
	}
	if p.allowsCall(now+500*time.Millisecond) || !p.allowsCall(now+time.Second) || p.allowsRepeat(now+time.Second) || !p.allowsRepeat(now+3*time.Second) {
		t.Errorf("it keeps the wrong pace at a wait of %v", p.backlog)
	}
	for range 16 {
		p.note(time.Millisecond)
	}
	if !p.allowsCall(now) || !p.allowsRepeat(now) {
		t.Error("the limit outlasts the wait")
	}
}
