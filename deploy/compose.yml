# The trusted roles of one machine, from an unpacked release. It has not been run under Docker; see docs/operating.md.
#
# Give each role a folder of its name beside this file, owned by user 10001, with pool.toml, the model, and its own key as
# node.key. Then name those that this machine holds:
#
#   docker compose up --build --detach gateway auditor verifier
#
# Docker starts no container that asks for a card which the host lacks. So on a machine with cards, name auditor-nvidia or
# auditor-vulkan in the place of auditor, and likewise for the gateway.
#
# In a pool made with `init --acme`, the gateway needs port 443, which its user may not open. Allow that on the host with
# `sysctl net.ipv4.ip_unprivileged_port_start=443`.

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

# Needs NVIDIA's container toolkit on the host.
x-nvidia: &nvidia
  profiles: [nvidia]
  deploy: { resources: { reservations: { devices: [{ driver: nvidia, count: all, capabilities: [gpu] }] } } }

# For AMD's and Intel's. Set RENDER_GID, as in a file .env here, to the number that `getent group render` gives.
x-vulkan: &vulkan
  profiles: [vulkan]
  build: { context: .., dockerfile: deploy/Dockerfile, args: { DRIVERS: libvulkan1 mesa-vulkan-drivers } }
  devices: ["/dev/dri:/dev/dri"]
  group_add: ["${RENDER_GID:-render}"]

# A node writes to its own folder too: later editions of the pool file, and a verifier's pin of the ledger.
services:
  gateway: &gateway
    <<: *node
    command: [gateway]
    volumes: ["./gateway:/etc/hearthmesh", "gateway:/var/lib/hearthmesh"]
    environment:
      <<: *files
      # Passed on if set, as in a file .env here.
      HEARTHMESH_TLS_CERT:
      HEARTHMESH_TLS_KEY:
      HEARTHMESH_HTTP:
  auditor: &auditor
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
  gateway-nvidia: { <<: [*nvidia, *gateway] }
  gateway-vulkan: { <<: [*vulkan, *gateway] }
  auditor-nvidia: { <<: [*nvidia, *auditor] }
  auditor-vulkan: { <<: [*vulkan, *auditor] }

volumes:
  gateway:
  auditor:
  verifier:
