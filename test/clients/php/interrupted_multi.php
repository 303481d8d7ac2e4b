<?php
// Usage: php interrupted_multi.php SEAT HOST PORT [FAULT_COMMAND...]
// Holds a sold seat with RedisCluster, whose connection breaks between CHECK and SET. Prints a message if the seat is overwritten.
// FAULT_COMMAND breaks the connection by killing the master, which must not be at HOST and PORT.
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
if ($argc > 4) {
    exec(implode(' ', array_map('escapeshellarg', array_slice($argv, 4))), result_code: $status);
    if ($status !== 0) {
        throw new RuntimeException("the fault command exited with status $status");
    }
    usleep(500_000); // The other nodes now show a substitute.
    $control = new RedisCluster(null, ["$host:$port"], TIMEOUT_SECONDS, TIMEOUT_SECONDS);
} elseif ($control->rawCommand('CLIENT', 'KILL', 'ID', $connectionId) !== 1) {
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
