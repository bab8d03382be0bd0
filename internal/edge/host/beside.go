package host

// A chore is work beside the loop, and the callback that follows it.
type chore struct{ work, done func() }

// Beside implements node.Env.
func (h *Host) Beside(work, done func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.err != nil {
		return
	}
	if h.chores = append(h.chores, chore{work, done}); len(h.chores) == 1 {
		spawn(h.runChores)
	}
}

// runChores works until nothing is left, or the node has ended.
func (h *Host) runChores() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for len(h.chores) > 0 && h.err == nil {
		next := h.chores[0]
		h.mu.Unlock()
		next.work()
		h.mu.Lock()
		h.chores[0], h.chores = chore{}, h.chores[1:]
		h.enqueueLocked(event{call: next.done})
	}
	h.chores = nil
	h.finishLocked()
}
