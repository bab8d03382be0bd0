package feed

// Crossed follows a head that a server's ledger has taken without its blocks.
func (f *Feed) Crossed() {
	_ = f.advance(nil, f.State(), nil) // it is stored already
}
