package replica

import (
	"fmt"
	"strings"

	"meshlock/internal/core/lineage"
	"meshlock/internal/core/trust"
	"meshlock/internal/protocol/wire"
)

// The group compares heights, which mean nothing between branches of the log. So two replicas whose logs have
// parted exchange no message of the group, and each takes the other for down. Their feeds stay linked,
// which is how the signers get a lost branch to supersede.
// Runs may not tell two branches apart. The higher replica then sees it by its block hashes, and the lower one counts no copy that it has not checked.

// tellHead goes before each message of the group, so the other end knows the branch of every height that it reads.
// The head is repeated each second, since a replica does not read a link that it has yet to let in.
func (r *Replica) tellHead(to *conn) {
	if head := r.head(); to.toldHead != head.Head() || r.ticks >= to.toldHeadAt+ticksPerSecond {
		to.toldHead, to.toldHeadAt = head.Head(), r.ticks
		to.link.SendFirst(wire.Encode(&wire.ReplicaHead{Head: head.Head(), Runs: head.Summary.Extension.Lineage.Runs}))
	}
}

// noteHead takes the head of any replica, a learner included.
func (c *conn) noteHead(m *wire.ReplicaHead) {
	c.head = &lineage.Head{Height: m.Head.Height, Hash: m.Head.Hash, Lineage: lineage.Lineage{Runs: m.Runs}}
}

func (r *Replica) heardHead(from *conn, m *wire.ReplicaHead) {
	from.noteHead(m)
	r.reviewBranches()
}

// parted also holds of a log that is too old to be compared with the other, until that has caught up.
func (r *Replica) parted(c *conn) bool {
	if c.head == nil {
		return false
	}
	if told := (trust.Head{Height: c.head.Height, Hash: c.head.Hash}); told != c.compared && told.Height <= r.head().Height() {
		own, err := r.ledger.HeadAt(told.Height)
		if c.compared, c.differs = told, err == nil && own != told; own == told {
			c.shared = told.Height
		}
	}
	return c.differs || lineage.Parted(r.lineage, *c.head)
}

// sharedWith returns a height up to which another replica is known to have this one's blocks.
func (r *Replica) sharedWith(key trust.PublicKey) uint64 {
	if c := r.believed[key]; c != nil && !r.parted(c) {
		return c.shared
	}
	return 0
}

// passToGroup takes a message of the group from another replica.
func (r *Replica) passToGroup(from *conn, message wire.Message) {
	if !r.links.isTwin(from) && !r.parted(from) && !r.outdated(from) {
		r.believed[from.key] = from
		r.group.Handle(from.key, message)
		r.giveReceipts()
	}
}

// reviewBranches follows each new head, of this replica or another. A log that was behind may have caught up along another branch.
func (r *Replica) reviewBranches() {
	for _, member := range r.members {
		if c := r.believed[member.Key]; c != nil && (r.parted(c) || r.outdated(c)) {
			delete(r.believed, member.Key)
			r.group.Parted(member.Key)
		}
	}
}

// otherBranches ends a reason why there is no majority.
func (r *Replica) otherBranches() string {
	var addresses []string
	for _, member := range r.members {
		if c := r.links.linkTo(member.Key); c != nil && r.parted(c) {
			addresses = append(addresses, member.Address)
		}
	}
	if addresses == nil {
		return ""
	}
	return fmt.Sprintf(", and this one's log is on another branch than the log at %s", strings.Join(addresses, ", "))
}
