#!/bin/bash
# generate.sh COMMIT, in the folder that is to have the data, in a checkout with its history: runs that commit's programs.
set -eu
here=$PWD work=$(mktemp -d) mailbox=
trap 'kill $mailbox 2>/dev/null || true; rm -rf "$work"' EXIT
mkdir "$work"/{source,out}
git -C ../../.. archive "$1" | tar -x -C "$work/source"
go build -C "$work/source" -trimpath -o "$work/bin/" ./cmd/keystead ./cmd/keystead-server
PATH=$work/bin:$PATH
cd "$work/out"
echo 'correct horse' >../passphrase
on() {
	KEYSTEAD_DIR=$PWD/$1/vault XDG_STATE_HOME=$work/state-$1 KEYSTEAD_NETWORK=servers-only KEYSTEAD_PASSPHRASE_FILE=../passphrase keystead "${@:2}"
}
first_line() { until grep -s . "$1"; do sleep 0.1; done; }
serve() {
	rm -f ../line
	keystead-server mailbox --dir mailbox --listen "$1" >../line &
	mailbox=$!
	first_line ../line
}
stop() { kill $mailbox && wait $mailbox; }

serve 127.0.0.1:0
keystead-server list add servers.json mailbox <../line
keystead-server list keygen ../publisher.key
keystead-server list sign servers.json --key ../publisher.key

on laptop init --name laptop --servers servers.json >paper-key
printf bank-1 | on laptop set bank
on laptop invite --yes >../code &
first_line ../code | on phone join --name phone
wait $!
on laptop sync
on phone sync

printf bank-2 | on laptop set bank
on laptop sync || test $? = 4
stop
serve "$(grep -o '127.0.0.1:[0-9]*' servers.json)" # So the store has a table as well as a log.
printf 'recovery codes' | on laptop attach bank - --name codes
on laptop sync || test $? = 4
on laptop bundle write laptop.bundle
on laptop backup backup
stop
date -u +%Y-%m-%dT%H:%M:%SZ >made
zip -qr0 - . -x '*.sock' | zstd -19 --long=26 >"$here/data.zip.zst"
