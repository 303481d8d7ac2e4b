package localcluster

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/platform/timer"
)

// portTimeout covers the interval in which an exiting process has released the lock but not its sockets.
const portTimeout = 500 * time.Millisecond

// GetPortCount returns the number of ports of a cluster that has at most nodeCount nodes at a time.
// They are the client ports of its first nodes, then their peer ports, then their admin ports, then the
// supervisor's control port, then their shard ports, then four for each further node.
func GetPortCount(nodeCount int) int { return 4*nodeCount + 1 }

// listPortOffsets returns the offsets from BasePort of the client, peer, admin and shard port of each of nodes.
func (m *manifest) listPortOffsets(nodes []memberListNode) []int {
	var offsets []int
	for _, node := range nodes {
		if index, stride := node.PortIndex, m.FirstNodeCount; index < stride {
			offsets = append(offsets, index, index+stride, index+2*stride, m.getControlOffset()+1+index)
		} else {
			first := GetPortCount(index)
			offsets = append(offsets, first, first+1, first+2, first+3)
		}
	}
	return offsets
}

// listAllPortOffsets returns the offsets of all ports in use, in ascending order.
func (m *manifest) listAllPortOffsets() []int {
	offsets := []int{m.getControlOffset()}
	for _, listed := range m.listMemberLists() {
		offsets = append(offsets, m.listPortOffsets(listed.Nodes)...)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

func (m *manifest) getPortCount() int { return slices.Max(m.listAllPortOffsets()) + 1 }

func (m *manifest) getControlOffset() int { return 3 * m.FirstNodeCount }

// getAddress returns the loopback address of the port at offset from BasePort.
func (m *manifest) getAddress(offset int) string {
	return "127.0.0.1:" + strconv.Itoa(m.BasePort+offset)
}

// checkPorts returns an error that names the first of the ports at offsets that cannot be bound.
func checkPorts(ctx context.Context, m *manifest, offsets []int) error {
	for _, offset := range offsets {
		if err := waitForPort(ctx, m.getAddress(offset)); err != nil {
			return fmt.Errorf("the cluster needs ports %d to %d; choose another --base-port: %w", m.BasePort, m.BasePort+m.getPortCount()-1, err)
		}
	}
	return nil
}

func waitForPort(ctx context.Context, address string) error {
	deadline := time.Now().Add(portTimeout)
	return timer.PollUntil(ctx, pollInterval, func() (bool, error) {
		listener, err := net.Listen("tcp", address)
		if err == nil {
			return true, listener.Close()
		}
		if time.Now().After(deadline) {
			return false, err
		}
		return false, nil
	})
}
