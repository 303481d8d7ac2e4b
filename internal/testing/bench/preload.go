package bench

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strconv"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/testing/history"
	"github.com/vurelia/onetrip/internal/testing/workload"
)

// preloadChunkSize is how many keys are sorted by slot at once: 64 for each slot, and so for each MSET.
const preloadChunkSize = 64 * slotmap.SlotCount

// Preload stores the registers, or the share of options.Site, and returns their prefix for
// Options.ReusedPrefix. Generators with the same seed have the same prefix.
func Preload(ctx context.Context, options Options) (keyPrefix string, err error) {
	options.ShouldPreload = true
	r, err := connectRun(ctx, options)
	if err != nil {
		return "", err
	}
	return r.dataset.registerPrefix, r.preloadRegisters(ctx)
}

func (r *run) preloadRegisters(ctx context.Context) error {
	index, count := int(r.dataset.generatorIndex), int(r.dataset.generatorCount)
	start, end := r.Workload.KeyCount*index/count, r.Workload.KeyCount*(index+1)/count
	if err := r.processBatches(ctx, "preload", end-start, r.batchKeyRange(workload.SpaceRegister, start, end), storeRegisters); err != nil {
		return err
	}
	r.printProgress("later runs can use this preload with --reuse %s", r.dataset.registerPrefix)
	return nil
}

// storeInitialKeys stocks the hot keys and, if asked, preloads the registers. Every generator stocks
// every hot key, so that none depends on another's progress.
func (r *run) storeInitialKeys(ctx context.Context) error {
	if r.ShouldPreload {
		if err := r.preloadRegisters(ctx); err != nil {
			return err
		}
	}
	if r.booking != nil {
		return nil
	}
	keyCount := r.Workload.Hot.KeyCount
	return r.processBatches(ctx, "stock", keyCount, r.batchKeyRange(workload.SpaceStock, 0, keyCount), storeStock)
}

func (r *run) batchKeyRange(space workload.KeySpace, start, end int) iter.Seq[[]slottedKey] {
	return func(yield func([]slottedKey) bool) {
		for first := start; first < end; first += preloadChunkSize {
			keys := make([]history.Key, min(preloadChunkSize, end-first))
			for index := range keys {
				keys[index] = history.Key{Space: space, Index: workload.KeyIndex(first + index)}
			}
			for batch := range r.batchKeys(keys) {
				if !yield(batch) {
					return
				}
			}
		}
	}
}

// storeRegisters sends one MSET for each slot of batch.
func storeRegisters(ctx context.Context, worker *bulkWorker, batch []slottedKey) error {
	commandCount := 0
	worker.commands = worker.commands[:0]
	for start, end := 0, 0; start < len(batch); start = end {
		for end < len(batch) && batch[end].slot == batch[start].slot {
			end++
		}
		worker.commands = resp.AppendBulk(resp.AppendArrayHeader(worker.commands, 1+2*(end-start)), "MSET")
		for _, key := range batch[start:end] {
			worker.appendKeyArgument(key.Key)
			worker.commands = resp.AppendBulk(worker.commands, worker.encoder.encodeValue(key.Index, history.ValuePreloaded))
		}
		commandCount++
	}
	return worker.storeBatch(ctx, batch[0].slot, commandCount)
}

// storeStock uses SET NX, so that an attempt with an unknown outcome cannot restock a key later.
func storeStock(ctx context.Context, worker *bulkWorker, batch []slottedKey) error {
	stock := strconv.FormatInt(worker.run.Workload.Hot.InitialStock, 10)
	worker.commands = worker.commands[:0]
	for _, key := range batch {
		worker.commands = resp.AppendBulk(resp.AppendArrayHeader(worker.commands, 4), "SET")
		worker.appendKeyArgument(key.Key)
		worker.commands = resp.AppendBulk(resp.AppendBulk(worker.commands, stock), "NX")
	}
	return worker.storeBatch(ctx, batch[0].slot, len(batch))
}

func (w *bulkWorker) appendKeyArgument(key history.Key) {
	w.encoder.key = w.run.dataset.appendKey(w.encoder.key[:0], key)
	w.commands = resp.AppendBulk(w.commands, w.encoder.key)
}

// storeBatch repeats the worker's commands, which are idempotent, until all of them succeed.
func (w *bulkWorker) storeBatch(ctx context.Context, slot uint16, commandCount int) error {
	return w.executeAtSites(ctx, slot, 1, 1, func(_ *site, connection *client) error {
		// Every reply is read, so that no command of a failed attempt is still in progress afterwards.
		var replyError error
		err := connection.exchangeCommands(w.commands, commandCount, func(reply []byte) error {
			if string(reply) != resp.OK && string(reply) != resp.Null {
				replyError = fmt.Errorf("%s replied %.120q", connection.address, reply)
			}
			return nil
		})
		return errors.Join(err, replyError)
	})
}
