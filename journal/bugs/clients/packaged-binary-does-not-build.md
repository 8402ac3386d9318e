# The `nestsig` package did not build

**Found by** a model, which built the output of `cargo package`.

**Symptom** `import 'nestsig/bolt/v1/description.proto' not found`. An installation from a checkout or a git URL worked.

**Cause** The channel service's build script read `../nestsig-bolt/proto`, which exists only in the workspace. `scripts/check-install` is no part of `scripts/test`, so nothing noticed.

**Fix** The crate has a symbolic link to that schema, which `cargo package` replaces by its contents. A node's developer now also needs only one include directory.

**Test** `scripts/check-install`
