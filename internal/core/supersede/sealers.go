package supersede

import "meshlock/internal/core/trust"

// Sealers names the signers on whose word a rival leaves the epochs that it shares with the live log. Later
// signers of the rival may be made up. It leaves out those that the log has removed as stolen, whose seals mean nothing.
func Sealers(live, rival *trust.Trail) (names []string) {
	proof := rival.Proof()
	for _, vote := range proof[min(sharedEpochs(live, rival), len(proof)-1)].Seal.Votes {
		if signer := live.Authority().Signers[vote.Signer]; signer.HandOver == nil || !signer.HandOver.Stolen {
			names = append(names, signer.Name)
		}
	}
	return names
}
