package partition

import (
	"context"
	"errors"

	"github.com/vurelia/onetrip/internal/consensus/replica"
)

// ErrRestoring means that a replica's rows may be only a part of a backup.
var ErrRestoring = errors.New("the replica has not finished a restore")

// CheckRestore returns ErrRestoring unless replica.Replica.CheckRestore admits clients. It needs no quorum.
func (p *Partition) CheckRestore(ctx context.Context) error {
	return p.callOnLoop(ctx, func() error {
		if p.replica.CheckRestore() != replica.ClaimValid {
			return ErrRestoring
		}
		return nil
	})
}
