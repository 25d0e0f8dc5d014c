#!/bin/bash
# generate.sh, in this folder of a checkout with its history: tells the stories of 0.6.0 to the library of df25c20b.
set -eu
here=$PWD source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../../.. archive df25c20b | tar -x -C "$source"
cp ../release-5/generate_test.go ../release-6/stories_test.go "$source/test"
sed -i -E "s/phone.Renew\((.*), false\)/phone.RenewAnyway(\1)/" "$source/test/generate_test.go" # That release asks for a sync first.
OUT=$source/out go test -C "$source" -trimpath -run '^TestGenerate$' ./test
cd "$source/out"
zip -qr0 - . -x '*.sock' | zstd -19 --long=26 >"$here/data.zip.zst"
