package agent

import "meshlock/internal/protocol/feed"

// Feed lets a test stand in for a source.
func (a *Agent) Feed() *feed.Feed { return a.feed }
