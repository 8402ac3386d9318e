# The tree of topologies/custody.toml, with one container per process. One user holds every key, and the
# witnesses share their signers' host, so use it only to try nestsig.
# docs/test-clusters.md has the commands.
name: nestsig

x-container: &container
  image: nestsig
  pull_policy: never
  user: ${NESTSIG_USER:?set it to the UID:GID that owns ./data}
  read_only: true
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

# Signers, groups and witnesses record freezes, cordons and checkpoints in their volumes, which must be writable.
x-node: &node
  <<: *container
  restart: unless-stopped
  ulimits: { memlock: 8388608 }

services:
  setup:
    <<: *container
    profiles: [tools]
    network_mode: none
    # Processes take the hosts in this order.
    command: >-
      nestsig dev layout --topology custody.toml --output-dir data
      --hosts coordinator,witness-1,witness-2,compliance,team-a,team-b,desk,ops
      --hosts compliance-1,compliance-2,ops-1,ops-2,ops-3,team-a-1,team-a-2,team-b-1,team-b-2,team-b-3
      --hosts store-witness-1,store-witness-2,store-witness-3,store-witness-4
    volumes:
      - ./data:/var/lib/nestsig/data
      - ../../topologies/custody.toml:/var/lib/nestsig/custody.toml:ro
  client:
    <<: *container
    profiles: [tools]
    command: nestsig sign --cluster cluster.json --tree custody --channel 7 --message 68656c6c6f
    volumes: ["./data/client:/var/lib/nestsig:ro"]

  coordinator:
    <<: *node
    command: nestsig coordinator --config coordinator/coordinator.0/config.toml
    volumes: ["./data/hosts/coordinator:/var/lib/nestsig"]
  witness-1:
    <<: *node
    command: nestsig-signer witness --config witness/witness-1.0/config.toml
    volumes: ["./data/hosts/witness-1:/var/lib/nestsig"]
  witness-2:
    <<: *node
    command: nestsig-signer witness --config witness/witness-2.0/config.toml
    volumes: ["./data/hosts/witness-2:/var/lib/nestsig"]
  compliance:
    <<: *node
    command: nestsig group --config group/compliance.0/config.toml
    volumes: ["./data/hosts/compliance:/var/lib/nestsig"]
  team-a:
    <<: *node
    command: nestsig group --config group/team-a.0/config.toml
    volumes: ["./data/hosts/team-a:/var/lib/nestsig"]
  team-b:
    <<: *node
    command: nestsig group --config group/team-b.0/config.toml
    volumes: ["./data/hosts/team-b:/var/lib/nestsig"]
  desk:
    <<: *node
    command: nestsig group --config group/desk.0/config.toml
    volumes: ["./data/hosts/desk:/var/lib/nestsig"]
  ops:
    <<: *node
    command: nestsig group --config group/ops.0/config.toml
    volumes: ["./data/hosts/ops:/var/lib/nestsig"]
  compliance-1:
    <<: *node
    command: nestsig-signer signer --config signer/compliance-1.0/config.toml
    volumes: ["./data/hosts/compliance-1:/var/lib/nestsig"]
  compliance-2:
    <<: *node
    command: nestsig-signer signer --config signer/compliance-2.0/config.toml
    volumes: ["./data/hosts/compliance-2:/var/lib/nestsig"]
  ops-1:
    <<: *node
    command: nestsig-signer signer --config signer/ops-1.0/config.toml
    volumes: ["./data/hosts/ops-1:/var/lib/nestsig"]
  ops-2:
    <<: *node
    command: nestsig-signer signer --config signer/ops-2.0/config.toml
    volumes: ["./data/hosts/ops-2:/var/lib/nestsig"]
  ops-3:
    <<: *node
    command: nestsig-signer signer --config signer/ops-3.0/config.toml
    volumes: ["./data/hosts/ops-3:/var/lib/nestsig"]
  team-a-1:
    <<: *node
    command: nestsig-signer signer --config signer/team-a-1.0/config.toml
    volumes: ["./data/hosts/team-a-1:/var/lib/nestsig"]
  team-a-2:
    <<: *node
    command: nestsig-signer signer --config signer/team-a-2.0/config.toml
    volumes: ["./data/hosts/team-a-2:/var/lib/nestsig"]
  team-b-1:
    <<: *node
    command: nestsig-signer signer --config signer/team-b-1.0/config.toml
    volumes: ["./data/hosts/team-b-1:/var/lib/nestsig"]
  team-b-2:
    <<: *node
    command: nestsig-signer signer --config signer/team-b-2.0/config.toml
    volumes: ["./data/hosts/team-b-2:/var/lib/nestsig"]
  team-b-3:
    <<: *node
    command: nestsig-signer signer --config signer/team-b-3.0/config.toml
    volumes: ["./data/hosts/team-b-3:/var/lib/nestsig"]
  store-witness-1:
    <<: *node
    command: nestsig-signer witness --config witness/store-witness-1.0/config.toml
    volumes: ["./data/hosts/store-witness-1:/var/lib/nestsig"]
  store-witness-2:
    <<: *node
    command: nestsig-signer witness --config witness/store-witness-2.0/config.toml
    volumes: ["./data/hosts/store-witness-2:/var/lib/nestsig"]
  store-witness-3:
    <<: *node
    command: nestsig-signer witness --config witness/store-witness-3.0/config.toml
    volumes: ["./data/hosts/store-witness-3:/var/lib/nestsig"]
  store-witness-4:
    <<: *node
    command: nestsig-signer witness --config witness/store-witness-4.0/config.toml
    volumes: ["./data/hosts/store-witness-4:/var/lib/nestsig"]
