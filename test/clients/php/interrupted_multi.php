<?php
// Usage: php interrupted_multi.php SEAT HOST PORT
// Holds a sold seat with RedisCluster, whose connection breaks between CHECK and SET. Prints a message if the seat is overwritten.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
[, $seat, $host, $port] = $argv;

$client = new RedisCluster(null, ["$host:$port"], TIMEOUT_SECONDS, TIMEOUT_SECONDS);
while (!$client->set($seat, 'sold')) {
    usleep(10_000);
}
preg_match('/^id=(\d+) .*laddr=(\S+):(\d+) /', $client->rawCommand($seat, 'CLIENT', 'INFO'), $fields);
[, $connectionId, $masterHost, $masterPort] = $fields;
$control = new Redis();
$control->connect($masterHost, (int) $masterPort, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);

$client->multi();
$client->rawCommand($seat, 'CHECK', $seat, 'ABSENT');
if ($control->rawCommand('CLIENT', 'KILL', 'ID', $connectionId) !== 1) {
    throw new RuntimeException("CLIENT KILL found no connection $connectionId");
}
try {
    $client->set($seat, 'held');
    $client->exec();
} catch (RedisClusterException | RedisException) {
    // The transaction has to fail, in any way.
}
while (($value = $control->get($seat)) === false) {
    usleep(10_000);
}
if ($value !== 'sold') {
    echo "the seat is '$value', expected 'sold'\n";
}
