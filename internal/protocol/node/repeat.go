package node

// busyBytes is a backlog that no burst of small frames makes.
const busyBytes = 8 << 10

// Busy reports whether frames are waiting for a link's line.
func Busy(link Link) bool { return link.Backlog() > busyBytes }
