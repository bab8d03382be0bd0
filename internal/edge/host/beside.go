package host

// A chore is work beside the loop, and the callback that follows it.
type chore struct{ work, done func() }

// Beside implements node.Env.
func (h *Host) Beside(work, done func()) { h.addChore(&h.chores, nil, chore{work, done}) }

// Urgently implements node.Env.
func (h *Host) Urgently(work, done func()) { h.addChore(&h.urgent, &h.first, chore{work, done}) }

// Apart implements node.Env. Its work opens datagrams, so its callback takes their place in the order.
func (h *Host) Apart(work, done func()) {
	h.addChore(&h.apart, &h.arrived, chore{func() {
		if step := h.config.Step; step != nil {
			defer step()()
		}
		work()
	}, done})
}

func (h *Host) addChore(lane *[]chore, after *fifo, c chore) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return
	}
	if *lane = append(*lane, c); len(*lane) == 1 {
		spawn(func() { h.runChores(lane, after) })
	}
}

// runChores works until nothing is left, or the node has ended.
func (h *Host) runChores(lane *[]chore, after *fifo) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(*lane) > 0 && h.err == nil {
		next := (*lane)[0]
		h.mu.Unlock()
		next.work()
		h.mu.Lock()
		(*lane)[0], *lane = chore{}, (*lane)[1:]
		free := len(*lane) == 0 && h.err == nil // so more work gets a goroutine of its own
		if free && h.borrowLoopLocked() {
			defer h.runBorrowedLocked()
		}
		if h.addLocked(after, event{call: next.done}); free {
			return
		}
	}
	*lane = nil
	h.finishLocked()
}
