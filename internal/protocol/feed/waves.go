package feed

import "meshlock/internal/protocol/wave"

// Waves returns what paces the node's heads.
func (f *Feed) Waves() *wave.Pacer { return f.pacer }
