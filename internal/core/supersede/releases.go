package supersede

import "meshlock/internal/core/trust"

// Unreleased returns the signers whose tickets the rival has burnt since the branches parted, and the live log has not.
// They go by the live log's numbers.
func Unreleased(live, rival *trust.Trail) (signers []trust.SignerID) {
	shared := openingAtFork(live, rival).EpochAfter()
	for theirs, signer := range rival.Authority().Signers {
		id, found := live.Authority().Find(signer.SigningKey)
		if found && rival.Summary.Tickets(trust.SignerID(theirs)).BurntIn > shared && live.Summary.Tickets(id).BurntIn <= shared {
			signers = append(signers, id)
		}
	}
	return signers
}
