package host

// A chore is work beside the loop, and the callback that follows it.
type chore struct{ work, done func() }

// Beside implements node.Env.
func (h *Host) Beside(work, done func()) { h.addChore(&h.chores, chore{work, done}) }

// Urgently implements node.Env.
func (h *Host) Urgently(work, done func()) { h.addChore(&h.urgent, chore{work, done}) }

// Apart implements node.Env.
func (h *Host) Apart(work, done func()) {
	h.addChore(&h.apart, chore{func() {
		if step := h.config.Step; step != nil {
			defer step()()
		}
		work()
	}, done})
}

func (h *Host) addChore(lane *[]chore, c chore) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return
	}
	if *lane = append(*lane, c); len(*lane) == 1 {
		spawn(func() { h.runChores(lane) })
	}
}

// runChores works until nothing is left, or the node has ended.
func (h *Host) runChores(lane *[]chore) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(*lane) > 0 && h.err == nil {
		next := (*lane)[0]
		h.mu.Unlock()
		next.work()
		h.mu.Lock()
		(*lane)[0], *lane = chore{}, (*lane)[1:]
		done := h.eventAfterLocked(lane, next)
		if len(*lane) == 0 && h.err == nil { // the lane is free, so more work gets a goroutine of its own
			h.runHereLocked(done)
			return
		}
		h.enqueueLocked(done)
	}
	*lane = nil
	h.finishLocked()
}

// eventAfterLocked returns the event that follows a chore. Work apart opens datagrams, so its callback takes their place in the order.
// At the back of the queue, each batch would wait for a whole round of a busy loop.
func (h *Host) eventAfterLocked(lane *[]chore, finished chore) event {
	if lane != &h.apart {
		return event{call: finished.done}
	}
	h.arrived = append(h.arrived, datagram{opened: finished.done})
	h.probesIn.Add(1)
	return event{}
}
