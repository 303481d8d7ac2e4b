package pubsub

import (
	"bytes"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/vurelia/onetrip/internal/command/registry"
)

// Kind is a namespace of subscriptions.
type Kind uint8

// The kinds of SUBSCRIBE, PSUBSCRIBE and SSUBSCRIBE.
const (
	KindChannel Kind = iota
	KindPattern
	KindShardChannel
	KindCount
)

// commandPrefixes precede "subscribe", "unsubscribe" and "message" in a reply.
var commandPrefixes = [KindCount]string{"", "p", "s"}

// topic is a channel or a pattern with at least one subscriber.
type topic struct {
	name          []byte
	subscriptions []*subscription
}

type subscription struct {
	subscriber *Subscriber
	// index is its position in topic.subscriptions.
	index int
}

// topicIndex finds the topics that match a channel. It tests only the patterns whose literal prefix the channel has.
type topicIndex struct {
	topics           [KindCount]map[string]*topic
	patternsByPrefix map[string][]*topic
	// patternCounts counts the patterns by the length of their prefix. prefixLengths has its keys in ascending order.
	patternCounts map[int]int
	prefixLengths []int
}

func newTopicIndex() topicIndex {
	return topicIndex{topics: [KindCount]map[string]*topic{{}, {}, {}}, patternsByPrefix: map[string][]*topic{}, patternCounts: map[int]int{}}
}

func getLiteralPrefix(pattern []byte) string {
	if index := bytes.IndexAny(pattern, `*?[\`); index >= 0 {
		return string(pattern[:index])
	}
	return string(pattern)
}

// getRequiredLevel returns levelKeyEvents if the topic can match the channel of a keyspace notification.
func getRequiredLevel(kind Kind, name []byte) feedLevel {
	prefix := getLiteralPrefix(name)
	for _, reserved := range [...]string{keyspacePrefix, keyEventPrefix} {
		if kind != KindShardChannel && strings.HasPrefix(prefix, reserved) || kind == KindPattern && strings.HasPrefix(reserved, prefix) {
			return levelKeyEvents
		}
	}
	return levelMessages
}

func (x *topicIndex) addSubscription(kind Kind, name string, added *subscription) {
	t := x.topics[kind][name]
	if t == nil {
		t = &topic{name: []byte(name)}
		if x.topics[kind][name] = t; kind == KindPattern {
			prefix := getLiteralPrefix(t.name)
			x.setPatterns(prefix, append(x.patternsByPrefix[prefix], t))
		}
	}
	added.index, t.subscriptions = len(t.subscriptions), append(t.subscriptions, added)
}

func (x *topicIndex) removeSubscription(kind Kind, name string, removed *subscription) {
	t := x.topics[kind][name]
	lastIndex := len(t.subscriptions) - 1
	last := t.subscriptions[lastIndex]
	t.subscriptions[removed.index], last.index = last, removed.index
	if t.subscriptions = slices.Delete(t.subscriptions, lastIndex, lastIndex+1); lastIndex > 0 {
		return
	}
	if delete(x.topics[kind], name); kind == KindPattern {
		prefix := getLiteralPrefix(t.name)
		index := slices.Index(x.patternsByPrefix[prefix], t)
		x.setPatterns(prefix, slices.Delete(x.patternsByPrefix[prefix], index, index+1))
	}
}

func (x *topicIndex) setPatterns(prefix string, patterns []*topic) {
	if x.patternCounts[len(prefix)] += len(patterns) - len(x.patternsByPrefix[prefix]); x.patternCounts[len(prefix)] == 0 {
		delete(x.patternCounts, len(prefix))
	}
	if x.patternsByPrefix[prefix] = patterns; len(patterns) == 0 {
		delete(x.patternsByPrefix, prefix)
	}
	if len(x.prefixLengths) != len(x.patternCounts) {
		x.prefixLengths = slices.Sorted(maps.Keys(x.patternCounts))
	}
}

// iterateMatches yields the topics that receive a message on channel, whose kind is KindChannel or KindShardChannel.
func (x *topicIndex) iterateMatches(kind Kind, channel []byte) iter.Seq2[Kind, *topic] {
	return func(yield func(Kind, *topic) bool) {
		if t := x.topics[kind][string(channel)]; t != nil && !yield(kind, t) || kind == KindShardChannel {
			return
		}
		for _, length := range x.prefixLengths {
			if length > len(channel) {
				return
			}
			for _, t := range x.patternsByPrefix[string(channel[:length])] {
				if registry.MatchPattern(t.name[length:], channel[length:]) && !yield(KindPattern, t) {
					return
				}
			}
		}
	}
}
