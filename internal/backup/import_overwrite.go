package backup

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/vurelia/onetrip/internal/admin"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/rowformat"
)

// This file lists the keys that only an import with ImportOptions.Overwrites replaces. For a key that changes after
// this check, command.RowConditions.KeepsDifferingKeys applies the same rule at execution.

// listDifferingKeys lists the source's keys that a part has with another value or deadline, or without their refunds.
// It adds those that are as t.previous stored them to t.plan.replaceableContents instead.
func (t *targetCheck) listDifferingKeys(received part, file io.ReaderAt) error {
	type existingKey struct {
		// recordHash is that of a collection with its descriptor instead of its members.
		contentHash, recordHash uint64
		hasRefunds, isImported  bool
	}
	existingKeys := map[order.KeyHash]existingKey{}
	err := scanPartKeys(file, t.plan.hasKey, func(key rowformat.Key, row rowformat.Row) error {
		record, err := row.DecodeKey()
		if !isObsolete(key, received.ClockMilliseconds) && !t.mayHaveImportedRefund(key) {
			existingKeys[order.HashKey(key.Name)] = existingKey{key.HashContent(), record.HashContent(), row.HasRefunds(), t.previous != nil && t.previous.hasStored(key)}
		}
		return err
	})
	if err != nil || len(existingKeys) == 0 {
		return err
	}
	return t.plan.rows.scanKeys(int(received.FirstSlot/segmentSlots), func(key rowformat.Key, row rowformat.Row) error {
		nameHash := order.HashKey(key.Name)
		switch existing, exists := existingKeys[nameHash]; {
		case !exists || existing.contentHash == key.HashContent() && existing.hasRefunds == row.HasRefunds():
			if exists && row.IsCollection() { // Execution cannot compare members.
				t.plan.replaceableContents[nameHash] = existing.recordHash
			}
			return nil
		case existing.isImported:
			t.plan.replaceableContents[nameHash] = existing.recordHash
			return nil
		}
		t.differingCount++
		return listEntry(t.options.Rejections, formatKeyLocation(key.Name), errors.New("it exists with another value, deadline or refund"))
	})
}

// mayHaveImportedRefund reports whether key is a counter to which a key that this job wrote may have refunded.
// Only checkResult can compute its expected value.
func (t *targetCheck) mayHaveImportedRefund(key rowformat.Key) bool {
	deadline, isCounter := t.plan.firstRefundDeadlines[string(key.Name)]
	return t.isStarted && isCounter && deadline <= t.cluster.getLatestTime().UnixMilli()
}

// describeDifferingKeys returns nil unless listDifferingKeys has listed a key.
func (t *targetCheck) describeDifferingKeys() error {
	if t.differingCount == 0 {
		return nil
	}
	return fmt.Errorf("the %d listed keys exist and differ from the source; remove them from the source, or pass --overwrite to replace them", t.differingCount)
}

// reportKeptKeys lists the keys that stopped the load of j, and returns the import's error.
func reportKeptKeys(ctx context.Context, c *cluster, options ImportOptions, plan *importPlan, j *job) error {
	t := targetCheck{cluster: c, options: options, plan: plan}
	if err := t.scanCluster(ctx, admin.RowRead{IsRefundsOnly: true, WholeSlots: plan.slots}, t.listDifferingKeys); err != nil {
		return err
	}
	return fmt.Errorf("%d keys were written by clients during the import, and keep the clients' values; other keys of the source may be missing; %w", j.Progress.KeptCount, errKeysDiffer)
}
