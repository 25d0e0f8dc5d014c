# make          builds bin/keystead and bin/keystead-server for this machine
# make dist     builds a release in dist/; the .deb files need dpkg-deb
# make cross    checks that everything compiles for every platform
export CGO_ENABLED := 0
export GOARM := 6
export SOURCE_DATE_EPOCH ?= $(shell git log -1 --format=%ct 2>/dev/null)

# v1.2.3 gives 1.2.3, and four commits later 1.2.3+4.gabcdef0.
VERSION ?= $(or $(shell git describe --tags --match 'v[0-9]*' 2>/dev/null | sed -E 's/^v//; s/-([0-9]+)-g/+\1.g/; s/-/~/g'), \
	$(shell git log -1 --date=format:%Y%m%d%H%M --format=0.0.0+%cd.g%h 2>/dev/null),0.0.0)
DIST ?= dist
PLATFORMS ?= linux-amd64 linux-arm64 linux-arm darwin-amd64 darwin-arm64 windows-amd64 windows-arm64
MOBILE := android-arm64 android-arm android-amd64 ios-arm64
PROGRAMS := keystead keystead-server

build = go build -trimpath -ldflags '-s -w -X main.version=$(VERSION)'
os = $(word 1,$(subst -, ,$*))
arch = $(word 2,$(subst -, ,$*))
target = GOOS=$(os) GOARCH=$(arch)

.PHONY: all dist dist-start cross clean

all:
	$(build) -o bin/ $(PROGRAMS:%=./cmd/%)

dist: $(PLATFORMS:%=dist-%) $(patsubst linux-%,deb-%,$(filter linux-%,$(PLATFORMS)))
	cd $(DIST) && shasum -a 256 keystead* NOTICES > SHA256SUMS

dist-start:
	mkdir -p $(DIST)
	rm -f $(DIST)/keystead* $(DIST)/SHA256SUMS
	packaging/notices > $(DIST)/NOTICES

dist-%: dist-start
	for p in $(PROGRAMS); do \
		$(target) $(build) -o $(DIST)/$$p-$*$(if $(filter windows,$(os)),.exe) ./cmd/$$p || exit; \
	done

deb-%: dist-linux-%
	packaging/deb $(DIST) $* $(VERSION)

cross: $(PLATFORMS:%=cross-%) $(MOBILE:%=mobile-%)

cross-%:
	$(target) go build -trimpath $(PROGRAMS:%=./cmd/%)

# The library alone: linking an app needs the platform's SDK.
mobile-%:
	$(target) go build -trimpath . ./mobile

clean:
	rm -rf bin dist
