package node

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"time"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/config"
	"github.com/vurelia/onetrip/internal/knowledge"
	"github.com/vurelia/onetrip/internal/membership"
	"github.com/vurelia/onetrip/internal/placement"
	"github.com/vurelia/onetrip/internal/transport"
)

// A call is a request to one replica over a stream of its own: a JSON request, then a JSON response
// or, for methodSnapshot, the bytes of a snapshot.

const (
	callFormatVersion = 1
	maxCallBytes      = 16 << 20
	// dialTimeout bounds the opening of a stream, and so the wait for a paused or cut-off node.
	dialTimeout = time.Second
	// callTimeout bounds a call's wait for the replica, within the stream's idle timeout.
	callTimeout = transport.StreamIdleTimeout - 3*time.Second
)

type method string

const (
	methodStatus    method = "status"
	methodSetPolicy method = "set-policy"
	methodSnapshot  method = "snapshot"
)

type callRequest struct {
	Version   int                   `json:"version"`
	Method    method                `json:"method"`
	Partition placement.PartitionID `json:"partition"`
	Policy    string                `json:"policy,omitempty"`
	// Founding is the caller's. Memberships, slot hints and snapshots must not pass between foundings.
	Founding membership.FoundingID `json:"founding,omitempty"`
	// Arguments belong to a registered method.
	Arguments json.RawMessage `json:"arguments,omitempty"`
}

type callResponse struct {
	Error  string                `json:"error,omitempty"`
	Status admin.PartitionStatus `json:"status,omitzero"`
	// Result and Sentinel answer a registered method. Sentinel is the text of the admin error that Error wraps.
	Result   json.RawMessage `json:"result,omitempty"`
	Sentinel string          `json:"sentinel,omitempty"`
}

// findReplicaNode returns the node of a partition's replica at site.
func (n *node) findReplicaNode(id placement.PartitionID, site knowledge.Site) (config.NodeID, error) {
	layout := n.getPlacement()
	if !layout.HasPartition(id) {
		return 0, fmt.Errorf("the cluster has no partition %d", id)
	}
	return layout.GetNode(id, site), nil
}

// openCall sends request to the partition's replica at site. The connection closes when ctx ends.
func (n *node) openCall(ctx context.Context, site knowledge.Site, request callRequest) (net.Conn, error) {
	target, err := n.findReplicaNode(request.Partition, site)
	if err != nil {
		return nil, err
	}
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	connection, err := n.transport.OpenStream(dialContext, target)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	request.Version, request.Founding = callFormatVersion, n.getMembership().Founding
	return connection, json.NewEncoder(connection).Encode(request)
}

// callReplica runs request at the partition's replica at site, which may be on this node.
func (n *node) callReplica(ctx context.Context, site knowledge.Site, request callRequest) (callResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var response callResponse
	target, err := n.findReplicaNode(request.Partition, site)
	if err != nil {
		return response, err
	}
	if target == n.self {
		response = n.handleCall(ctx, request)
	} else if connection, openErr := n.openCall(ctx, site, request); openErr != nil {
		err = openErr
	} else {
		err = json.NewDecoder(io.LimitReader(connection, maxCallBytes)).Decode(&response)
	}
	if response.Error != "" {
		err = errors.New(response.Error)
	}
	if err != nil {
		err = fmt.Errorf("partition %d at %s: %w", request.Partition, n.getCluster().Nodes[target].Name, err)
	}
	return response, err
}

// callAnyReplica runs request at this site's replica, or else at the first other one that succeeds.
func (n *node) callAnyReplica(ctx context.Context, request callRequest, isAcceptable func(callResponse) bool) (callResponse, error) {
	var first callResponse
	var firstErr error
	siteCount := len(n.getCluster().Sites)
	for distance := range siteCount {
		response, err := n.callReplica(ctx, knowledge.Site((int(n.getCluster().GetSite(n.self))+distance)%siteCount), request)
		if err == nil && isAcceptable(response) {
			return response, nil
		}
		if distance == 0 || firstErr != nil && err == nil {
			first, firstErr = response, err
		}
	}
	return first, firstErr
}

// serveCall answers one stream that another node has opened.
func (n *node) serveCall(ctx context.Context, connection net.Conn) {
	defer func() { _ = connection.Close() }()
	limited := &io.LimitedReader{R: connection, N: maxCallBytes}
	reader := bufio.NewReader(limited)
	line, err := reader.ReadBytes('\n')
	limited.N = math.MaxInt64 // The limit applies to the request only.
	var request callRequest
	if len(line) == 0 { // The caller gave up during the handshake, as it does when this node is still starting.
		return
	} else if err == nil {
		err = json.Unmarshal(line, &request)
	}
	switch {
	case err != nil:
	case request.Version != callFormatVersion:
		err = fmt.Errorf("call has format version %d; this binary reads version %d", request.Version, callFormatVersion)
	case request.Founding.ConflictsWith(n.getMembership().Founding):
		err = json.NewEncoder(connection).Encode(callResponse{Error: errOtherFounding.Error()})
	case n.methods[request.Method] != nil:
		err = n.methods[request.Method](ctx, request.Arguments, bufferedConnection{connection, reader})
	case request.Method == methodSnapshot:
		err = n.sendSnapshot(ctx, request.Partition, connection)
	default:
		err = json.NewEncoder(connection).Encode(n.handleCall(ctx, request))
	}
	if err != nil {
		n.logger.Warn("call from a peer failed", "method", request.Method, "partition", request.Partition, "error", err)
	}
}

func (n *node) handleCall(ctx context.Context, request callRequest) callResponse {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var response callResponse
	var err error
	switch target := n.getPartitions()[request.Partition]; {
	case target == nil:
		err = errors.New("the partition is not placed on this node")
	case request.Method == methodStatus:
		response.Status = n.describePartition(request.Partition)
	case request.Method == methodSetPolicy:
		err = target.SetPolicy(ctx, request.Policy)
	default:
		err = fmt.Errorf("unknown method %q", request.Method)
	}
	if err != nil {
		response.Error = err.Error()
	}
	return response
}
