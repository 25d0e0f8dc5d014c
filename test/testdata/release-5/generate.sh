#!/bin/bash
# generate.sh, in this folder of a checkout with its history: runs generate_test.go on the library of 22f47cc.
set -eu
here=$PWD source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../.. archive 22f47cc | tar -x -C "$source"
cp generate_test.go ../../shown_test.go "$source"
OUT=$source/out go test -C "$source" -run '^TestGenerate$' .
cd "$source/out"
zip -qr0 - . -x '*.sock' | zstd -19 --long=26 >"$here/data.zip.zst"
