# The trusted roles of one machine, from an unpacked release. It has not been run under Docker; see docs/operating.md.
#
# Give each role a folder of its name beside this file, owned by user 10001, with pool.toml, the model, and its own key as
# node.key. Then name those that this machine holds:
#
#   docker compose up --build --detach gateway auditor verifier

x-node: &node
  build: { context: .., dockerfile: deploy/Dockerfile }
  # Nodes listen on the ports in the pool file, and a gateway has to see its clients' own addresses.
  network_mode: host
  init: true
  restart: unless-stopped
  # A node finishes its answers before it exits: HEARTHMESH_DRAIN_S, and 20 s more at most.
  stop_grace_period: 330s
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]
  ulimits: { nofile: 65536 }
  environment: &files
    HEARTHMESH_POOL: /etc/hearthmesh/pool.toml
    HEARTHMESH_KEY_FILE: /etc/hearthmesh/node.key
    HEARTHMESH_DATA_DIR: /var/lib/hearthmesh

# A node writes to its own folder too: later editions of the pool file, and a verifier's pin of the ledger.
services:
  gateway:
    <<: *node
    command: [gateway]
    volumes: ["./gateway:/etc/hearthmesh", "gateway:/var/lib/hearthmesh"]
    environment:
      <<: *files
      # Passed on if set, as in a file .env here.
      HEARTHMESH_TLS_CERT:
      HEARTHMESH_TLS_KEY:
      HEARTHMESH_HTTP:
  auditor:
    <<: *node
    command: [auditor]
    volumes: ["./auditor:/etc/hearthmesh", "auditor:/var/lib/hearthmesh"]
  verifier:
    <<: *node
    command: [verifier]
    volumes: ["./verifier:/etc/hearthmesh", "verifier:/var/lib/hearthmesh"]
  relay:
    <<: *node
    command: [relay]
    volumes: ["./relay:/etc/hearthmesh"]

volumes:
  gateway:
  auditor:
  verifier:
