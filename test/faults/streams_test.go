package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

// These templates have no reply that depends on a clock.
var (
	streamWrites = []string{
		"EVAL " + addEntryScript + " 1 @x * field# #", "EVAL " + addEntryScript + " 1 @x seat #", "EVAL " + addEntryScript + " 1 @x seat #",
		"XGROUP CREATE @x g 0 MKSTREAM", "XREADGROUP GROUP g ana COUNT 2 STREAMS @x >", "XREADGROUP GROUP g bob COUNT 2 STREAMS @x 0",
		"XAUTOCLAIM @x g bob 0 - COUNT 3", "XACK @x g * 1-#", "XDEL @x * 1-#", "XTRIM @x MAXLEN 40",
	}
	streamReads = []string{"XRANGE @x - +", "XPENDING @x g", "XINFO GROUPS @x"}
)

// addEntryScript adds an entry with the ID "1-*", which a template cannot contain.
const addEntryScript = `return(redis.call('xadd',KEYS[1],'1-\42',unpack(ARGV)))`

// outboxHistory records what the producers and consumers of one stream get. Each of their requests goes to a random site.
type outboxHistory struct {
	key     string
	clients []*redis.Client
	// idsByOrder has the reply to each XADD.
	idsByOrder sync.Map
	// readEntries are those of XREAD, and deliveredEntries those of XREADGROUP.
	readEntries, deliveredEntries []redis.XMessage
}

const outboxBlockTimeout = 200 * time.Millisecond

func (h *outboxHistory) retryAtAnySite(ctx context.Context, send func(context.Context, *redis.Client) error) error {
	return pollUntil(ctx, func(ctx context.Context) error {
		if err := send(ctx, h.clients[rand.IntN(len(h.clients))]); !errors.Is(err, redis.Nil) {
			return err
		}
		return nil
	})
}

func (h *outboxHistory) addEntry(ctx context.Context, order string) error {
	return h.retryAtAnySite(ctx, func(ctx context.Context, client *redis.Client) error {
		id, err := client.Do(ctx, "ONCE", order, "XADD", h.key, "*", "order", order).Text()
		h.idsByOrder.Store(order, id)
		return err
	})
}

// readNextEntries resumes after the last entry that it has read.
func (h *outboxHistory) readNextEntries(ctx context.Context) error {
	lastID := "0"
	if len(h.readEntries) > 0 {
		lastID = h.readEntries[len(h.readEntries)-1].ID
	}
	return h.retryAtAnySite(ctx, func(ctx context.Context, client *redis.Client) error {
		streams, err := client.XRead(ctx, &redis.XReadArgs{Streams: []string{h.key, lastID}, Block: outboxBlockTimeout}).Result()
		if err == nil {
			h.readEntries = append(h.readEntries, streams[0].Messages...)
		}
		return err
	})
}

// consumeNextEntries gets and acknowledges entries. After an error, it first asks for those that a lost reply may have had.
func (h *outboxHistory) consumeNextEntries(ctx context.Context, cursor string) error {
	ids := []string{"0-1"} // XACK needs at least one.
	err := h.retryAtAnySite(ctx, func(ctx context.Context, client *redis.Client) error {
		streams, err := client.XReadGroup(ctx, &redis.XReadGroupArgs{Group: "g", Consumer: "c", Streams: []string{h.key, cursor}, Block: outboxBlockTimeout}).Result()
		if cursor = "0"; err == nil {
			for _, entry := range streams[0].Messages {
				h.deliveredEntries, ids = append(h.deliveredEntries, entry), append(ids, entry.ID)
			}
		}
		return err
	})
	return errors.Join(err, h.retryAtAnySite(ctx, func(ctx context.Context, client *redis.Client) error {
		return client.XAck(ctx, h.key, "g", ids...).Err()
	}))
}

// listRounds creates the group, and returns two producers and both consumers for repeatUntilStopped.
func (h *outboxHistory) listRounds(t *testing.T) []func(int) error {
	testutil.RequireNoError(t, h.retryAtAnySite(t.Context(), func(ctx context.Context, client *redis.Client) error {
		return client.Do(ctx, "ONCE", "creation", "XGROUP", "CREATE", h.key, "g", 0, "MKSTREAM").Err()
	}))
	return []func(int) error{
		func(number int) error { return h.addEntry(t.Context(), fmt.Sprint("a", number)) },
		func(number int) error { return h.addEntry(t.Context(), fmt.Sprint("b", number)) },
		func(int) error { return h.readNextEntries(t.Context()) },
		func(int) error { return h.consumeNextEntries(t.Context(), ">") },
	}
}

// checkEntries checks that the stream has exactly the acknowledged entries, and that each consumer got each of them once.
func (h *outboxHistory) checkEntries(t *testing.T) {
	var stored []redis.XMessage
	testutil.RequireNoError(t, errors.Join(
		h.readNextEntries(t.Context()), h.consumeNextEntries(t.Context(), ">"), h.consumeNextEntries(t.Context(), "0"),
		h.retryAtAnySite(t.Context(), func(ctx context.Context, client *redis.Client) (err error) {
			stored, err = client.XRange(ctx, h.key, "-", "+").Result()
			return err
		})))
	if fmt.Sprint(h.readEntries) != fmt.Sprint(stored) {
		t.Errorf("XREAD returned %v, expected %v", h.readEntries, stored)
	}
	var acknowledged []redis.XMessage
	for order, id := range h.idsByOrder.Range {
		acknowledged = append(acknowledged, redis.XMessage{ID: id.(string), Values: map[string]any{"order": order}})
	}
	for name, entries := range map[string][]redis.XMessage{"XADD": acknowledged, "XREADGROUP": h.deliveredEntries} {
		if actual, expected := formatEntrySet(entries), formatEntrySet(stored); len(entries) == 0 || actual != expected {
			t.Errorf("%s returned %s, expected the non-empty set %s", name, actual, expected)
		}
	}
	t.Logf("the outbox has %d entries", len(stored))
}

func formatEntrySet(entries []redis.XMessage) string {
	return fmt.Sprint(slices.SortedFunc(slices.Values(entries), func(a, b redis.XMessage) int { return strings.Compare(a.ID, b.ID) }))
}
