#!/bin/bash
# Runs the shell blocks of docs/operations.md as written, on seven network namespaces and one for the
# workstation. Each machine has its own /etc, /usr/local/bin and /var/lib. Needs root, iproute2 and redis-cli.
#
#   scripts/walk-operations.sh [SCRIPT]   # SCRIPT runs afterwards, in the same shell as the blocks
#
# This script also stands in for ssh, sudo and systemctl, through links with those names. Its systemctl
# applies the unit's commands, user, descriptor limit, restarts and read-only file system, and nothing else.
set -euo pipefail

read_unit() { sed -n "s/^$1=//p" /etc/systemd/system/onetrip@.service | sed "s/%i/$node/g"; }

run_service() {
  local user state=/var/lib/$(read_unit StateDirectory)
  user=$(read_unit User)
  install -d -m 755 "${state%/*}"
  install -d -m "$(read_unit StateDirectoryMode)" -o "$user" -g "$user" "$state"
  mount --bind "$state" "$state"
  for path in / /etc /usr/local/bin /var/lib; do mount -o remount,bind,ro "$path"; done
  umask "$(read_unit UMask)"
  ulimit -n "$(read_unit LimitNOFILE)" || true # A container may allow less.
  local launch="setpriv --reuid $user --regid $user --clear-groups --no-new-privs" child is_stopping=
  trap 'is_stopping=yes; kill $child' TERM
  cd /
  while [ -z "$is_stopping" ]; do
    { $launch $(read_unit ExecStartPre) && exec $launch $(read_unit ExecStart); } &
    child=$!
    wait $child && return
    [ -n "$is_stopping" ] || sleep "$(read_unit RestartSec)"
  done
  wait $child
}

run_systemctl() {
  node=${*: -1} && node=${node#onetrip@}
  local pid_file=$WALK_DIRECTORY/$node/service.pid
  if [[ $1 =~ stop|restart && -e $pid_file ]]; then
    kill "$(cat "$pid_file")"
    flock "$pid_file" rm "$pid_file"
  fi
  if [[ $1 =~ start|enable && ! -e $pid_file ]]; then
    exec 3>"$pid_file" && flock 3
    unshare --mount "$WALK_DIRECTORY/bin/service" "$node" </dev/null &>>"$WALK_DIRECTORY/$node/log" &
    echo $! >&3
  fi
}

case ${0##*/} in
ssh) exec nsenter --net --mount --target "$(cat "$WALK_DIRECTORY/${1%%.*}/machine.pid")" bash -c "${*:2}" ;;
sudo) exec "$@" ;;
systemctl) run_systemctl "$@" && exit ;;
service) node=$1 && run_service && exit ;;
esac

cd "$(dirname "$0")/.."
export WALK_DIRECTORY=$(mktemp -d)
prefix=walk$$ machines="workstation $(sed -n 's/^NODES="\(.*\)"/\1/p' docs/operations.md) ${EXTRA_NODES:-}"
domain=$(sed -n 's/^DOMAIN=//p' docs/operations.md)

remove_machines() {
  for machine in $machines switch; do
    ip netns pids "$prefix-$machine" | xargs -r kill -KILL || true
    ip netns delete "$prefix-$machine" || true
  done
  rm -rf "$WALK_DIRECTORY"
}
trap remove_machines EXIT

mkdir "$WALK_DIRECTORY/bin"
for name in ssh sudo systemctl service; do ln -s "$PWD/scripts/walk-operations.sh" "$WALK_DIRECTORY/bin/$name"; done
ip netns add "$prefix-switch"
ip -n "$prefix-switch" link add name bridge0 up type bridge
index=0
for machine in $machines; do
  echo "192.0.2.$((++index)) $machine.$domain" >>"$WALK_DIRECTORY/hosts"
  ip netns add "$prefix-$machine"
  ip -n "$prefix-switch" link add name "port$index" up master bridge0 type veth peer name eth0 netns "$prefix-$machine"
  ip -n "$prefix-$machine" address add "192.0.2.$index/24" dev eth0
  ip -n "$prefix-$machine" link set eth0 up
  ip -n "$prefix-$machine" link set lo up
done
for machine in $machines; do
  root=$WALK_DIRECTORY/$machine
  mkdir -p "$root"/{etc/systemd/system,usr/local/bin,var/lib}
  cp -a /etc/{passwd,group,login.defs,nsswitch.conf,ld.so.cache,alternatives} "$root/etc"
  cp "$WALK_DIRECTORY/hosts" "$root/etc"
  # 'ip netns exec' also creates a mount namespace.
  ip netns exec "$prefix-$machine" bash -c "
    for path in /usr/local/bin /var/lib /etc; do mount --bind $root\$path \$path; done
    echo \$\$ >$root/machine.pid && exec sleep infinity" &
  disown
  until [ -s "$root/machine.pid" ]; do sleep 0.1; done
done

sed -n '/^```sh$/,/^```$/{/^```/!p}' docs/operations.md | cat - "${1:-/dev/null}" >"$WALK_DIRECTORY/steps.sh"
export GOCACHE=$(go env GOCACHE) GOMODCACHE=$(go env GOMODCACHE) GOFLAGS=-buildvcs=false
HOME=$WALK_DIRECTORY/workstation PATH=$WALK_DIRECTORY/bin:$PATH \
  "$WALK_DIRECTORY/bin/ssh" workstation "cd '$PWD' && bash -ev -o pipefail $WALK_DIRECTORY/steps.sh" ||
  { tail -n 20 "$WALK_DIRECTORY"/*/log && exit 1; }
echo "every step succeeded"
