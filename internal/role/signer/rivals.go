package signer

// reviewRivals is called every second while machines are on another branch of the log.
func (s *Signer) reviewRivals() {
	if !s.sealer.Sound() {
		return
	}
	for _, rival := range s.feed.Rivals() {
		s.noteLostVouches(rival)
	}
	s.sealer.VoteToHeal()
}
