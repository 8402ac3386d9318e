//! The mapping between node names and certificates.

use std::sync::Arc;

use rustls::pki_types::CertificateDer;

use crate::{Error, Result};

const SUFFIX: &str = ".nestsig.internal";
const ENCODED_SUFFIX: &str = ".hex";
const MAX_LABEL_LENGTH: usize = 63;

/// The SHA-256 hash of a DER-encoded SubjectPublicKeyInfo.
pub type PublicKeyPin = [u8; 32];

/// Returns the DNS subject alternative name that identifies the node `name`.
///
/// A name that is a lower-case DNS label gives `NAME.nestsig.internal`. DNS names ignore case and
/// labels hold 63 characters, so any other name is hex-encoded under `hex.nestsig.internal`.
///
/// ```
/// assert_eq!(nestsig_tls::get_dns_name("ops-1"), "ops-1.nestsig.internal");
/// assert_eq!(nestsig_tls::get_dns_name("Ops_1"), "4f70735f31.hex.nestsig.internal");
/// ```
pub fn get_dns_name(name: &str) -> String {
    let is_label = (1..=MAX_LABEL_LENGTH).contains(&name.len())
        && name.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-'))
        && name.trim_matches('-') == name;
    if is_label {
        return format!("{name}{SUFFIX}");
    }
    let labels: Vec<_> = name.as_bytes().chunks(MAX_LABEL_LENGTH / 2).map(hex::encode).collect();
    format!("{}{ENCODED_SUFFIX}{SUFFIX}", labels.join("."))
}

/// Inverts [`get_dns_name`]. Returns `None` for a DNS name that it does not produce.
pub fn parse_dns_name(dns_name: &str) -> Option<String> {
    let dns_name = dns_name.to_ascii_lowercase();
    let prefix = dns_name.strip_suffix(SUFFIX)?;
    let name = match prefix.strip_suffix(ENCODED_SUFFIX) {
        Some(labels) => String::from_utf8(hex::decode(labels.replace('.', "")).ok()?).ok()?,
        None => prefix.to_owned(),
    };
    let is_printable = name.bytes().all(|byte| byte.is_ascii_graphic());
    (is_printable && get_dns_name(&name) == dns_name).then_some(name)
}

/// What a certificate says about its holder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// The node name.
    pub name: Arc<str>,
    /// The hash of the public key.
    pub pin: PublicKeyPin,
}

impl Identity {
    /// Parses an end-entity certificate without verifying it. Host names and IP addresses beside
    /// the node name are ignored.
    pub fn from_certificate(certificate: &CertificateDer<'_>) -> Result<Self> {
        let pin = crate::compute_pin(certificate)?;
        let certificate = crate::relax_policies(certificate);
        let certificate = webpki::EndEntityCert::try_from(&certificate)?;
        let names: Vec<_> = certificate.valid_dns_names().filter_map(parse_dns_name).collect();
        let [name] = names.as_slice() else {
            return Err(Error::IdentityCount { actual: names.len() });
        };
        Ok(Self { name: name.as_str().into(), pin })
    }

    /// Fails unless the node name is `expected`.
    pub fn check_name(&self, expected: &str) -> Result<()> {
        if *self.name == *expected {
            return Ok(());
        }
        Err(Error::NameMismatch { expected: expected.into(), actual: self.name.to_string() })
    }

    pub(crate) fn from_chain(chain: &[CertificateDer<'_>]) -> Result<Self> {
        Self::from_certificate(chain.first().ok_or(Error::IdentityCount { actual: 0 })?)
    }
}

#[cfg(test)]
mod tests {
    use rustls::pki_types::DnsName;

    use super::*;

    #[test]
    fn every_kind_of_name_round_trips_through_a_valid_dns_name() {
        let (longest_label, longest_name) = ("a".repeat(63), "a".repeat(64));
        for name in ["a", "A", "7", "hex", "-a", "a-", "a_b", &longest_label, &longest_name] {
            let dns_name = get_dns_name(name);
            DnsName::try_from(dns_name.as_str()).unwrap();
            assert_eq!(parse_dns_name(&dns_name.to_uppercase()).as_deref(), Some(name));
        }
    }

    #[test]
    fn other_dns_names_are_not_identities() {
        for prefix in ["*", "a.b", "61.hex", "0a.hex", ""] {
            assert_eq!(parse_dns_name(&format!("{prefix}{SUFFIX}")), None, "{prefix}");
        }
        assert_eq!(parse_dns_name("localhost"), None);
    }
}
