package wire

import (
	"meshlock/internal/core/codec"
	"meshlock/internal/core/trust"
)

// checkpointsBytes is about the size of one Checkpoints.
const checkpointsBytes = 512 << 10

// CheckpointsAfter returns as many of a trail's checkpoints above a height as one message holds.
func CheckpointsAfter(trail *trust.Trail, after uint64) *Checkpoints {
	answer, size := new(Checkpoints), 0
	for _, checkpoint := range trail.Proof() {
		if checkpoint.Header.Height <= after {
			continue
		}
		if size > checkpointsBytes || len(answer.Checkpoints) == MaxCheckpoints {
			answer.More = true
			break
		}
		size += len(codec.Encode(&checkpoint))
		answer.Checkpoints = append(answer.Checkpoints, checkpoint)
	}
	return answer
}
