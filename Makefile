# make            builds bin/keystead and bin/keystead-server for this machine
# make dist       builds a release in dist/; the .deb files need dpkg-deb
# make extension  builds only the browser extension there
# make cross      checks that everything compiles for every platform
export CGO_ENABLED := 0
export GOARM := 6
export SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct 2>/dev/null)

VERSION := $(shell sed -n 's/^const Number = "\(.*\)"$$/\1/p' internal/release/release.go)
DIST ?= dist
BROTLI_QUALITY ?= 9
SUFFIX_DAYS ?= 120
PLATFORMS ?= linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64 windows-arm64
MOBILE := android-arm64 android-arm android-amd64 ios-arm64
PROGRAMS := keystead keystead-server

# A Windows process cannot start itself again with the setting that overwrites freed memory, so it is built in.
wipe = -X runtime.godebugDefault=clobberfree=1
build = go build -tags webapp -trimpath -ldflags '-s -w$(if $(filter windows,$(or $(os),$(shell go env GOOS))), $(wipe))'
os = $(word 1,$(subst -, ,$*))
arch = $(word 2,$(subst -, ,$*))
target = GOOS=$(os) GOARCH=$(arch)

.PHONY: all wasm dist dist-start suffixes extension cross browser clean

all: wasm
	$(build) -o bin/ $(PROGRAMS:%=./cmd/%)

# The browser's device, which the tag webapp embeds in keystead. A quality of 11 is an eighth smaller, and takes minutes, so only a release has it.
wasm:
	GOOS= GOARCH= go run ./packaging/wasm -quality $(BROTLI_QUALITY) internal/app/webapp/built

dist: BROTLI_QUALITY = 11
dist: suffixes extension $(PLATFORMS:%=dist-%) $(patsubst linux-%,deb-%,$(filter linux-%,$(PLATFORMS)))
	cd $(DIST) && shasum -a 256 keystead* NOTICES > SHA256SUMS

# An old Public Suffix List takes a provider's customers for one site. The age counts from the commit, so a release can be built again.
suffixes:
	GOOS= GOARCH= go run ./packaging/suffixes -days $(SUFFIX_DAYS)

dist-start: wasm
	mkdir -p $(DIST)
	rm -f $(DIST)/keystead* $(DIST)/SHA256SUMS
	packaging/notices > $(DIST)/NOTICES

extension: dist-start
	GOOS= GOARCH= go run ./packaging/extension $(DIST)

dist-%: dist-start
	for p in $(PROGRAMS); do \
		$(target) $(build) -o $(DIST)/$$p-$*$(if $(filter windows,$(os)),.exe) ./cmd/$$p || exit; \
	done

deb-%: dist-linux-%
	packaging/deb $(DIST) $* $(VERSION)

cross: $(PLATFORMS:%=cross-%) $(MOBILE:%=mobile-%) browser

cross-%:
	$(target) go build -trimpath $(PROGRAMS:%=./cmd/%)

# The library alone: linking an app needs the platform's SDK.
mobile-%:
	$(target) go build -trimpath . ./mobile

# The device for a browser, which has a store of its own. Templates could make the linker keep every method.
browser:
	GOOS=js GOARCH=wasm go build -trimpath -o /dev/null ./cmd/keystead-wasm
	! GOOS=js GOARCH=wasm go list -deps ./cmd/keystead-wasm | grep -e bbolt -e text/template

clean:
	rm -rf bin dist internal/app/webapp/built
