package pubsub

import (
	"iter"
	"slices"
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
	history       settingHistory
	// table and literal are the entry of a pattern in the patternIndex.
	table        *literalTable
	literal      string
	prefixLength int
}

type subscription struct {
	subscriber *Subscriber
	// index is its position in topic.subscriptions.
	index int
}

// topicIndex finds the topics that match a channel.
type topicIndex struct {
	topics   [KindCount]map[string]*topic
	patterns patternIndex
}

func newTopicIndex() topicIndex {
	return topicIndex{topics: [KindCount]map[string]*topic{{}, {}, {}}, patterns: patternIndex{newLiteralTable(), newLiteralTable()}}
}

func (x *topicIndex) addSubscription(kind Kind, name string, added *subscription) {
	t := x.topics[kind][name]
	if t == nil {
		t = &topic{name: []byte(name)}
		if x.topics[kind][name] = t; kind == KindPattern {
			x.patterns.addPattern(t)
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
		t.table.removePattern(t)
	}
}

// iterateMatches yields the topics that receive a message on channel, whose kind is KindChannel or KindShardChannel.
// It appends the patterns that take too long to match to costlyTopics, unless that is nil.
func (x *topicIndex) iterateMatches(kind Kind, channel []byte, costlyTopics *[]*topic) iter.Seq2[Kind, *topic] {
	return func(yield func(Kind, *topic) bool) {
		if t := x.topics[kind][string(channel)]; t != nil && !yield(kind, t) || kind == KindShardChannel {
			return
		}
		excessSteps := maxExcessSteps
		for t := range x.patterns.iterateCandidates(channel) {
			if isMatch, isKnown := t.matchChannel(channel, &excessSteps); isMatch && !yield(KindPattern, t) {
				return
			} else if !isKnown && costlyTopics != nil {
				*costlyTopics = append(*costlyTopics, t)
			}
		}
	}
}
