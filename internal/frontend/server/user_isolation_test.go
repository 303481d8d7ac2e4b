package server

import (
	"strings"
	"testing"
)

func TestCallPublishesNoNotificationAboutRefusedKey(t *testing.T) {
	s := startRestrictedServer(t)
	s.restricted.runScript("FCALL onetrip_exec 0 3 PUBLISH __keyevent@0__:expired b => "+replyRefusedKey+"...",
		"FCALL onetrip_exec 1 a 3 SET 1 1 3 PUBLISH __keyspace@0__:b del => "+replyRefusedKey+"...", "DBSIZE => 0",
		"FCALL onetrip_exec 0 3 PUBLISH __keyevent@0__:expired a => [0]")
}

func TestReloadedPatternsApplyToQueuedToken(t *testing.T) {
	s := startRestrictedServer(t)
	s.setPatterns()
	s.restricted.runScript("MULTI => OK", "TOKEN b t => QUEUED")
	s.setPatterns("a*")
	s.restricted.runScript("EXEC => " + replyRefusedKey)
	s.root.runScript("RESOLVE b t 0 => [aborted]")
}

func TestClientListShowsOnlyOwnUserUnlessAdmin(t *testing.T) {
	s := startRestrictedServer(t)
	s.connectClient().runScript("AUTH default-password => OK")
	for client, expected := range map[*testClient][2]int{s.restricted: {2, 0}, s.root: {2, 1}} {
		client.sendCommands("CLIENT LIST")
		reply := client.readReply()
		if actual := [2]int{strings.Count(reply, "user=default"), strings.Count(reply, "user=root")}; actual != expected {
			t.Errorf("the list has %v connections of default and root, expected %v:\n%s", actual, expected, reply)
		}
	}
	s.connectClient() // Before its login it has the name of the default user.
	s.restricted.runScript("CLIENT LIST ID 4 => ", "CLIENT LIST ID 1 => ")
}

func TestErrorCodesOfScriptsNeedAccessToAllKeys(t *testing.T) {
	s := startRestrictedServer(t)
	s.root.runScript("EVAL return(redis.error_reply('VOUCHER\\32used')) 0 => VOUCHER used", "GET => ERR ...",
		"INFO errorstats => # Errorstats\r\nerrorstat_ERR:count=1\r\nerrorstat_VOUCHER:count=1\r\n")
	s.restricted.runScript("INFO errorstats => # Errorstats\r\nerrorstat_ERR:count=1\r\nerrorstat_OTHER:count=1\r\n")
}

func TestSlowLogShowsNoValueOfConfigSet(t *testing.T) {
	startServer(t, newTestOptions()).connectClient().runScript("CONFIG SET slowlog-log-slower-than 0 => OK", "CONFIG SET requirepass secret => ERR ...",
		"SLOWLOG GET 1 => [[... [CONFIG SET requirepass ... (1 more arguments)] ...]]")
}
