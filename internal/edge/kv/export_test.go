package kv

import "testing"

const LengthBytes = lengthBytes

var Must, Setting = must, setting

const SmallIngest = 1000

func IngestSmallBatches(t *testing.T) {
	usual := ingestBytes
	ingestBytes = SmallIngest
	t.Cleanup(func() { ingestBytes = usual })
}
