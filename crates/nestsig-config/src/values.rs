//! Scalar values that are validated when they are parsed.

use std::borrow::{Borrow, Cow};
use std::fmt;
use std::net::{IpAddr, SocketAddr};
use std::ops::Deref;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result, ensure, invalid};

const MAX_NAME_LENGTH: usize = 64;

/// The `version` field of a file. Only version 1 exists.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
pub struct FormatVersion;

impl TryFrom<u32> for FormatVersion {
    type Error = Error;

    fn try_from(version: u32) -> Result<Self> {
        ensure!(version == 1, "unsupported format version: expected 1, got {version}");
        Ok(Self)
    }
}

impl From<FormatVersion> for u32 {
    fn from(_: FormatVersion) -> Self {
        1
    }
}

macro_rules! define_validated_string {
    ($(#[$attribute:meta])* $type:ident, $validate:ident) => {
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(try_from = "String")]
        pub struct $type(String);

        impl $type {
            /// Returns the text.
            pub fn as_str(&self) -> &str {
                &self.0
            }
        }

        impl TryFrom<String> for $type {
            type Error = Error;

            fn try_from(text: String) -> Result<Self> {
                $validate(&text)?;
                Ok(Self(text))
            }
        }

        impl FromStr for $type {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self> {
                text.to_owned().try_into()
            }
        }

        impl Deref for $type {
            type Target = str;

            fn deref(&self) -> &str {
                &self.0
            }
        }

        impl Borrow<str> for $type {
            fn borrow(&self) -> &str {
                &self.0
            }
        }

        impl fmt::Display for $type {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_validated_string! {
    /// The name of a node, tree or client: 1 to 64 ASCII letters, digits, `-` and `_`.
    Name, validate_name
}

define_validated_string! {
    /// A `host:port` to connect to. The host is a DNS name or an IP address.
    Address, validate_address
}

fn validate_name(text: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_".contains(&byte);
    ensure!(
        (1..=MAX_NAME_LENGTH).contains(&text.len()) && text.bytes().all(is_allowed),
        "invalid name {text:?}: expected 1 to {MAX_NAME_LENGTH} letters, digits, `-` and `_`"
    );
    Ok(())
}

fn validate_address(text: &str) -> Result<()> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let is_host_and_port = text.split_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && host.bytes().all(is_allowed) && port.parse::<u16>().is_ok()
    });
    ensure!(
        is_host_and_port || text.parse::<SocketAddr>().is_ok(),
        "invalid address {text:?}: expected host:port"
    );
    Ok(())
}

impl Address {
    /// Returns the host in a canonical spelling. No name is resolved.
    pub fn get_host(&self) -> String {
        match self.parse::<SocketAddr>() {
            Ok(address) => address.ip().to_canonical().to_string(),
            Err(_) => {
                let host = self.rsplit_once(':').unwrap_or_default().0;
                host.trim_end_matches('.').to_ascii_lowercase()
            }
        }
    }

    /// Returns whether a connection to this address stays on the dialing host.
    pub fn is_loopback(&self) -> bool {
        let host = self.get_host();
        host.rsplit('.').next() == Some("localhost")
            || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback() || ip.is_unspecified())
    }
}

impl From<SocketAddr> for Address {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

/// `N` bytes, written as hex in either case.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct HexBytes<const N: usize>(pub [u8; N]);

impl<const N: usize> FromStr for HexBytes<N> {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let mut bytes = [0; N];
        hex::decode_to_slice(text, &mut bytes)
            .map_err(|error| invalid!("expected {N} bytes in hex, got {text:?}: {error}"))?;
        Ok(Self(bytes))
    }
}

impl<const N: usize> fmt::Display for HexBytes<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&hex::encode(self.0))
    }
}

impl<const N: usize> fmt::Debug for HexBytes<N> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl<const N: usize> Serialize for HexBytes<N> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de, const N: usize> Deserialize<'de> for HexBytes<N> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Cow::<str>::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}
