package tunnel

import "net/netip"

// TakesResponse reports whether WireGuard would get a response.
func (t *Tunnel) TakesResponse(from netip.AddrPort, response []byte) bool {
	return t.receivedResponse(from, response)
}

const RoundPause = roundPause

// HoldResponses keeps every worker of that backlog busy.
func (t *Tunnel) HoldResponses() (release func()) {
	released := make(chan struct{})
	for range t.responses.maxWorkers {
		t.responses.add(func() { <-released })
	}
	return func() { close(released) }
}

// HoldRecords does so for the backlog in which peers are prepared.
func (t *Tunnel) HoldRecords() (release func()) {
	released := make(chan struct{})
	t.records.add(func() { <-released })
	return func() { close(released) }
}

// Waiting counts the tasks of both backlogs.
func (t *Tunnel) Waiting() int { return t.records.len() + t.responses.len() }

func (t *Tunnel) Newcomers() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.newcomers.Len()
}
