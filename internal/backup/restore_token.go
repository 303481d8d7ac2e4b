package backup

import (
	"context"
	"errors"
	"io"
	"os"

	"github.com/vurelia/onetrip/internal/backup/progress"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

var errHasTokens = errors.New("the cluster is not empty: it has the tokens of earlier writes that the backup lacks, which would resolve as committed; restore into a new cluster")

// checkNoOtherTokens returns errHasTokens if the cluster has a client's token that the restore would not replace.
func (r *restoreRun) checkNoOtherTokens(ctx context.Context) error {
	d := download{
		cluster: r.cluster, createFile: createTemporaryFile, openStream: readFromCluster, usePart: r.compareTokens,
		bar: progress.StartBar(io.Discard, "check", 0, "keys"),
	}
	err := d.readSegments(ctx)
	if d.bar.Finish(err); errors.Is(err, errHasTokens) {
		return errHasTokens // The slot does not matter.
	}
	return err
}

func (r *restoreRun) compareTokens(received part, file *os.File) error {
	otherTokens := map[string]bool{}
	_, err := scanPart(file, visitClientTokens(func(tokenKey string) { otherTokens[tokenKey] = true }))
	for _, listed := range r.Files {
		if err == nil && len(otherTokens) > 0 && listed.FirstSlot <= received.LastSlot && listed.LastSlot >= received.FirstSlot {
			err = r.scanFile(listed, visitClientTokens(func(tokenKey string) { delete(otherTokens, tokenKey) }))
		}
	}
	if err == nil && len(otherTokens) > 0 {
		return errHasTokens
	}
	return err
}

// visitClientTokens returns a visitor of rows that calls visit with the same key for both kinds of a token's row.
func visitClientTokens(visit func(tokenKey string)) func(rowformat.Row) error {
	return func(row rowformat.Row) error {
		if isClientToken(row) {
			visit(string(rowformat.ConvertToTokenKey(row.StorageKey)))
		}
		return nil
	}
}

func isClientToken(row rowformat.Row) bool {
	return row.StorageKey[0] == rowformat.RowCompactToken || rowformat.IsLegacyToken(row.StorageKey)
}

// computeTokenShift returns the time from a file's state to the start of the job. Clocks that are ahead look like an
// old backup, so that time does not count toward the retention of a token (rule S11).
func (r *restoreRun) computeTokenShift(listed backupFile) order.Milliseconds {
	if !r.job.Progress.ShiftsTokens {
		return 0
	}
	return order.Milliseconds(max(r.job.StartTime.UnixMilli()-r.getStateMilliseconds(listed), 0))
}

// getStateMilliseconds returns the Unix time of a file's state. It must follow checkFiles.
func (b *storedBackup) getStateMilliseconds(listed backupFile) int64 {
	if !b.IsSalvage {
		return max(listed.ClockMilliseconds, b.StartTime.UnixMilli(), b.Until.UnixMilli())
	}
	// The StartTime of a salvage may be one node's wrong wall clock, whereas a horizon precedes the state that has it.
	stateMilliseconds := max(listed.ClockMilliseconds, int64(b.latestHorizons[listed.FirstSlot]))
	if listed.ClockMilliseconds == 0 || b.Version < datedSalvageVersion {
		return max(stateMilliseconds, b.StartTime.UnixMilli())
	}
	return stateMilliseconds
}

// shiftClientToken adds shift to the times of a client's token or a horizon, and returns any other row unchanged.
func shiftClientToken(row rowformat.Row, shift order.Milliseconds) rowformat.Row {
	if isClientToken(row) || row.StorageKey[0] == rowformat.RowHorizon {
		return row.ShiftTimes(shift)
	}
	return row
}

// getLatestStartTime returns an upper bound of the start of the job, whose StartTime is the lower end of one node.
func (r *restoreRun) getLatestStartTime() order.Milliseconds {
	return order.Milliseconds(r.job.StartTime.Add(r.job.Uncertainty).UnixMilli())
}

// buildTokenRebase returns the TokenRebase that starts the retention of each unexpired token again at the start of the job.
// A backup does not show how much of a token's age is a jump of its source's time (rule S11).
func (r *restoreRun) buildTokenRebase() rowformat.TokenRebase {
	if !r.job.Progress.ShiftsTokens {
		return rowformat.TokenRebase{}
	}
	return rowformat.NewTokenRestart(order.Milliseconds(r.job.StartTime.UnixMilli()), r.getLatestStartTime())
}

// limitHorizon moves a horizon that is after the start of the job back to it, as after a step back of the clocks. It returns any
// other row unchanged, and a horizon without a LastExpiry, which RESOLVE needs if the cluster is behind and later jumps ahead.
func (r *restoreRun) limitHorizon(row rowformat.Row) rowformat.Row {
	if row.StorageKey[0] != rowformat.RowHorizon {
		return row
	}
	horizon := rowformat.DecodeHorizon(row.Value)
	if horizon.LastExpiry.Retention == 0 {
		return row
	}
	return row.ShiftTimes(min(r.getLatestStartTime()-max(horizon.CreatedAt, horizon.LastExpiry.CreatedAt), 0))
}
