#!/bin/bash
# generate.sh BIN_DIR, in an empty folder: removes devices with the programs of 49c67af.
set -eu
export PATH=$1:$PATH KEYSTEAD_PASSPHRASE_FILE=$PWD/passphrase KEYSTEAD_NO_PROMPT=1 KEYSTEAD_NETWORK=servers-only
echo 'correct horse' >passphrase
on() { HOME=$PWD/$1 KEYSTEAD_DIR=$PWD/$1/vault XDG_STATE_HOME=$PWD/$1/state keystead "${@:2}"; }
keystead-server cluster --relays 1 --mailboxes 0 --dir servers &>/dev/null &
servers_pid=$!
trap 'kill "$servers_pid"' EXIT
until [[ -s servers/servers.json ]]; do sleep 0.1; done

pair() { : >code; on laptop invite --yes >code & until [[ -s code ]]; do sleep 0.1; done; on "$1" join --name "$1" <code; wait $!; }
carry() { on "$1" bundle write bundle --force; on "$2" bundle read bundle; }
meet() { for _ in 1 2 3; do carry laptop nas; carry nas laptop; done; }

on laptop init --name laptop --servers servers/servers.json >paper-key
for path in bank mail junk; do on laptop set $path <<<old; done
for name in nas phone tablet stolen; do pair $name; done
meet

# An edit that only the NAS had in time, and one between two removals.
on phone set kept <<<early; carry phone nas; sleep 1
on laptop devices remove phone --yes
on laptop devices remove tablet --yes; sleep 1
on tablet set mail <<<between; carry tablet nas
on nas devices remove tablet --yes
meet

# Both erase all that.
on laptop purge junk --yes
for _ in 1 2; do meet; carry laptop stolen; carry nas stolen; carry stolen laptop; carry stolen nas; done

# A thief's later edit, which that release applied because he renewed a copy.
on laptop devices remove stolen --yes; sleep 1
cp -a stolen copy
on stolen set bank <<<evil; carry stolen nas; sleep 1
on copy renew --yes; carry copy nas
meet
for d in laptop nas; do [[ $(on $d get bank) == evil && $(on $d get mail) == between && $(on $d get kept) == early && -e $(echo $d/vault/attic-*) ]]; done
date -u +%FT%TZ >made
zip -qr0 - {laptop,nas}/vault paper-key made -x '*.sock' | zstd -19 >data.zip.zst
