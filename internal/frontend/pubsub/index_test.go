package pubsub

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command/registry"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

func FuzzPatternIndex(f *testing.F) {
	f.Add(`* a* ab? ab a\bc [a]bc abc abcd b*`, "abc")
	f.Add(`* _* __key*:k __keyspace@?__:k __keyevent@0__:*`, "__keyspace@0__:k")
	f.Add(`* ** *** **** *ab* *ab*ab *b?a* *[a]b *abcabcabcab *cabcabca* ?*`, "abcabcabcab")
	f.Fuzz(func(t *testing.T, text, channel string) {
		index, patterns := newTopicIndex(), slices.Compact(slices.Sorted(strings.FieldsSeq(text)))
		subscriptions := make([]subscription, len(patterns))
		for position, pattern := range patterns {
			index.addSubscription(KindPattern, pattern, &subscriptions[position])
		}
		for position, pattern := range patterns {
			var actual []string
			for _, matched := range index.iterateMatches(KindChannel, []byte(channel), nil) {
				actual = append(actual, string(matched.name))
			}
			expected := slices.DeleteFunc(slices.Clone(patterns[position:]), func(p string) bool { return !registry.MatchPattern([]byte(p), []byte(channel)) })
			if slices.Sort(actual); !slices.Equal(actual, expected) {
				t.Fatalf("%q matches %q, expected %q", channel, actual, expected)
			}
			index.removeSubscription(KindPattern, pattern, &subscriptions[position])
		}
		if len(index.topics[KindPattern])+len(index.patterns.prefixes.lengths)+len(index.patterns.infixes.lengths) > 0 {
			t.Fatalf("the index is %+v after the removal of all patterns", index)
		}
	})
}

func FuzzInterest(f *testing.F) {
	for _, name := range strings.Fields(`* __key* __keyspace@*__:{a}* __keyevent@0__:set __keyevent@0__:s* __keyspace@0__:{a}* __keyspace@0__:{a* __keyspace@0__:{}* __keyspace@0__:a*`) {
		for _, key := range strings.Fields("a* ab {a}b {ab} {}a {b}__:{a}") {
			f.Add([]byte(name), key, "et")
		}
	}
	f.Fuzz(func(t *testing.T, name []byte, key, eventSuffix string) {
		event := "s" + eventSuffix
		for _, channel := range []string{keyspacePrefix + key, keyEventPrefix + event} {
			for kind, isMatch := range []bool{KindChannel: string(name) == channel, KindPattern: registry.MatchPattern(name, []byte(channel))} {
				var filter feed.Filter
				if filter.AddInterest(getInterest(Kind(kind), name)); isMatch && !filter.SelectsKeyEvent(slotmap.GetSlot([]byte(key)), feed.GetNameInterest(event)) {
					t.Fatalf("%q of kind %d matches %q, which its interest does not select", name, kind, channel)
				}
			}
		}
	})
}

func FuzzParseFlags(f *testing.F) {
	f.Add("KEAn")
	f.Add("Kqx")
	f.Fuzz(func(t *testing.T, text string) {
		flags, _ := ParseFlags(text)
		if parsed, err := ParseFlags(FormatFlags(flags)); err != nil || parsed != flags {
			t.Fatalf("the formatted %q parses as %q with the error %v", flags, parsed, err)
		}
	})
}

func BenchmarkPatternMatch(b *testing.B) {
	for _, format := range []string{"__keyspace@0__:{show%d}*", "__keyspace@*__:{show%d}*", "*{show%d}*"} {
		for _, patternCount := range []int{1, 10_000} {
			b.Run(fmt.Sprint(format, "/", patternCount), func(b *testing.B) {
				hub, channel := New(nil, nil), []byte("__keyspace@0__:{show0}:seat:17")
				for index := range patternCount {
					hub.index.addSubscription(KindPattern, fmt.Sprintf(format, index), new(subscription))
				}
				for b.Loop() {
					if count := hub.CountReceivers(KindChannel, channel); count != 1 {
						b.Fatalf("%d receivers, expected 1", count)
					}
				}
			})
		}
	}
}
