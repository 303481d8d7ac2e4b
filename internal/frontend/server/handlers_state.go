package server

import (
	"time"

	connectioncommands "github.com/vurelia/onetrip/internal/command/connection"
	"github.com/vurelia/onetrip/internal/frontend/resp"
)

func (c *connection) handleTime([][]byte) ([]byte, error) {
	return connectioncommands.EncodeTime(time.Now()), nil
}

func (c *connection) handleRole([][]byte) ([]byte, error) {
	return []byte(connectioncommands.ReplyRole), nil
}

// handleWait counts the sites besides the first that have each acknowledged write. Its reply follows those of the
// connection's earlier writes, so it needs no wait of its own. The number of sites never changes.
func (c *connection) handleWait(arguments [][]byte) ([]byte, error) {
	replicaCount := (len(c.server.options.Cluster.Sites) - 1) / 2
	return resp.AppendInteger(nil, int64(replicaCount)), connectioncommands.CheckWaitArguments(arguments)
}
