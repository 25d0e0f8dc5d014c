#!/bin/bash
# generate.sh, in this folder of a checkout with its history: tells the stories of stories_test.go to the library of a275872.
set -eu
here=$PWD source=$(mktemp -d)
trap 'rm -rf "$source"' EXIT
git -C ../../.. archive a275872 | tar -x -C "$source"
cp ../release-5/generate_test.go stories_test.go "$source/test"
OUT=$source/out go test -C "$source" -trimpath -run '^TestGenerate$' ./test
cd "$source/out"
zip -qr0 - . -x '*.sock' | zstd -19 --long=26 >"$here/data.zip.zst"
