//! The JSON forms of the client API's field types. `build.rs` attaches them to the messages.

use std::fmt;
use std::str::FromStr;

use bytes::Bytes;
use hex::FromHex;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::v1::{ErrorCode, NonceState, Taproot};

pub(crate) mod required_bytes {
    pub(crate) use hex::serialize;

    use super::*;

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Bytes, D::Error> {
        hex::deserialize::<_, Vec<u8>>(deserializer).map(Bytes::from)
    }
}

pub(crate) mod optional_bytes {
    use super::*;

    pub(crate) fn serialize<S: Serializer>(
        bytes: &Option<Bytes>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        bytes.as_ref().map(hex::encode).serialize(serializer)
    }

    pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<Bytes>, D::Error> {
        let text = Option::<String>::deserialize(deserializer)?;
        text.map(|text| hex::decode(text).map(Bytes::from).map_err(D::Error::custom)).transpose()
    }
}

/// An enum value's JSON name is its protobuf name in lower case, without the prefix.
macro_rules! define_enum_names {
    ($module:ident, $enum:ident, $prefix:literal) => {
        impl fmt::Display for $enum {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.pad(&self.as_str_name().trim_start_matches($prefix).to_ascii_lowercase())
            }
        }

        pub(crate) mod $module {
            use super::*;

            pub(crate) fn serialize<S: Serializer>(
                value: &i32,
                serializer: S,
            ) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&$enum::try_from(*value).unwrap_or_default())
            }

            pub(crate) fn deserialize<'de, D: Deserializer<'de>>(
                deserializer: D,
            ) -> Result<i32, D::Error> {
                let name = String::deserialize(deserializer)?;
                $enum::from_str_name(&format!("{}{}", $prefix, name.to_ascii_uppercase()))
                    .map(i32::from)
                    .ok_or_else(|| {
                        D::Error::custom(format!("unknown {} {name:?}", stringify!($module)))
                    })
            }
        }
    };
}

define_enum_names!(error_code, ErrorCode, "ERROR_CODE_");
define_enum_names!(nonce_state, NonceState, "NONCE_STATE_");

impl Taproot {
    /// The tweak of an output without a script tree.
    pub const BIP86: Self = Self { merkle_root: None };
}

impl FromStr for Taproot {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text.eq_ignore_ascii_case("bip86") {
            return Ok(Self::BIP86);
        }
        let merkle_root = <[u8; 32]>::from_hex(text).map_err(|_| {
            format!(
                "expected \"bip86\" or a 32-byte Merkle root in hex, got \"{:.80}\"",
                text.escape_debug().to_string()
            )
        })?;
        Ok(Self { merkle_root: Some(Bytes::copy_from_slice(&merkle_root)) })
    }
}

impl Serialize for Taproot {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.merkle_root {
            Some(merkle_root) => hex::serialize(merkle_root, serializer),
            None => serializer.serialize_str("bip86"),
        }
    }
}

impl<'de> Deserialize<'de> for Taproot {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
