package localcluster

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/vurelia/onetrip/internal/timer"
)

// portTimeout covers the interval in which an exiting process has released the lock but not its sockets.
const portTimeout = 500 * time.Millisecond

// GetPortCount returns the number of ports of a cluster that has at most nodeCount nodes at a time.
// They are the client ports of its first nodes, then their peer ports, then their admin ports, then the
// supervisor's control port, then three for each further node.
func GetPortCount(nodeCount int) int { return 3*nodeCount + 1 }

// listPortOffsets returns the offsets from BasePort of the client, peer and admin port of each of nodes.
func (m *manifest) listPortOffsets(nodes []rosterNode) []int {
	var offsets []int
	for _, node := range nodes {
		first, stride := node.PortIndex, m.FirstNodeCount
		if node.PortIndex >= m.FirstNodeCount {
			first, stride = GetPortCount(node.PortIndex), 1
		}
		offsets = append(offsets, first, first+stride, first+2*stride)
	}
	return offsets
}

// listAllPortOffsets returns the offsets of all ports in use, in ascending order.
func (m *manifest) listAllPortOffsets() []int {
	offsets := []int{m.getControlOffset()}
	for _, listed := range m.listRosters() {
		offsets = append(offsets, m.listPortOffsets(listed.Nodes)...)
	}
	slices.Sort(offsets)
	return slices.Compact(offsets)
}

func (m *manifest) getPortCount() int { return slices.Max(m.listAllPortOffsets()) + 1 }

func (m *manifest) getControlOffset() int { return GetPortCount(m.FirstNodeCount) - 1 }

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
