version: "2"

run:
  tests: true
  timeout: 10m

linters:
  default: standard # errcheck, govet, ineffassign, staticcheck, unused
  enable:
    - asasalint
    - bidichk
    - bodyclose
    - copyloopvar
    - depguard
    - durationcheck
    - errorlint
    - gocheckcompilerdirectives
    - gocritic
    - gosec
    - intrange
    - makezero
    - misspell
    - nilnesserr
    - nolintlint
    - reassign
    - unconvert
    - usestdlibvars
    - wastedassign
  settings:
    depguard:
      rules:
        product:
          files: ["!$test", "!**/lab/**", "!**/cmd/keystead-lab/**"]
          deny:
            - pkg: keystead.example/keystead/lab
              desc: lying servers and the simulator must not ship in the product
            - pkg: math/rand$
              desc: use crypto/rand, or math/rand/v2 for jitter
    errcheck:
      exclude-functions:
        - fmt.Fprint
        - fmt.Fprintf
        - fmt.Fprintln
    errorlint:
      errorf: false # %v on purpose keeps an inner error out of the API
    gocritic:
      disabled-checks: [ifElseChain]
    gosec:
      excludes:
        - G101 # takes field names such as "password" for credentials
        - G104 # errcheck does this
        - G115 # flags every integer conversion
        - G117 # a vault has fields named "password"
        - G204 # running the owner's editor or command is a feature
        - G304 # so is opening the owner's files
        - G404 # jitter and simulations want seeded randomness
        - G602 # reports indexes that are in range
        - G702 # the taint rules count the owner's arguments as hostile
        - G703
        - G704
        - G705
        - G706
    nolintlint:
      require-explanation: true
      require-specific: true
  exclusions:
    rules:
      # Only a Close that ends a write can lose data, and those are checked.
      - linters: [errcheck]
        source: '^\s*defer .*\.Close\(\)'
      # Test fixtures use loose file modes and weak parameters on purpose.
      - linters: [gosec]
        path: _test\.go$

formatters:
  enable: [gofmt, goimports]
  settings:
    goimports:
      local-prefixes: [keystead.example/keystead]

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
