<?php
// Usage: php subscriber.php Redis|RedisCluster HOST PORT
// Makes the node close a subscriber's connection while its callback runs. Prints a message unless the library throws before its read timeout.
// The caller publishes on the channel "$class:changes" meanwhile.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
[, $class, $host, $port] = $argv;

$control = new Redis();
$control->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
if ($class === 'Redis') {
    $client = new Redis();
    $client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
} else {
    $client = new RedisCluster(null, ["$host:$port"], TIMEOUT_SECONDS, TIMEOUT_SECONDS);
}

// A node disconnects the subscribers of a pattern that takes too long to match a channel.
$patterns = ["$class:changes", '*' . str_repeat('?', 2000) . '[x]'];
$closeTime = INF;
$waitUntilDisconnected = function () use ($control, &$closeTime): void {
    while ($control->rawCommand('PUBSUB', 'NUMPAT') > 0) {
        try {
            $control->publish(str_repeat('c', 4000), 'costly');
        } catch (RedisException) {
            // The loop repeats a refused message.
        }
    }
    $closeTime = microtime(true);
};
try {
    $client->psubscribe($patterns, $waitUntilDisconnected);
    echo "the subscription returned without an exception\n";
} catch (RedisException | RedisClusterException $error) {
    if (microtime(true) - $closeTime >= TIMEOUT_SECONDS) {
        echo "the subscriber threw '{$error->getMessage()}' only at its read timeout\n";
    }
}
