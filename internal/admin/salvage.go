package admin

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
)

// PinnedSurvivors has one Survivor for each partition. Their replicas keep the snapshots open, like those of a PinnedCut.
type PinnedSurvivors struct {
	ID        CutID      `json:"id"`
	Survivors []Survivor `json:"survivors"`
	Splits    []Split    `json:"splits,omitempty"`
	// IsUnchecked means that the search for Splits has timed out.
	IsUnchecked bool `json:"is_unchecked,omitempty"`
}

// Split describes the transactions that have taken effect in the Survivor of Partition, and not in that of Partner.
type Split struct {
	Partition slotmap.PartitionID `json:"partition"`
	Partner   slotmap.PartitionID `json:"partner"`
	// TransactionCount counts those that are known, and Keys has their keys in Partition, sorted.
	TransactionCount int      `json:"transaction_count"`
	Keys             [][]byte `json:"keys,omitempty"`
	// IsIncomplete means that further transactions or keys may be affected.
	IsIncomplete bool `json:"is_incomplete,omitempty"`
}

// NewEarlierSurvivorError returns the refusal of a salvage that needs a node without PinSurvivors.
func NewEarlierSurvivorError(node string) error {
	return fmt.Errorf("%w: node %s runs an earlier release; start it with this one, or salvage with its binary", ErrInvalid, node)
}

// PinSurvivors calls DataServer.PinSurvivors.
func (c Client) PinSurvivors(ctx context.Context) (pinned PinnedSurvivors, err error) {
	err = c.Call(ctx, http.MethodPost, "/data/survivors", struct{}{}, &pinned)
	if response, isResponse := errors.AsType[*responseError](err); isResponse && response.status == http.StatusMethodNotAllowed {
		err = NewEarlierSurvivorError(c.Address) // Release 05be01f4 has only GET at this path.
	}
	return pinned, err
}
