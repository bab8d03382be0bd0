package feed

// WatchDepot does what a machine that stands by does.
func (f *Feed) WatchDepot() { f.watchDepot() }
