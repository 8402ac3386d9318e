# The client sends a fixed `:authority`

**Found by** a model, from public bug reports.

**Scripts** `client_sends_fixed_authority`.

**Symptom** Every gRPC request had `:authority: nestsig.internal`, so a proxy that routes by host answered 404.

**Cause** `create_endpoint` set a constant origin, since it does not know the target.

**Fix** `create_channel` sets the origin to the target's address, for clients, approvers and gRPC links alike.

**Cost** A proxy rule that matches `nestsig.internal` needs the real host.

**Tests** `channel_sends_target_address_as_authority` in `nestsig-tls` reads the header at an HTTP/2 server. The script passes through nginx 1.22.1.
