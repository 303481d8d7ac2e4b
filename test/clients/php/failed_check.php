<?php
// Usage: php failed_check.php Redis|RedisCluster MULTI|FCALL HOST PORT
// Runs a hold whose CHECK fails. Prints as JSON its result, its duration, and the replies to the client's next commands.
declare(strict_types=1);

const TIMEOUT_SECONDS = 5;
[, $class, $method, $host, $port] = $argv;

if ($class === 'Redis') {
    $client = new Redis();
    $client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
} else {
    $client = new RedisCluster(null, ["$host:$port"], TIMEOUT_SECONDS, TIMEOUT_SECONDS);
}
$hashTag = '{' . getmypid() . '}';
[$soldSeat, $freeSeat] = ["{$hashTag}sold", "{$hashTag}free"];
$routing = $class === 'Redis' ? [] : [$soldSeat];
$client->set($soldSeat, 'first');

$startTime = microtime(true);
try {
    if ($method === 'MULTI') {
        $client->multi();
        $client->rawCommand(...$routing, ...['CHECK', $soldSeat, 'ABSENT']);
        $client->set($soldSeat, 'second');
        $result = $client->exec();
    } else {
        $result = $client->rawCommand(...$routing, ...['FCALL', 'onetrip_exec', 1, $soldSeat, 3, 'CHECK', 1, 'ABSENT', 3, 'SET', 1, 'second']);
    }
} catch (RedisException | RedisClusterException) {
    $result = false;
}
echo json_encode([
    'hasFailed' => $result === false,
    'lastError' => $client->getLastError(),
    'seconds' => microtime(true) - $startTime,
    'laterReplies' => [$client->set($freeSeat, 'third', ['nx']), $client->set($soldSeat, 'third', ['nx']), $client->get($soldSeat)],
]);
