package exchange

import "time"

// A call passes its relay about eight times, so it is late once each pass takes much over callsBacklog.
// One that another relay may be serving gives way sooner, at repeatsBacklog.
const callsBacklog, repeatsBacklog = 200 * time.Millisecond, 80 * time.Millisecond

// A pace limits the calls that a relay begins while its datagrams wait. Opening a request is a small part of a call's work,
// so a relay that began all for which its loop has time would finish none in time. It still begins one in two such waits.
type pace struct {
	// backlog is the mean wait of the loop's last few helpings of requests, so one stall hardly counts.
	backlog time.Duration
	begunAt time.Duration
}

func (p *pace) note(waited time.Duration) { p.backlog += (min(waited, time.Second) - p.backlog) / 8 }

func (p *pace) allowsCall(now time.Duration) bool {
	return p.backlog < callsBacklog || now-p.begunAt >= 2*p.backlog
}

func (p *pace) allowsRepeat(now time.Duration) bool {
	return p.backlog < repeatsBacklog || now-p.begunAt >= 5*p.backlog
}
