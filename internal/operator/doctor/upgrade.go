package doctor

import "meshlock/internal/operator/control"

// checkUpgrade asks, on a signer, for the steps that end an upgrade.
func (e *exam) checkUpgrade(s *control.Status) {
	switch {
	case s.Signer.Unswitched != "":
		e.found(Warning, "upgrade", "once the signers and the replicas are upgraded: meshlock policy set --rules 4",
			"the network has not switched to version 4 of the log's rules, so most changes are refused; %s", s.Signer.Unswitched)
	case !s.Authority.OldAgentsEnded:
		e.found(Warning, "upgrade", "upgrade the machines that `meshlock fleet` lists, and then: meshlock policy set --end-old-agents",
			"agents of 0.9.1 are still supported, so `suspend` is refused, and spent tickets come back only by `signer refill`")
	}
}
