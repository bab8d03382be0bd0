package tunnel

// ChangeTermsOverQueued queues a packet that has passed, and changes the terms before WireGuard can read it.
func (t *Tunnel) ChangeTermsOverQueued(packet []byte, peer Peer) {
	t.mu.Lock()
	defer t.mu.Unlock()
	r := t.peers[peer.Key]
	t.setTerms(r, peer)
	t.engine.outbox.outdate()
	t.enqueue(r, packet)
}

// AwaitSweeps returns once every peer's filter has taken up its terms.
func (t *Tunnel) AwaitSweeps() {
	done := make(chan struct{})
	t.guards.sweeps.add(func() { close(done) })
	<-done
}
