package audit

import (
	"errors"
	"fmt"
	"slices"

	"meshlock/internal/core/armor"
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

const (
	forkLabel = "FORK"
	maxEpochs = 1 << 16
)

// forkFile proves a fork to anyone who knows the network's hash.
type forkFile struct {
	// epochs holds the checkpoint that opened each epoch, the genesis first.
	epochs []trust.Checkpoint
	fork   trust.Fork
}

func (f *forkFile) Code(c *codec.Coder) {
	codec.List(c, &f.epochs, maxEpochs)
	f.fork.Code(c)
}

// ExportFork returns the text of a file that proves a fork.
func ExportFork(state *trust.State, fork *trust.Fork) []byte {
	return armor.Encode(forkLabel, &forkFile{state.Epochs, *fork})
}

// A Branch is one of a fork's two sealed blocks.
type Branch struct {
	Height uint64     `json:"height"`
	Head   trust.Hash `json:"head"`
	Round  uint64     `json:"round"`
	// Signers are those whose votes are in its seal.
	Signers []string `json:"signers"`
}

// ForkReport is what verified evidence shows.
type ForkReport struct {
	Branches [2]Branch `json:"branches"`
	// Both are the signers whose votes are in both seals.
	Both []string `json:"signed_both"`
	// SameRound means that each of Both voted twice in one round, which no
	// honest signer does. In different rounds, some may have been misled.
	SameRound bool `json:"same_round"`
}

// ErrUnreadable reports a file that is not the evidence of a fork, or is damaged.
var ErrUnreadable = errors.New("it cannot be read")

// VerifyFork checks an exported fork from the genesis on.
func VerifyFork(text []byte, network trust.Hash) (*ForkReport, error) {
	var file forkFile
	if err := armor.Decode(text, forkLabel, &file); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreadable, err)
	} else if len(file.epochs) == 0 {
		return nil, errors.New("it lacks the genesis")
	}
	first, err := trust.Begin(network, file.epochs[0], nil)
	if err != nil {
		return nil, err
	}
	verifier := new(trust.Verifier)
	trail, err := first.Follow(verifier, file.epochs[1:])
	if err == nil {
		err = trail.CheckFork(verifier, &file.fork)
	}
	if err != nil {
		return nil, err
	}
	ours, rival := describeBranch(&trail, &file.fork.Ours), describeBranch(&trail, &file.fork.Rival)
	return &ForkReport{
		Branches:  [2]Branch{ours, rival},
		Both:      slices.DeleteFunc(slices.Clone(ours.Signers), func(name string) bool { return !slices.Contains(rival.Signers, name) }),
		SameRound: ours.Height == rival.Height && ours.Round == rival.Round,
	}, nil
}

func describeBranch(trail *trust.Trail, sealed *trust.SealedHeader) Branch {
	branch := Branch{Height: sealed.Header.Height, Head: sealed.Header.Hash(), Round: sealed.Seal.Round}
	for _, vote := range sealed.Seal.Votes {
		branch.Signers = append(branch.Signers, trail.Authority().Signers[vote.Signer].Name)
	}
	return branch
}
