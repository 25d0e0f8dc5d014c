#!/bin/bash
# generate.sh BIN_DIR, in an empty folder: has 49c67af pair a folder again whose attic has a record with attachments.
set -eu
export PATH=$1:$PATH KEYSTEAD_PASSPHRASE_FILE=$PWD/passphrase KEYSTEAD_NO_PROMPT=1 KEYSTEAD_NETWORK=servers-only
echo 'correct horse' >passphrase
on() { HOME=$PWD/$1 KEYSTEAD_DIR=$PWD/$1/vault XDG_STATE_HOME=$PWD/$1/state "${@:2}"; }
keystead-server cluster --relays 1 --mailboxes 1 --dir servers &>/dev/null &
servers_pid=$!
trap 'kill "$servers_pid"' EXIT
until [[ -s servers/servers.json ]]; do sleep 0.1; done

pair() {
  : >code; on "$1" exec keystead invite --yes >code & sponsor=$!
  until [[ -s code ]]; do sleep 0.1; done
  on "$2" keystead join --name "$3" <code; wait $sponsor
}
rounds() { for _ in 1 2 3 4; do on "$1" keystead sync || true; on "$2" keystead sync || true; done; }

on laptop keystead init --name laptop --servers servers/servers.json >paper-key
on laptop keystead set bank <<<purged
echo 'recovery codes' >codes.txt; on laptop keystead attach bank codes.txt
pair laptop phone phone
on laptop keystead purge bank --yes
rounds laptop phone
on laptop keystead backup late.backup
on new keystead recover --backup late.backup --yes --name new <paper-key
pair new phone phone-2
rounds new phone
date -u +%FT%TZ >made
zip -qr0 - phone/vault paper-key made -x '*.sock' | zstd -19 >data.zip.zst
