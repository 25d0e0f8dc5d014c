#!/bin/bash
# generate.sh BIN_DIR, in an empty folder: pairs folders again with the programs of 49c67af, and kills them part-way.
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
on laptop keystead set junk <<<junk
echo codes >codes; on laptop keystead attach bank codes
on laptop keystead purge junk --yes
for folder in before after twice complete; do
  pair $folder $folder
  on $folder keystead set "only/$folder" <<<here
done
cut before before-2 enter
cut after after-2 exit
cut twice twice-2 exit
cut twice twice-3 exit
pair complete complete-2
date -u +%FT%TZ >made
zip -qr0 - laptop/vault {before,after,twice,complete}/vault paper-key made -x '*.sock' | zstd -19 >data.zip.zst
