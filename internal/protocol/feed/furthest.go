package feed

import "meshlock/internal/core/trust"

// Furthest returns the highest sealed head of which the node has the whole roster. That is above
// its State only on a server that lacks the blocks between, and says who the machines are meanwhile.
func (f *Feed) Furthest() *trust.State {
	if own := f.State(); f.furthest == nil || f.furthest.Height() <= own.Height() {
		f.furthest = nil
		return own
	}
	return f.furthest
}

// SetFurthest takes a verified state above Furthest. It is only held in memory.
func (f *Feed) SetFurthest(state *trust.State) {
	f.furthest = state
	f.board.Advance(f.denialsSight())
	f.board.Settle()
	for _, changed := range f.watchers {
		changed()
	}
}

// denialsSight has a server in a gap take the denials that machines would. Only its own head ends any.
func (f *Feed) denialsSight() *trust.Sight {
	if furthest := f.Furthest(); furthest != f.State() {
		return furthest.Above(f.State())
	}
	return f.Sight()
}

// forgetDisowned follows the proof that a higher head is on another branch, so that the server no longer waits for its blocks.
func (f *Feed) forgetDisowned() {
	f.Disown()
	if f.gainOnFurthest(); f.config.Disowned != nil {
		f.config.Disowned()
	}
}

// gainOnFurthest follows each new head, which may be of another branch.
func (f *Feed) gainOnFurthest() {
	if f.furthest != nil && (!f.State().Allows(&f.furthest.Trail) || f.disowns(nil, &f.furthest.Trail)) {
		f.furthest = nil
		f.board.Advance(f.Sight())
	}
}
