package server

import "testing"

const replyRefusedChannel = "NOPERM No permissions to access a channel..."

func TestKeyPatternsRefuseOtherChannels(t *testing.T) {
	s := startRestrictedServer(t)
	for _, line := range []string{"PUBLISH b 1", "SPUBLISH b 1", "SPUBLISH __keyspace@0__:a 1", "ONCE t PUBLISH b 1", formatExecCall("PUBLISH b 1"),
		"SUBSCRIBE a b", "SSUBSCRIBE b", "PSUBSCRIBE b*", "PSUBSCRIBE __keyspace@0__:b*", "PUBSUB NUMSUB a b", "PUBSUB SHARDNUMSUB b"} {
		s.restricted.runScript(line + " => " + replyRefusedChannel)
	}
	s.restricted.runScript("SUBSCRIBE __keyspace@0__:b => "+replyRefusedKey, "PUBLISH a 1 => 0", "SPUBLISH a 1 => 0", "PUBLISH __keyspace@0__:a del => 0")
	s.setPatterns()
	s.restricted.runScript("MULTI => OK", "PUBLISH b 1 => QUEUED")
	s.setPatterns("a*")
	s.restricted.runScript("EXEC => ..." + replyRefusedChannel)
}

func TestSubscriberReceivesOnlyPermittedChannels(t *testing.T) {
	s := startRestrictedServer(t)
	s.restricted.runScript("PSUBSCRIBE *{s} => [psubscribe *{s} 1]", "SUBSCRIBE __keyevent@0__:del => [subscribe __keyevent@0__:del 2]",
		"PSUBSCRIBE __keyspace@0__:a1* => [psubscribe __keyspace@0__:a1* 3]")
	s.root.runScript("PUBLISH b{s} 1 => 1", "PUBLISH a{s} 2 => 1", "SUBSCRIBE b => [subscribe b 1]")
	s.restricted.expectReplies("[pmessage *{s} a{s} 2]")
	s.connectClient().runScript("AUTH default-password => OK", "PUBSUB CHANNELS => [__keyevent@0__:del]")
}
