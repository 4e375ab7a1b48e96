version: "2"
run:
  build-tags: [planted, scenarios]
linters:
  default: standard
  enable: [copyloopvar, misspell, usestdlibvars, wastedassign]
  settings:
    staticcheck:
      checks: [all, -QF*, -ST1000, -ST1003, -ST1016, -ST1020, -ST1021, -ST1022]
  exclusions:
    generated: strict
    presets: [std-error-handling]
    rules:
      - { path: _test\.go, linters: [errcheck] }
      - { text: "s2.Encode is deprecated", linters: [staticcheck] } # it is part of the format
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
