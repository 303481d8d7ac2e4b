package command_test

import (
	"bufio"
	"bytes"
	"fmt"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/resp"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

func (s *guardedState) GetEventBuffer() *feed.Buffer { return s.events }

// collectEvents returns the events that the database publishes during run.
func (d *database) collectEvents(run func()) (events []feed.Event) {
	reader := d.feed.AddReader()
	defer reader.Close()
	run()
	d.feed.AddCheckpoint(order.Position{})
	frames, _, err := reader.TakeFrames(d.t.Context(), nil)
	testutil.RequireNoError(d.t, err)
	for decoder := feed.NewDecoder(bytes.NewReader(frames)); ; {
		frame, err := decoder.ReadFrame()
		if testutil.RequireNoError(d.t, err); frame.Kind == feed.FrameCheckpoint {
			return events
		}
		for _, event := range frame.Events {
			event.Subject, event.Payload = bytes.Clone(event.Subject), bytes.Clone(event.Payload)
			events = append(events, event)
		}
	}
}

// runEventScript runs each line as runLine does. It must publish exactly the events after its " => ".
func (d *database) runEventScript(script string) {
	d.t.Helper()
	for line := range strings.Lines(strings.TrimSpace(script)) {
		request, expected, _ := strings.Cut(strings.TrimSpace(line), " => ")
		var reply string
		var actual []string
		for _, event := range d.collectEvents(func() { reply = d.runLine(request) }) {
			if event.Class != feed.ClassNew {
				actual = append(actual, fmt.Sprintf("%s %s", event.Subject, event.Payload))
			}
		}
		if strings.Join(actual, ", ") != expected {
			d.t.Fatalf("%s: reply %q and events %q, expected %q", request, reply, actual, expected)
		}
	}
}

func TestEventsFollowEffects(t *testing.T) {
	for name, script := range map[string]string{
		"sweep": `
			MULTI SET {s}left 9; SET {s}hold a PX 100; ONEXPIRE {s}hold {s}left 1 => {s}left set, {s}hold set, {s}hold expire
			advance 1s
			sweep => {s}hold expired, {s}left incrby
			sweep`,
		"past deadline": `
			MULTI SET {s}hold a PX 100; ONEXPIRE {s}hold {s}left 1 => {s}hold set, {s}hold expire, {s}left set
			PEXPIRE {s}hold -1 => {s}hold del, {s}left incrby`,
		"aborted transaction": `
			SET {s}a text => {s}a set
			MULTI CHECK {s}a EXISTS; SET {s}b 1; INCR {s}a
			MULTI CHECK {s}a ABSENT; SET {s}b 1
			MULTI CHECK {s}a EXISTS; SET {s}b 1 => {s}b set`,
		"expiry in an aborted transaction": `
			MULTI SET {s}a text; SET {s}b 1 PX 100 => {s}a set, {s}b set, {s}b expire
			advance 1s
			MULTI CHECK {s}a EXISTS; SET {s}b 2; INCR {s}a => {s}b expired`,
		"undeclared counter": `
			MULTI SET {s}left 9; SET {s}hold a PX 100; ONEXPIRE {s}hold {s}left 1 => {s}left set, {s}hold set, {s}hold expire
			advance 1s
			SET {s}hold b => {s}hold expired, {s}left incrby, {s}hold set`,
		"token": `
			ONCE t INCR a => a incrby
			ONCE t INCR a`,
		"marker of an absent key": `
			WATCH a
			advance 2h
			sweep`,
	} {
		t.Run(name, func(t *testing.T) { newDatabase(t).runEventScript(script) })
	}
}

func (c *redisClient) openConnection() *redisClient {
	connection, err := net.Dial("unix", c.connection.RemoteAddr().String())
	testutil.RequireNoError(c.t, err)
	c.t.Cleanup(func() { _ = connection.Close() })
	return &redisClient{t: c.t, connection: connection, reader: bufio.NewReader(connection)}
}

// readNotifications returns "key event" for each message that a subscriber of __keyspace@0__:* has received.
func (c *redisClient) readNotifications() (notifications []string) {
	for reply := c.runLine("PING"); strings.HasPrefix(reply, "*4"); reply = c.readReply() {
		lines := strings.Split(reply, "\r\n")
		notifications = append(notifications, strings.TrimPrefix(lines[6], "__keyspace@0__:")+" "+lines[8])
	}
	return notifications
}

func sortByKey(notifications []string) []string {
	return slices.SortedStableFunc(slices.Values(notifications), func(a, b string) int {
		return strings.Compare(a[:strings.LastIndex(a, " ")], b[:strings.LastIndex(b, " ")])
	})
}

func TestEventsMatchRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	redis := startRedis(t)
	subscriber := redis.openConnection()
	subscriber.runLine("PSUBSCRIBE __keyspace@0__:*")
	families := maps.Clone(templatesByFamily)
	families["string"], families["stream"] = sharedTemplates, streamTemplates
	for family, templates := range families {
		for seed := range (*differentialSeeds + 1) / 2 {
			t.Run(fmt.Sprintf("%s/seed=%d", family, seed), func(t *testing.T) {
				redis.t, subscriber.t = t, t
				flags := []string{"Kg$lshztn", "Kglh", "K$lz", "Kshz", "Kg$lshztn"}[seed%5]
				redis.runLine("FLUSHALL")
				redis.runLine("CONFIG SET notify-keyspace-events " + flags)
				subscriber.readNotifications()
				random, both := newGenerator(seed, 4), protocolComparison{redis, newDatabase(t), resp.RESP2}
				for index := range 500 {
					arguments := random.generateCommand(templates)
					if index%12 == 0 {
						arguments = random.generateCommand(mixedTemplates)
					}
					if len(arguments) != 2 || registry.FindKeyword(arguments[0], randomCommands) < 0 {
						both.compareEvents(subscriber, flags, arguments)
					}
				}
			})
		}
	}
}

// Redis reports no "setbit" if a failed BITFIELD extends the value, and stores the keys of an MSETEX with a past deadline.
var differingCommands = regexp.MustCompile(`(?i)^\[(bitfield .* fail |msetex .*xat \d{1,9}\b)`)

func (c protocolComparison) compareEvents(subscriber *redisClient, flags string, arguments [][]byte) {
	c.database.now = order.Timestamp(time.Now().UnixNano())
	var actual []string
	for _, event := range c.database.collectEvents(func() { c.database.runCommand(arguments) }) {
		if strings.IndexByte(flags, byte(event.Class)) >= 0 {
			actual = append(actual, fmt.Sprintf("%s %s", event.Subject, event.Payload))
		}
	}
	c.runWithoutBlocking(arguments)
	isDifferent := differingCommands.MatchString(fmt.Sprintf("%s", arguments))
	if expected := subscriber.readNotifications(); !isDifferent && !slices.Equal(sortByKey(actual), sortByKey(expected)) {
		c.database.t.Fatalf("%.300s: events %q, expected %q", fmt.Sprintf("%.20q", arguments), actual, expected)
	}
}
