package kernel

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/binaryutil"
	"github.com/google/nftables/expr"
	nl "github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// isWhole reports whether a table is in force with just these chains. What cannot be read is not.
// It asks for each chain by name, since the kernel lists chains only together with those of every other table.
func isWhole(table *nftables.Table, chains []chain) bool {
	reader := new(nftables.Conn)
	found, err := reader.ListTableOfFamily(table.Name, table.Family)
	if err != nil || table != ownedTable && found.Flags != 0 { // such as dormant
		return false
	}
	// The table's count of its members is in the network's byte order, which package nftables does not undo.
	if members := binary.BigEndian.Uint32(binary.NativeEndian.AppendUint32(nil, found.Use)); int(members) != len(chains) {
		return false
	}
	for _, wanted := range chains {
		got, err := reader.ListChain(table, wanted.Name)
		if err != nil {
			return false
		}
		got.Table = table
		if !reflect.DeepEqual(got, wanted.in(table)) || !holds(table, wanted) {
			return false
		}
	}
	return true
}

// holds reports whether the kernel has just these rules in a chain, with their counters as they are here.
func holds(table *nftables.Table, wanted chain) bool {
	rules, _ := new(nftables.Conn).GetRules(table, &wanted.Chain)
	return slices.EqualFunc(rules, wanted.rules, func(a *nftables.Rule, b []expr.Any) bool { return reflect.DeepEqual(a.Exprs, b) })
}

func (c chain) in(table *nftables.Table) *nftables.Chain {
	c.Table, c.Type, c.Policy = table, nftables.ChainTypeFilter, new(nftables.ChainPolicyAccept)
	return &c.Chain
}

// keepTable rewrites a table in one transaction, unless it is whole.
func keepTable(writer *nftables.Conn, table *nftables.Table, chains []chain) error {
	if isWhole(table, chains) {
		return nil
	}
	if table != ownedTable {
		writer.DelTable(writer.AddTable(table))
		writer.AddTable(table)
	}
	return writeChains(writer, table, chains)
}

// writeChains ends a transaction.
func writeChains(writer *nftables.Conn, table *nftables.Table, chains []chain) error {
	writer.FlushTable(table)
	for _, c := range chains {
		added := writer.AddChain(c.in(table))
		for _, rule := range c.rules {
			writer.AddRule(&nftables.Rule{Table: table, Chain: added, Exprs: rule})
		}
	}
	if err := writer.Flush(); err != nil {
		return fmt.Errorf("cannot write the nftables table %q: %w", table.Name, err)
	}
	return nil
}

// An owner is the only connection that can change its table.
type owner struct {
	*nftables.Conn
	socket *nl.Conn
}

// patience is how long a write waits for the kernel.
const patience = 5 * time.Second

// keep tries a second time if the first ran out of time, since the process may have been paused.
func (o *owner) keep(chains []chain) error {
	transaction, began := func() error { return keepTable(o.Conn, ownedTable, chains) }, time.Now()
	err := o.write(transaction)
	if err != nil && time.Since(began) >= patience {
		return o.write(transaction)
	}
	return err
}

// write never waits for long, and leaves no answers behind a failure, which the next write would take for its own.
func (o *owner) write(transaction func() error) error {
	const quiet = 50 * time.Millisecond
	_ = o.socket.SetDeadline(time.Now().Add(patience)) // it fails only if closed
	err := transaction()
	for unread := err != nil; unread; {
		_ = o.socket.SetDeadline(time.Now().Add(quiet))
		_, failed := o.socket.Receive()
		_, fromKernel := errors.AsType[unix.Errno](failed)
		unread = failed == nil || fromKernel && !errors.Is(failed, unix.EBADF)
	}
	return err
}

// ownTable makes a table that only the connection can change, and that goes when it closes.
func ownTable(table *nftables.Table) (o *owner, err error) {
	o = new(owner)
	o.Conn, err = nftables.New(nftables.AsLasting(), nftables.WithSockOptions(func(socket *nl.Conn) error {
		o.socket = socket
		err := errors.Join(makeRoom(socket), addOwnedTable(socket, table))
		if err != nil {
			socket.Close()
		}
		return err
	}))
	if errors.Is(err, unix.EPERM) {
		return nil, errors.New("another agent has a TUN device on this host")
	} else if err != nil {
		return nil, fmt.Errorf("a TUN device takes Linux 5.12 with nftables: %w", err)
	}
	return o, nil
}

// addOwnedTable is needed because package nftables cannot set a table's flags.
func addOwnedTable(socket *nl.Conn, table *nftables.Table) error {
	const flagOwner = 2 // NFT_TABLE_F_OWNER
	attributes, err := nl.MarshalAttributes([]nl.Attribute{
		{Type: unix.NFTA_TABLE_NAME, Data: append([]byte(table.Name), 0)},
		{Type: unix.NFTA_TABLE_FLAGS, Data: binaryutil.BigEndian.PutUint32(flagOwner)},
	})
	if err != nil {
		return err
	}
	batch := []byte{0, unix.NFNETLINK_V0, 0, unix.NFNL_SUBSYS_NFTABLES}
	_, err = socket.SendMessages([]nl.Message{
		{Header: nl.Header{Type: unix.NFNL_MSG_BATCH_BEGIN, Flags: nl.Request}, Data: batch},
		{
			Header: nl.Header{Type: unix.NFNL_SUBSYS_NFTABLES<<8 | unix.NFT_MSG_NEWTABLE, Flags: nl.Request | nl.Acknowledge | nl.Create},
			Data:   append([]byte{byte(table.Family), unix.NFNETLINK_V0, 0, 0}, attributes...),
		},
		{Header: nl.Header{Type: unix.NFNL_MSG_BATCH_END, Flags: nl.Request}, Data: batch},
	})
	if err == nil {
		_, err = socket.Receive()
	}
	return err
}
