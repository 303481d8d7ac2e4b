package command_test

import (
	"testing"

	"github.com/vurelia/onetrip/internal/platform/formats"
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
	setClusterVersion(t, 1)
	runScriptsAsUsers(t, map[string]string{"publish": publishingScript + ":0", "spublish": shardPublishingScript + ":0", "check": channelCheckScript + ":1"})
}

// 05be01f4 gives these results, and a replica's decoded permissions have no prefixIndex.
func TestScriptsCheckNoSubscription(t *testing.T) {
	for _, clusterVersion := range []formats.Cluster{1, 2} {
		setClusterVersion(t, clusterVersion)
		runScriptsAsUsers(t, map[string]string{
			"pattern":      "a=a*: EVAL return(redis.acl_check_cmd('PSUBSCRIBE','a*')) 0 => :1",
			"notification": "a=a*: EVAL return(redis.acl_check_cmd('SUBSCRIBE','__keyspace@0__:b')) 0 => :1",
		})
	}
}
