#!/bin/bash
# generate.sh BIN_DIR, in an empty folder: pairs folders again with the programs of f97c062, and kills them part-way.
set -eu
export PATH=$1:$PATH KEYSTEAD_PASSPHRASE_FILE=$PWD/passphrase KEYSTEAD_NO_PROMPT=1
echo 'correct horse' >passphrase
on() { HOME=$PWD/$1 KEYSTEAD_DIR=$PWD/$1/vault XDG_STATE_HOME=$PWD/$1/state "${@:2}"; }
keystead-server cluster --relays 1 --mailboxes 0 --dir servers &>/dev/null &
servers_pid=$!
trap 'kill "$servers_pid"' EXIT
until [[ -s servers/servers.json ]]; do sleep 0.1; done

invite() { : >code; on laptop exec keystead invite --yes >code & sponsor=$!; until [[ -s code ]]; do sleep 0.1; done; }
pair() { invite; on "$1" keystead join --name "$2" <code; wait $sponsor; }
# cut FOLDER NAME enter|exit: kills `join` just before or just after it renames the new store into place.
cut() {
  invite; : >trace
  on "$1" exec strace -f -o trace -P "$PWD/$1/vault/vault.db.new" -e trace=renameat -e "inject=renameat:delay_$3=20s" keystead join --name "$2" <code & tracer=$!
  until grep -q renameat trace; do sleep 0.1; done
  sleep 1; kill -KILL "$(pgrep -P "$tracer")" $tracer; kill $sponsor; wait $tracer $sponsor || true
}

on laptop keystead init --name laptop --servers servers/servers.json >paper-key
on laptop keystead set bank <<<old
echo codes >codes; on laptop keystead attach bank codes
for folder in after twice later reader; do pair $folder $folder; done
pair later later-2
for folder in after twice later; do on $folder keystead set "only/$folder" <<<here; done
pair reader reader-2
on laptop keystead set only/reader <<<here
on laptop exec keystead daemon & daemon=$!
until on reader keystead get only/reader; do on reader keystead sync || true; done
kill $daemon; wait $daemon || true
cut after after-2 exit
cut twice twice-2 exit
cut twice twice-3 exit
cut later later-3 exit
cut reader reader-3 exit
date -u +%FT%TZ >made
zip -qr0 - laptop/vault {after,twice,later,reader}/vault paper-key made -x '*.sock' | zstd -19 >data.zip.zst
