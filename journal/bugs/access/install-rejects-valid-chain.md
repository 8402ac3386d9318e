# Two kinds of valid certificate chains are refused

**Found by** a model, from public bug reports.

**Scripts** `rejects_sha512_ecdsa_issuer`, `rejects_critical_policy_extension`.

**Symptom** `certificate install` refuses a chain in which an ECDSA issuer signs with SHA-512, or an intermediate CA marks `certificatePolicies` as critical.
OpenSSL accepts both.

**Cause** The ring provider has no ECDSA verifier with SHA-512. webpki processes no policies, so it must refuse that extension when it is critical.

**Fix** The RustCrypto curves, which the signer already links for its key file, verify ECDSA with SHA-512 and on P-521. webpki has no hook for extensions, so it gets a copy of
the certificate in which `certificatePolicies` is not critical, and the signature algorithm restores that one byte. nestsig accepts every policy, so RFC 5280 gives the same result either way.
A search for the extension's bytes was rejected: a holder could put them into its RSA modulus, and then change its key's pin without breaking the signature.

**Cost** The signer gains five crates for ECDSA. A critical `policyConstraints` is still refused. PostgreSQL's server certificates use the same code, without a test of their own.

**Tests** `test_install_rejects_valid_chain.py`, which also signs through such a chain, and changes a signed byte.
