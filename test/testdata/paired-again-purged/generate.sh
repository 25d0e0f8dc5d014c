#!/bin/bash
# generate.sh BIN_DIR, in an empty folder: has 49c67af begin to pair a folder with a vault that lacks its erased purge.
set -eu
export PATH=$1:$PATH KEYSTEAD_PASSPHRASE_FILE=$PWD/passphrase KEYSTEAD_NO_PROMPT=1 KEYSTEAD_NETWORK=servers-only
echo 'correct horse' >passphrase
on() { HOME=$PWD/$1 KEYSTEAD_DIR=$PWD/$1/vault XDG_STATE_HOME=$PWD/$1/state "${@:2}"; }
keystead-server cluster --relays 1 --mailboxes 1 --dir servers &>/dev/null &
servers_pid=$!
trap 'kill "$servers_pid"' EXIT
until [[ -s servers/servers.json ]]; do sleep 0.1; done

invite() { : >code; on "$1" exec keystead invite --yes >code & sponsor=$!; until [[ -s code ]]; do sleep 0.1; done; }
rounds() { for _ in 1 2 3 4; do on laptop keystead sync || true; on phone keystead sync || true; done; }

on laptop keystead init --name laptop --servers servers/servers.json >paper-key
on laptop keystead set mail <<<kept
invite laptop; on phone keystead join --name phone <code; wait $sponsor
# Nothing that the phone keeps is later than this edit, but its checkpoint.
on laptop keystead set bank <<<dead
on laptop keystead backup old.backup
on laptop keystead purge bank --yes
rounds
on new keystead recover --backup old.backup --yes --name new <paper-key
on new keystead set wallet <<<never-seen

# The join is killed just after it has renamed the new store into place.
invite new; : >trace
on phone exec strace -f -o trace -P "$PWD/phone/vault/vault.db.new" -e trace=renameat -e inject=renameat:delay_exit=20s keystead join --name phone-2 <code & tracer=$!
until grep -q renameat trace; do sleep 0.1; done
sleep 1; kill -KILL "$(pgrep -P "$tracer")" $tracer; kill $sponsor; wait $tracer $sponsor || true
date -u +%FT%TZ >made
zip -qr0 - {new,phone}/vault paper-key made -x '*.sock' | zstd -19 >data.zip.zst
