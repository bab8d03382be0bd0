package doctor

import "meshlock/internal/operator/control"

// checkUpgrade asks, on a signer, for the steps that end an upgrade from 0.8.0.
func (e *exam) checkUpgrade(s *control.Status) {
	switch {
	case s.Signer.Unswitched != "":
		e.found(Warning, "upgrade", "upgrade the replicas and the signers; to go on without one: meshlock policy set --rules 3",
			"the network has not switched to version 3 of the log's rules: %s", s.Signer.Unswitched)
	case !s.Authority.OldAgentsEnded:
		e.found(Warning, "upgrade", "upgrade the machines that `meshlock fleet` lists, and then: meshlock policy set --end-old-agents",
			"agents of 0.8.0 are still supported, so the mesh addresses of machines that have gone are used again")
	}
}
