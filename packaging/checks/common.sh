#!/usr/bin/env bash
# What the checks in this folder share. They source it.
set -euo pipefail
work=$(mktemp -d)
cluster=

finish() {
	local jobs
	mapfile -t jobs < <(jobs -pr)
	((${#jobs[@]} == 0)) || kill "${jobs[@]}"
	wait
	rm -rf "$work"
}
trap finish EXIT

fail() {
	echo "${0##*/}: $*" >&2
	exit 1
}

await() {
	for _ in {1..300}; do
		[[ ! -s $1 ]] || return 0
		sleep 0.1
	done
	fail "$1 did not appear"
}

# start_cluster BIN DIR
start_cluster() {
	"$1/keystead-server" cluster --relays 2 --mailboxes 3 --dir "$2" >"$2.log" 2>&1 &
	cluster=$!
	await "$2/servers.json"
}

stop_cluster() {
	kill "$cluster"
	wait "$cluster" || fail "the cluster did not stop cleanly"
}

# pair_and_sync BIN DIR
pair_and_sync() {
	local bin=$1 dir=$2 invite
	mkdir "$dir"
	echo "a passphrase for this check only" | install -m600 /dev/stdin "$dir/passphrase"
	on() {
		HOME=$dir XDG_STATE_HOME=$dir/state KEYSTEAD_DIR=$dir/$1 KEYSTEAD_PASSPHRASE_FILE=$dir/passphrase \
			KEYSTEAD_NETWORK=no-discovery,no-punching timeout 60 "$bin/keystead" "${@:2}"
	}
	start_cluster "$bin" "$dir/cluster"
	on laptop init --name laptop --servers "$dir/cluster/servers.json" >"$dir/paper-key"
	echo first | on laptop set mail
	on laptop invite --yes >"$dir/code" &
	invite=$!
	await "$dir/code"
	head -1 "$dir/code" | on phone join --name phone --servers "$dir/cluster/servers.json"
	wait "$invite"
	[[ $(on phone get mail) == first ]] || fail "the new device lacks the vault"

	# The two are never online together from here on, so this goes by mailbox.
	echo second | on phone set bank
	[[ $(on phone sync --timeout 3s 2>&1) == *"still local-only"* ]] || fail "an edit that no other device has is not local-only"
	on laptop sync
	[[ $(on laptop get bank) == second ]] || fail "the edit did not arrive"
	on phone sync

	head -c 3000000 /dev/urandom >"$dir/file"
	on phone attach bank "$dir/file"
	on phone sync --timeout 50s || (($? == 4)) # It is deposited, and local-only until the laptop has it.
	on laptop sync --timeout 50s
	on laptop attachment get bank file "$dir/copy"
	cmp "$dir/file" "$dir/copy"
	stop_cluster
}
