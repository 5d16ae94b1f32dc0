# Run from tools/, whose module pins the plugins: see api/api.go.
version: v2
plugins:
  - local: [go, tool, protoc-gen-go]
    out: ..
    opt: module=kestrel.example/kestrel
  - local: [go, tool, protoc-gen-connect-go]
    out: ..
    opt: module=kestrel.example/kestrel
