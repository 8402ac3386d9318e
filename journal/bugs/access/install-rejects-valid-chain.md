# Two kinds of valid certificate chains are refused

**Found by** a model, from public bug reports.

**Scripts** `rejects_sha512_ecdsa_issuer`, `rejects_critical_policy_extension`.

**Symptom** `certificate install` refuses a chain in which an ECDSA issuer signs with SHA-512, or an intermediate CA marks `certificatePolicies` as critical.
OpenSSL accepts both.

**Cause** The ring provider has no ECDSA verifier with SHA-512. webpki processes no policies, so it must refuse that extension when it is critical.

**Fix** Both are **open**. Acceptance needs another ECDSA implementation, or policy validation of our own, in every peer's handshake. Neither is a small change.
The manual now states both limits, and the error lists the extensions that may be critical instead of `UnsupportedCriticalExtension`.
It still does not identify the certificate. The scripts ask only for such a statement or error.

**Tests** The scenario `install_rejects_valid_chain` requires those errors. It expects acceptance, so both cases are expected to fail.
