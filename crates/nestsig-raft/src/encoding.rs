//! The serde encodings of other crates' types. Those of a command's fields are a stored format.

use bytes::Bytes;
use nestsig_chain::{Chain, Heads};
use nestsig_store::{Configuration, Horizon, Snapshot, Values};
use serde::{Deserialize, Serialize};

/// Encodes a [`Record`](nestsig_wire::Record) as bytes.
pub(crate) mod record {
    use bytes::{Bytes, BytesMut};
    use nestsig_wire::{Reader, Record};
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    pub(crate) fn serialize<S: Serializer>(
        record: &impl Record,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        let mut buffer = BytesMut::new();
        record.encode(&mut buffer);
        serializer.serialize_bytes(&buffer)
    }

    pub(crate) fn deserialize<'de, R: Record, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<R, D::Error> {
        R::decode(&mut Reader::new(Bytes::deserialize(deserializer)?)).map_err(D::Error::custom)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Horizon")]
pub(crate) struct HorizonFields {
    time_ms: u64,
    clock_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Configuration")]
pub(crate) struct ConfigurationFields {
    expected_settings: Option<Bytes>,
    #[serde(with = "record")]
    required: Heads,
    settings: Bytes,
    #[serde(with = "record")]
    first_kept: Heads,
}

#[derive(Serialize, Deserialize)]
#[serde(remote = "Snapshot")]
pub(crate) struct SnapshotFields {
    values: Values,
    #[serde(with = "HorizonFields")]
    horizon: Horizon,
    settings: Option<Bytes>,
    #[serde(with = "record")]
    chain: Chain,
}
