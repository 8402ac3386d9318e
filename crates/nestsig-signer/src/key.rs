//! Decrypts a signer's key in a child process.
//!
//! age reallocates its plaintext, which leaves copies in freed memory. They end with the child, and
//! the signer never holds the passphrase or identity.

use std::io::{Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use nestsig_config::{SecretBytes, SignerConfig};
use nestsig_musig::SecretKey;
use nestsig_node::signer::SigningKey;
use nestsig_runtime::process::disable_core_dumps;

/// Returns the key of the signer whose configuration is at `config_path`.
pub(crate) fn load_key(config_path: &Path) -> Result<SigningKey> {
    let (mut socket, child_socket) = UnixStream::pair()?;
    // The settings of this process, such as its supervisor, do not apply to the child.
    let variables =
        std::env::vars_os().filter(|(name, _)| !name.as_encoded_bytes().starts_with(b"NESTSIG_"));
    let output = Command::new(std::env::current_exe()?)
        .args(["send-key", "--config"])
        .arg(config_path)
        .env_clear()
        .envs(variables)
        .stdin(OwnedFd::from(child_socket))
        .output()
        .context("cannot start the process that decrypts the key")?;
    let message = String::from_utf8_lossy(&output.stderr);
    ensure!(
        output.status.success(),
        "cannot load the key ({}): {}",
        output.status,
        message.trim().trim_start_matches("error: ")
    );
    let read_key = move || {
        let mut bytes = SecretBytes::default();
        socket.read_exact(&mut *bytes)?;
        SecretKey::from_bytes(&bytes).context("key.file")
    };
    // The registers of this thread end with it.
    let thread = std::thread::Builder::new().spawn(|| SigningKey::load(read_key));
    thread.context("cannot start a thread")?.join().expect("a panic aborts the process")
}

/// The child's side. It writes only to a socket, so that no terminal or file receives the key.
pub(crate) fn send_key(config_path: &Path) -> Result<()> {
    disable_core_dumps()?;
    let mut socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    socket.peer_addr().context("standard input: expected a signer's socket")?;
    Ok(socket.write_all(&*SignerConfig::load(config_path)?.key.read_secret_key()?)?)
}
