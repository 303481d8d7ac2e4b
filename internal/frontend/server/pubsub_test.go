package server

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/vurelia/onetrip/internal/cluster/config"
	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/command/commandtest"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/frontend/pubsub"
	"github.com/vurelia/onetrip/internal/platform/timer"
	"github.com/vurelia/onetrip/internal/storage/feed"
	"github.com/vurelia/onetrip/internal/testing/testutil"
)

type eventState struct {
	*commandtest.State
	feed *feed.Feed
}

func (s eventState) GetEventBuffer() *feed.Buffer { return s.feed.GetBuffer() }

// memorySources shows a memoryBackend as a cluster with one replica.
type memorySources struct {
	*memoryBackend
	isDown          atomic.Bool
	filterByteCount atomic.Int64
}

// Write counts the bytes of the filters that the replica receives, and delays each by a round trip.
func (s *memorySources) Write(data []byte) (int, error) {
	s.filterByteCount.Add(int64(len(data)))
	time.Sleep(2 * time.Millisecond)
	return len(data), nil
}

func (*memorySources) ListPartitions() []slotmap.PartitionID { return []slotmap.PartitionID{0} }

func (*memorySources) ListReplicaNodes(slotmap.PartitionID) []config.NodeID {
	return []config.NodeID{0}
}

func (s *memorySources) ReadSlots(context.Context) (slotmap.Table, error) {
	return slotmap.DivideEvenly(s.ListPartitions()), nil
}

func (s *memorySources) ReadSetting(context.Context) (feed.Setting, error) {
	return command.ParseNotificationReply(s.executeOperation(command.CompileNotificationRead(command.KindRead)))
}

func (s *memorySources) OpenFeed(ctx context.Context, _ config.NodeID, _ slotmap.PartitionID) (io.ReadWriter, error) {
	if s.isDown.Load() {
		return nil, errors.New("the replica is down")
	}
	input, output := net.Pipe()
	context.AfterFunc(ctx, func() { _ = input.Close() })
	reader := s.feed.AddReader()
	go func() {
		defer reader.Close()
		defer func() { _ = output.Close() }()
		go reader.ReceiveFilters(io.TeeReader(output, s))
		_ = timer.PollUntil(ctx, time.Millisecond, func() (bool, error) {
			s.mutex.Lock()
			s.feed.AddCheckpoint(order.Position{Epoch: 1, Timestamp: s.now})
			s.mutex.Unlock()
			frames, _, err := reader.TakeFrames(ctx, nil)
			if err == nil {
				_, err = output.Write(feed.AppendFrame(frames, feed.Frame{Kind: feed.FrameSlots, Slots: slotmap.DivideEvenly(s.ListPartitions())}, nil))
			}
			return false, err
		})
	}()
	return input, nil
}

func startPubSubServer(t testing.TB, options Options) (*testServer, *memorySources) {
	sources := &memorySources{memoryBackend: newMemoryBackend()}
	options.Backend, options.PubSub = sources.memoryBackend, pubsub.New(sources, options.Logger)
	t.Cleanup(options.PubSub.Close)
	return startServer(t, options), sources
}

// rawClient returns the exact bytes of replies and pushes.
type rawClient struct {
	t      *testing.T
	output io.Writer
	input  *bufio.Reader
}

func dialRawClient(t *testing.T, network, address string) rawClient {
	socket, err := net.Dial(network, address)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	_ = socket.SetDeadline(time.Now().Add(testTimeout))
	return rawClient{t, socket, bufio.NewReader(socket)}
}

// readValue needs strings without a line feed.
func (c rawClient) readValue() string {
	value, err := c.input.ReadString('\n')
	testutil.RequireNoError(c.t, err)
	length, _ := strconv.Atoi(strings.TrimSpace(value[1:]))
	for range map[byte]int{'$': min(length+1, 1), '*': length, '>': length, '%': 2 * length}[value[0]] {
		value += c.readValue()
	}
	return value
}

// runUntilMarker returns the values before the first one that contains "marker".
func (c rawClient) runUntilMarker(lines ...string) (values []string) {
	_, err := c.output.Write(encodeCommands(lines...))
	testutil.RequireNoError(c.t, err)
	for value := c.readValue(); !strings.Contains(value, "marker"); value = c.readValue() {
		values = append(values, value)
	}
	return values
}

type clientPair struct{ subscriber, publisher rawClient }

// runLines returns the replies to lines, and then the pushes that they cause.
func (p clientPair) runLines(isSubscriber bool, lines []string) []string {
	if isSubscriber {
		return p.subscriber.runUntilMarker(append(lines, "PING marker")...)
	}
	p.subscriber.runUntilMarker("SSUBSCRIBE marker")
	replies := p.publisher.runUntilMarker(append(lines, "SPUBLISH marker 1", "PING marker")...)
	pushes := p.subscriber.runUntilMarker()
	p.subscriber.runUntilMarker("SUNSUBSCRIBE marker")
	return append(replies, pushes...)
}

func TestPubSubMatchesRedis(t *testing.T) {
	testutil.SkipIfShort(t)
	subscriberTemplates := strings.Split("SUBSCRIBE channel,SUBSCRIBE channel channel,PSUBSCRIBE pattern,PSUBSCRIBE pattern pattern,SSUBSCRIBE channel channel,"+
		"UNSUBSCRIBE,UNSUBSCRIBE channel,PUNSUBSCRIBE,PUNSUBSCRIBE pattern,SUNSUBSCRIBE,SUNSUBSCRIBE channel,SUBSCRIBE,PING,PING a,PING a b,ECHO a,"+
		"GET a,GET,NOSUCHCOMMAND,CLIENT GETNAME,PUBSUB NUMPAT,MULTI;DISCARD,EXEC", ",")
	publisherTemplates := strings.Split("PUBLISH channel 1,PUBLISH channel \xffm,PUBLISH channel ,SPUBLISH channel 2,PUBLISH a,SET a 1,DEL a,"+
		"MULTI;PUBLISH channel 3;EXEC,MULTI;MGET a a;PUBLISH channel 4;INCR a;SPUBLISH a 5;EXEC,MULTI;PUBLISH channel 6;DISCARD,"+
		"WATCH a;SET a 2;MULTI;PUBLISH channel 7;EXEC,PUBSUB CHANNELS,PUBSUB CHANNELS pattern,PUBSUB CHANNELS a b,PUBSUB SHARDCHANNELS pattern,"+
		"PUBSUB NUMSUB,PUBSUB NUMSUB channel channel,PUBSUB SHARDNUMSUB channel,PUBSUB NUMPAT,PUBSUB NUMPAT a,PUBSUB OTHER,CONFIG SET other 1,CONFIG SET a,"+
		"CONFIG SET a 1 2,CONFIG SET notify-keyspace-events flags,CONFIG SET notify-keyspace-events K notify-keyspace-events E,CONFIG GET notify-*", ",")
	choices := map[string][]string{
		"channel": {"a", "ab", "b", "", "__keyspace@0__:a", "__keyevent@0__:del"},
		"pattern": {"a*", "?b", "[ab]", "a", `\a*`, "__key*", "__keyevent@*__:set", "?*"},
		"flags":   {"KEA", "AKE", "Eg", "K$n", "", "Q", "Exdnag"},
	}
	for _, protocol := range []string{"2", "3"} {
		t.Run("RESP"+protocol, func(t *testing.T) {
			t.Parallel()
			redisPath := testutil.StartRedis(t).RemoteAddr().String()
			server, _ := startPubSubServer(t, newTestOptions())
			redis := clientPair{dialRawClient(t, "unix", redisPath), dialRawClient(t, "unix", redisPath)}
			onetrip := clientPair{dialRawClient(t, "tcp", server.address), dialRawClient(t, "tcp", server.address)}
			random := rand.New(rand.NewPCG(1, uint64(protocol[0])))
			for index := range 1000 {
				if index%100 == 0 {
					redis.runLines(true, []string{"RESET", "HELLO " + protocol})
					onetrip.runLines(true, []string{"RESET", "HELLO " + protocol})
				}
				isSubscriber, templates := index%2 == 0, [][]string{subscriberTemplates, publisherTemplates}[index%2]
				words := strings.Split(templates[random.IntN(len(templates))], " ")
				for index, word := range words {
					if options := choices[word]; options != nil {
						words[index] = options[random.IntN(len(options))]
					}
				}
				lines := strings.Split(strings.Join(words, " "), ";")
				// Redis does not define the order of patterns or listed channels.
				sortLines := func(values []string) []string { return slices.Sorted(strings.Lines(strings.Join(values, ""))) }
				if actual, expected := onetrip.runLines(isSubscriber, lines), redis.runLines(isSubscriber, lines); !slices.Equal(sortLines(actual), sortLines(expected)) {
					t.Fatalf("command %d, %q: received %q, expected %q", index, lines, actual, expected)
				}
			}
		})
	}
}

func TestPublishRepliesWithReceiversOfThisNode(t *testing.T) {
	server, _ := startPubSubServer(t, newTestOptions())
	subscriber := server.connectClient()
	subscriber.runScript("SUBSCRIBE news => [subscribe news 1]", "PSUBSCRIBE n* => [psubscribe n* 2]")
	server.connectClient().runScript("PUBLISH news 1 => 2", "INCR a => 1", "MULTI => OK", "MGET a a => QUEUED", "PUBLISH new 2 => QUEUED",
		"DECR a => QUEUED", "PUBLISH news 3 => QUEUED", "EXEC => [[1 1] 1 0 2]", "DECR a => -1")
	subscriber.expectReplies("[message news 1]", "[pmessage n* news 1]", "[pmessage n* new 2]", "[message news 3]", "[pmessage n* news 3]")
	longName := strings.Repeat("n", command.MaxChannelBytes+1)
	server.connectClient().runScript("PUBLISH "+longName+" 1 => ERR channel exceeds the limit...", "SUBSCRIBE "+longName+" => ERR channel exceeds the limit...")
}

func TestSlowSubscriberIsDisconnected(t *testing.T) {
	server, _ := startPubSubServer(t, newTestOptions())
	slow, fast, publisher := server.connectClient(), server.connectClient(), server.connectClient()
	slow.runScript("SUBSCRIBE a => [subscribe a 1]")
	fast.runScript("SUBSCRIBE a => [subscribe a 1]")
	padding := strings.Repeat("m", 512<<10)
	for index := range 2 * maxSubscriberBacklogBytes / len(padding) {
		publisher.runScript(fmt.Sprintf("PUBLISH a %d%s => ...", index, padding))
		fast.expectReplies(fmt.Sprintf("[message a %d%s]", index, padding))
	}
	if count := server.SlowSubscriberCount.Load(); count != 1 {
		t.Fatalf("SlowSubscriberCount is %d, expected 1", count)
	}
	waitUntil(t, "the slow subscriber is removed", func() bool { return server.options.PubSub.GetStatistics().SubscriberCount == 1 })
}

func TestSubscribersShareOneCopyOfALargeMessage(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 8 << 20
	server, _ := startPubSubServer(t, options)
	subscribers := make([]rawClient, 20)
	for index := range subscribers {
		subscribers[index] = dialRawClient(t, "tcp", server.address)
		subscribers[index].runUntilMarker("HELLO "+strconv.Itoa(2+index%2), "SUBSCRIBE a marker")
	}
	padding, publisher := strings.Repeat("m", 1_000_000), server.connectClient()
	publisher.runScript("PUBLISH a 1"+padding+" => 20", "PUBLISH a short => 20", "PUBLISH a 2"+padding+" => 20", "PUBLISH marker end => 20")
	for index, subscriber := range subscribers[1:] {
		var expected []string
		for _, message := range []string{"1" + padding, "short", "2" + padding} {
			expected = append(expected, string(">*"[index%2])+string(encodeCommands("message a " + message)[1:]))
		}
		if actual := subscriber.runUntilMarker(); !slices.Equal(actual, expected) {
			t.Fatalf("subscriber %d got %.40q, expected %.40q", index+1, actual, expected)
		}
	}
	publisher.runScript("CLIENT KILL TYPE pubsub => 20")
	waitUntil(t, "the messages are released", func() bool { return server.memory.usedBytes.Load() == 0 })
}

func TestPipelinedSubscriptionsShareOneWait(t *testing.T) {
	server, sources := startPubSubServer(t, newTestOptions())
	client := server.connectClient()
	client.runScript("SUBSCRIBE a => [subscribe a 1]")
	const patternCount = 400
	var lines, expected []string
	for index := range patternCount {
		pattern := fmt.Sprintf("__keyspace@0__:{%d}*", index)
		lines, expected = append(lines, "PSUBSCRIBE "+pattern), append(expected, fmt.Sprintf("[psubscribe %s %d]", pattern, index+2))
	}
	client.sendCommands(lines...)
	client.expectReplies(expected...)
	if filterCount := sources.filterByteCount.Load() / int64(binary.Size(feed.Filter{})); filterCount >= patternCount/2 {
		t.Errorf("the replica received %d filters for %d patterns, expected fewer than half as many", filterCount, patternCount)
	}
}

func TestSubscriptionsAreLimitedByClientMemory(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 1 << 20
	server, _ := startPubSubServer(t, options)
	client := server.connectClient()
	client.runScript("SUBSCRIBE" + strings.Repeat(" a", 10_000) + " => OVERLOADED the node's memory...")
	client.expectClosed()
}

func TestSubscribeWithoutFreeMemoryClosesWithoutReply(t *testing.T) {
	options := newTestOptions()
	options.MaxClientBytes = 1 << 20
	server, _ := startPubSubServer(t, options)
	server.connectBlockedClient(formatWideRead(600))
	client := server.connectClient()
	client.sendCommands("SUBSCRIBE" + strings.Repeat(" a", 3000))
	client.expectClosed()
}

func TestGapDisconnectsOnlySubscribers(t *testing.T) {
	server, sources := startPubSubServer(t, newTestOptions())
	subscriber, former := server.connectClient(), server.connectClient()
	subscriber.runScript("SUBSCRIBE a => [subscribe a 1]")
	former.runScript("SUBSCRIBE a => [subscribe a 1]", "UNSUBSCRIBE => [unsubscribe a 0]")
	sources.feed.FailReaders(feed.ErrSnapshot)
	subscriber.expectClosed()
	former.runScript("SUBSCRIBE a => [subscribe a 1]")
	server.connectClient().runScript("PUBLISH a 1 => ...")
	former.expectReplies("[message a 1]")
}

func TestSubscribeWithoutFeedClosesWithoutReply(t *testing.T) {
	options := newTestOptions()
	options.RequestTimeout = 100 * time.Millisecond
	server, sources := startPubSubServer(t, options)
	sources.isDown.Store(true)
	client := server.connectClient()
	client.sendCommands("SUBSCRIBE a", "PING")
	client.expectClosed()
}

func TestShardChannelsOfNodeRedisAreAcknowledgedBeforeTheCloseWithoutFeed(t *testing.T) {
	options := newTestOptions()
	options.RequestTimeout = 100 * time.Millisecond
	server, sources := startPubSubServer(t, options)
	sources.isDown.Store(true)
	for _, laterCommands := range [][]string{nil, {"PING", "SSUBSCRIBE d"}} {
		client := server.connectClient()
		client.runScript("CLIENT SETINFO LIB-NAME node-redis => OK")
		client.sendCommands(append([]string{"SSUBSCRIBE a", "SSUBSCRIBE b c"}, laterCommands...)...)
		client.expectReplies("[ssubscribe a 1]", "[ssubscribe b 2]", "[ssubscribe c 3]")
		client.expectClosed()
	}
	otherLibrary := server.connectClient()
	otherLibrary.sendCommands("SSUBSCRIBE a")
	otherLibrary.expectClosed()
}

func TestPubSubObeysRoles(t *testing.T) {
	options, users := newLoginOptions(t)
	server, _ := startPubSubServer(t, options)
	reader, writer := server.connectClient(), server.connectClient()
	reader.runScript("SUBSCRIBE a => "+replyNoAuth, "AUTH reader reader-password => OK", "PUBLISH a 1 => NOPERM...", "SPUBLISH a 1 => NOPERM...",
		"EVAL_RO redis.call('PUBLISH','a','1') 0 => ERR Write commands are not allowed...", "CONFIG SET notify-keyspace-events KA => NOPERM...",
		"SUBSCRIBE a => [subscribe a 1]")
	writer.runScript("AUTH default-password => OK", "CONFIG SET notify-keyspace-events KA => OK", "PUBLISH a 2 => 1")
	reader.expectReplies("[message a 2]")
	options.Users.Replace(users[:1])
	writer.runScript("PUBLISH a 3 => 1")
	reader.expectClosed()
}
