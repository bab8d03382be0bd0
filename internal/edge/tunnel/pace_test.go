package tunnel

import (
	"testing"
	"time"
)

func TestTheSendBufferFollowsTheLine(t *testing.T) {
	p, now := pace{buffer: sendBuffer}, time.Now()
	for _, bytesPerSecond := range []int{60_000, 100_000_000, 250_000, 25_000, 10_000_000} {
		var waited time.Duration
		for began := now; now.Sub(began) < 10*time.Second; {
			waited = time.Duration(p.buffer) * time.Second / time.Duration(bytesPerSecond)
			now = now.Add(waited)
			p.sent(waited, now)
		}
		if waited > 2*longestWait || waited < longestWait/3 && p.buffer != sendBuffer {
			t.Errorf("at %d bytes a second the buffer is %d, and a send waits %v", bytesPerSecond, p.buffer, waited)
		}
	}
}
