<?php
// Usage: php killed_subscriber.php CHANNEL HOST PORT
// Kills a subscriber's connection while its callback runs. Prints a message if the library notices that only at its read timeout.
// The caller publishes on CHANNEL meanwhile.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
const READ_TIMEOUT_SECONDS = 1;
[, $channel, $host, $port] = $argv;

[$control, $client] = [new Redis(), new Redis()];
$control->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
$client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, READ_TIMEOUT_SECONDS);
$killTime = INF;
try {
    $client->subscribe([$channel], function () use ($control, &$killTime): void {
        $control->rawCommand('CLIENT', 'KILL', 'TYPE', 'pubsub');
        $killTime = microtime(true);
    });
} catch (RedisException $error) {
    if (microtime(true) - $killTime >= READ_TIMEOUT_SECONDS) {
        echo "the subscriber threw '{$error->getMessage()}' only at its read timeout\n";
    }
}
