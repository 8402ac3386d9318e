//! The version that lets a later release change stored formats during a rolling upgrade.
//!
//! It is the first byte of the store's settings, which every snapshot has. A release with new formats writes
//! the old ones until all coordinators run it, and then raises the version. From that commit on, an earlier
//! coordinator answers nothing, so it never misreads a record.

use std::fmt;

/// The newest formats that the coordinators of a store may write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ClusterVersion(pub u8);

impl ClusterVersion {
    /// The version that this release reads and writes.
    pub const SUPPORTED: Self = Self(2);

    /// Fails if the stored `settings` have a version above [`Self::SUPPORTED`].
    pub fn check_settings(settings: Option<&[u8]>) -> Result<(), UnsupportedVersion> {
        let version = settings.and_then(<[u8]>::first).copied().map(Self);
        let later_version = version.filter(|version| *version > Self::SUPPORTED);
        later_version.map(UnsupportedVersion).map_or(Ok(()), Err)
    }
}

/// A later release has raised the store to this version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnsupportedVersion(pub ClusterVersion);

impl fmt::Display for UnsupportedVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (actual, supported) = (self.0.0, ClusterVersion::SUPPORTED.0);
        write!(
            formatter,
            "its cluster version is {actual}, and this release supports {supported}; upgrade this program"
        )
    }
}

impl std::error::Error for UnsupportedVersion {}
