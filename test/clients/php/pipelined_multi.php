<?php
// Usage: php pipelined_multi.php MULTI|FCALL HOST PORT
// Holds a sold seat inside pipeline(). Prints a message unless the library reports the failure.
declare(strict_types=1);

const TIMEOUT_SECONDS = 10;
[, $method, $host, $port] = $argv;

$client = new Redis();
$client->connect($host, (int) $port, TIMEOUT_SECONDS, null, 0, TIMEOUT_SECONDS);
$seat = "seat:$method";
while (!$client->set($seat, 'sold')) {
    $client->clearLastError();
}

try {
    $result = match ($method) {
        'MULTI' => $client->pipeline()->multi()->rawCommand('CHECK', $seat, 'ABSENT')->set($seat, 'held')->exec()->exec(),
        'FCALL' => $client->pipeline()->rawCommand('FCALL', 'onetrip_exec', 1, $seat, 3, 'CHECK', 1, 'ABSENT', 3, 'SET', 1, 'held')->exec(),
    };
} catch (RedisException) {
    $result = false;
}
if (!str_starts_with($client->getLastError() ?? '', 'CHECKFAILED')) {
    echo 'the result is ', json_encode($result), ' and the last error ', json_encode($client->getLastError()), ", expected CHECKFAILED\n";
}
