package command_test

import (
	"slices"
	"testing"

	"github.com/vurelia/onetrip/internal/cluster/slotmap"
	"github.com/vurelia/onetrip/internal/command"
	"github.com/vurelia/onetrip/internal/consensus/order"
	"github.com/vurelia/onetrip/internal/storage/feed"
)

func TestMessageIsPublishedOnlyWithEffect(t *testing.T) {
	newDatabase(t).runEventScript(`
		ONCE t PUBLISH news 1 => news 1
		ONCE t PUBLISH news 1
		MULTI TOKEN a u; CHECK a ABSENT; SET a text; PUBLISH news 2 => a set, news 2
		MULTI TOKEN a u; CHECK a ABSENT; SET a text; PUBLISH news 2
		MULTI CHECK a ABSENT; PUBLISH news 3
		MULTI CHECK a EXISTS; PUBLISH news 4; INCR a
		EVAL redis.call('PUBLISH','news','5') 0 => news 5
		EVAL redis.call('PUBLISH','news','6')while(1)do(type)(1)end 0
		EVAL redis.call('PUBLISH','news','7')redis.call('SET','{a}undeclared','1') 1 a => news 7, {a}undeclared set
		EVAL redis.call('SPUBLISH',KEYS[1],'8') 1 a => a 8`)
}

func TestMessageHasTheSlotOfItsProposal(t *testing.T) {
	for line, key := range map[string]string{
		"PUBLISH news 1":                    "news",
		"ONCE t SPUBLISH news 1":            "news",
		"MULTI PUBLISH news 1; PUBLISH b 1": "news",
		"MULTI PUBLISH news 1; SET a 1":     "a",
		"MULTI TOKEN a t; PUBLISH news 1":   "a",
	} {
		d, operation, slot := newDatabase(t), compileLine(t, line), slotmap.GetSlot([]byte(key))
		events := d.collectEvents(func() { d.proposeOperation(operation) })
		if operation.Slot != slot || events[0].Slot != slot || !slices.Contains(operation.Keys, order.HashKey([]byte("news"))) {
			t.Errorf("%s has slot %d, the keys %v and the events %v, expected slot %d and the channel", line, operation.Slot, operation.Keys, events, slot)
		}
	}
}

func TestNotificationSettingNeverExpires(t *testing.T) {
	d := newDatabase(t)
	d.proposeOperation(command.CompileNotificationWrite("gK"))
	d.proposeOperation(command.CompileNotificationWrite("xE"))
	d.runScript("advance 100000h\nsweep\nDBSIZE => :0")
	setting, err := command.ParseNotificationReply([]byte(d.submitOperation(command.CompileNotificationRead(command.KindRead), nil)))
	if expected := (feed.Setting{Revision: 2, Flags: "xE"}); setting != expected {
		t.Errorf("the setting is %+v with the error %v, expected %+v", setting, err, expected)
	}
}
