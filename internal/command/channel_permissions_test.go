package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/testing/testutil"
)

const (
	publishingScript      = "a=a*: EVAL return(redis.call('PUBLISH','b{s}',1)) 1 a{s} => "
	shardPublishingScript = "a=a*: EVAL return(redis.call('SPUBLISH','b{s}',1)) 1 a{s} => "
	channelCheckScript    = "a=a*: EVAL return{redis.acl_check_cmd('PUBLISH','a',1),redis.acl_check_cmd('PUBLISH','b',1)} 0 => *2 :1 "
)

func TestScriptsPublishOnlyOnPermittedChannels(t *testing.T) {
	const refusal = "-NOPERM No permissions to access a channel: 'b{s}' matches none of the user's key_patterns"
	runScriptsAsUsers(t, map[string]string{"publish": publishingScript + refusal, "spublish": shardPublishingScript + refusal, "check": channelCheckScript + "nil"})
}

func TestScriptsOfClusterVersionOnePublishOnAnyChannel(t *testing.T) {
	testutil.SetClusterVersion(t, 1)
	runScriptsAsUsers(t, map[string]string{"publish": publishingScript + ":0", "spublish": shardPublishingScript + ":0", "check": channelCheckScript + ":1"})
}
