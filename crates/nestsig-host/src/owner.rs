//! The restrictions that an owner puts on a running replica, and the files that make them last.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::{Context, Result, ensure};
use nestsig_config::files;
use time::UtcDateTime;

/// The word in the file `frozen` of a replica that stops only itself.
pub const OUTDATED_CAUSE: &str = "outdated";

/// What an owner asks of a replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnerRequest {
    /// Refuse everything.
    Freeze,
    /// Undo a freeze. The replica's file must have this request too, so that a TLS key does not suffice.
    Unfreeze,
    /// Issue no reserved nonces.
    Cordon,
    /// Undo a cordon.
    Uncordon,
}

impl OwnerRequest {
    /// Returns the request's frame, which is also the name of its command.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Freeze => "freeze",
            Self::Unfreeze => "unfreeze",
            Self::Cordon => "cordon",
            Self::Uncordon => "uncordon",
        }
    }

    /// Decodes `frame`.
    pub fn parse(frame: &[u8]) -> Result<Self> {
        let mut requests = [Self::Freeze, Self::Unfreeze, Self::Cordon, Self::Uncordon].into_iter();
        requests
            .find(|request| request.as_str().as_bytes() == frame)
            .context("expected an owner's request: freeze, unfreeze, cordon or uncordon")
    }

    /// Returns the file that records this request for the replica with `config_path`.
    pub fn get_marker(self, config_path: &Path) -> MarkerFile {
        let file_name = match self {
            Self::Freeze | Self::Unfreeze => "frozen",
            Self::Cordon | Self::Uncordon => "cordoned",
        };
        MarkerFile { path: config_path.with_file_name(file_name), is_unsaved: false.into() }
    }
}

/// A file beside a configuration. The replica is restricted while it exists.
pub struct MarkerFile {
    path: PathBuf,
    /// The file could not be written, so the restriction lasts as long as this process.
    is_unsaved: AtomicBool,
}

impl MarkerFile {
    /// Returns the file's path.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns whether the restriction applies. It does if the file's state is unknown.
    pub fn is_set(&self) -> bool {
        self.is_unsaved.load(SeqCst) || self.path.try_exists().unwrap_or(true)
    }

    /// Writes or deletes the file, as `request` requires. Each write has other contents, by which
    /// a command recognizes that the replica of a configuration has received its request.
    pub fn record_request(&self, request: OwnerRequest) -> Result<()> {
        if request == OwnerRequest::Uncordon {
            self.remove_file()
        } else {
            self.write_cause(request.as_str())
        }
    }

    /// Writes the file with the word `cause`.
    pub fn write_cause(&self, cause: &str) -> Result<()> {
        let text = format!("{cause} at {} UTC\n", UtcDateTime::now());
        let result = files::replace_public_file(&self.path, text);
        self.is_unsaved.store(result.is_err(), SeqCst);
        result.context("a restart will undo the request")
    }

    /// Returns whether the file was written with `cause`.
    pub fn has_cause(&self, cause: &str) -> bool {
        std::fs::read_to_string(&self.path).is_ok_and(|text| text.split(' ').next() == Some(cause))
    }

    /// Ends the restriction.
    pub fn remove_file(&self) -> Result<()> {
        self.is_unsaved.store(false, SeqCst);
        Ok(files::remove_file(&self.path)?)
    }
}

/// Whether a signer or group is cordoned, by its owner's request or by its configuration.
pub struct Cordon {
    marker: MarkerFile,
    is_configured: AtomicBool,
}

impl Cordon {
    /// `is_configured` is the setting `cordoned` in the file at `config_path`.
    pub fn new(config_path: &Path, is_configured: bool) -> Self {
        let marker = OwnerRequest::Cordon.get_marker(config_path);
        Self { marker, is_configured: is_configured.into() }
    }

    /// Returns whether the replica is cordoned.
    pub fn is_set(&self) -> bool {
        self.is_configured.load(SeqCst) || self.marker.is_set()
    }

    /// Replaces the setting `cordoned`, and returns whether the replica is cordoned.
    pub fn reconfigure(&self, is_configured: bool) -> bool {
        self.is_configured.store(is_configured, SeqCst);
        self.is_set()
    }

    /// Records `request`. The caller applies [`Self::is_set`] even after an error.
    pub fn record_request(&self, request: OwnerRequest) -> Result<()> {
        ensure!(
            matches!(request, OwnerRequest::Cordon | OwnerRequest::Uncordon),
            "only a signer can be frozen"
        );
        self.marker.record_request(request)?;
        ensure!(
            request == OwnerRequest::Cordon || !self.is_set(),
            "the configuration has `cordoned = true`; remove it and send SIGHUP"
        );
        Ok(())
    }
}

/// Parses an owner's `frame`, passes it to `apply_request`, and logs the result.
pub fn handle_owner_frame(
    frame: &[u8],
    apply_request: impl FnOnce(OwnerRequest) -> Result<()>,
) -> Result<(), String> {
    let request = OwnerRequest::parse(frame).map_err(|error| error.to_string())?;
    let result = apply_request(request).map_err(|error| format!("{error:#}"));
    tracing::warn!(request = request.as_str(), error = result.as_ref().err(), "an owner's request");
    result
}
