package reconfiguration

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/membership"
	"github.com/vurelia/onetrip/internal/network/rpc"
)

// Before a node is removed, another of its site copies its files of the change feed. A stopped consumer may still need them.

const (
	methodCopyChanges rpc.Method = "copy-changes"
	methodSendChanges rpc.Method = "send-changes"
	// copyWaitDuration is how long one attempt at the step waits for a copy, which continues meanwhile.
	copyWaitDuration = 5 * time.Second
)

// changeCopies has a channel for each node whose files this one copies. It is closed at the end of that copy.
type changeCopies struct {
	mutex  sync.Mutex
	byNode map[string]chan struct{}
}

// handOverChanges returns an error while a node that the step removes has files that are being copied. It does not wait for a failed node.
func (r *stepRun) handOverChanges(ctx context.Context) error {
	if r.Changes == nil {
		return nil
	}
	leaving := slices.DeleteFunc(slices.Clone(r.Next.Nodes), func(node membership.Node) bool {
		return !node.IsLeaving || r.View.Membership.FindNode(node.Name).IsLeaving || r.Failures[node.Name] != nil
	})
	return errors.Join(rpc.MapConcurrently(leaving, rpc.MaxConcurrentNodes, func(source membership.Node) error {
		remaining := slices.DeleteFunc(slices.Clone(r.Next.Nodes), func(node membership.Node) bool {
			return node.Site != source.Site || node.IsLeaving || r.Failures[node.Name] != nil
		})
		if len(remaining) == 0 {
			return nil
		}
		sourceIndex := slices.IndexFunc(r.Next.Nodes, func(node membership.Node) bool { return node.Name == source.Name })
		destination := remaining[sourceIndex%len(remaining)].Name
		isFinished, err := rpc.CallNamedNode[bool](ctx, r.Calls, destination, methodCopyChanges, source.Name)
		if err == nil && !isFinished {
			err = fmt.Errorf("node %s is copying the change feed of node %s", destination, source.Name)
		}
		return err
	})...)
}

// copyChanges starts or continues a copy. It only logs a failure, since the other sites have those changes too.
func (c *Coordinator) copyChanges(ctx context.Context, source string) (isFinished bool, _ error) {
	if c.Changes == nil {
		return true, nil
	}
	copies := &c.changeCopies
	copies.mutex.Lock()
	finished := copies.byNode[source]
	if finished == nil {
		finished = make(chan struct{})
		copies.byNode[source] = finished
		go func() {
			defer close(finished)
			if err := c.receiveChanges(context.WithoutCancel(ctx), source); err != nil {
				c.Logger.Warn("cannot copy the change feed of a node that is removed", "source", source, "error", err)
			}
		}()
	}
	copies.mutex.Unlock()
	select {
	case <-finished:
		copies.mutex.Lock()
		defer copies.mutex.Unlock()
		delete(copies.byNode, source)
		return true, nil
	case <-time.After(copyWaitDuration):
		return false, nil
	}
}

func (c *Coordinator) receiveChanges(ctx context.Context, source string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	id, err := c.Views.GetCluster().FindNode(source)
	if err != nil {
		return err
	}
	_, stream, err := rpc.StartCall[struct{}](ctx, c.Calls, id, methodSendChanges, struct{}{})
	if err != nil {
		return err
	}
	return c.Changes.ReadLogs(stream)
}

func (c *Coordinator) sendChanges(_ context.Context, _ struct{}, output io.ReadWriter) error {
	if c.Changes == nil {
		return rpc.WriteResponse(output, struct{}{}, errors.New("the node has no change_retention"))
	}
	if err := rpc.WriteResponse(output, struct{}{}, nil); err != nil {
		return err
	}
	return c.Changes.WriteLogs(output)
}
