package supersede

import "meshlock/internal/core/trust"

// Sealers names the signers on whose word a rival leaves the epochs that it shares with the live log. Later
// signers of the rival may be made up. It leaves out those that the log has removed as stolen, whose seals mean nothing.
func Sealers(live, rival *trust.Trail) (names []string) {
	for _, vote := range append(sinceShared(live, rival), rival.Checkpoint)[0].Seal.Votes {
		if signer := live.Authority().Signers[vote.Signer]; signer.HandOver == nil || !signer.HandOver.Stolen {
			names = append(names, signer.Name)
		}
	}
	return names
}

// sinceShared returns the rival's proof after the last epoch that it shares with the live log.
func sinceShared(live, rival *trust.Trail) []trust.Checkpoint {
	return trust.Above(rival.Proof(), sharedOpening(live, rival).Header.Height)
}
