//! A private TLS 1.3 cipher suite that tolerates a repeated record nonce.
//!
//! TLS derives a record's nonce from its sequence number, so a machine that is restored with its
//! connections repeats nonces. Under AES-GCM that reveals the XOR of two plaintexts and lets anyone forge
//! records. Under AES-GCM-SIV (RFC 8452) it reveals only whether the two records are equal. Everything but
//! the AEAD is as in `TLS_AES_128_GCM_SHA256`. See `journal/record-nonces.md`.

use std::sync::LazyLock;

use aes_gcm_siv::aead::{AeadInOut, KeyInit};
use aes_gcm_siv::{Aes128GcmSiv, Tag};
use rustls::crypto::CipherSuiteCommon;
use rustls::crypto::cipher::{
    AeadKey, InboundOpaqueMessage, InboundPlainMessage, Iv, MessageDecrypter, MessageEncrypter,
    Nonce, OutboundOpaqueMessage, OutboundPlainMessage, PrefixedPayload, Tls13AeadAlgorithm,
    UnsupportedOperationError, make_tls13_aad,
};
use rustls::crypto::ring::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::{
    CipherSuite, CommonState, ConnectionTrafficSecrets, ContentType, Error, ProtocolVersion,
    SupportedCipherSuite, Tls13CipherSuite,
};

/// From the range that RFC 8446 reserves for private use. Other implementations ignore it.
const SUITE_ID: u16 = 0xff51;
const KEY_BYTES: usize = 16;
const TAG_BYTES: usize = 16;

static SUITE: LazyLock<Tls13CipherSuite> = LazyLock::new(|| {
    let standard = TLS13_AES_128_GCM_SHA256.tls13().expect("it is a TLS 1.3 suite");
    Tls13CipherSuite {
        common: CipherSuiteCommon { suite: SUITE_ID.into(), ..standard.common },
        hkdf_provider: standard.hkdf_provider,
        aead_alg: &Algorithm,
        quic: None,
    }
});

pub(crate) fn get_cipher_suite() -> SupportedCipherSuite {
    SupportedCipherSuite::Tls13(&SUITE)
}

/// Returns whether `connection` has negotiated this suite.
pub(crate) fn tolerates_repeated_nonces(connection: &CommonState) -> bool {
    connection.negotiated_cipher_suite().map(|suite| suite.suite())
        == Some(CipherSuite::from(SUITE_ID))
}

struct Algorithm;

impl Tls13AeadAlgorithm for Algorithm {
    fn encrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageEncrypter> {
        Box::new(RecordCipher::new(key.as_ref(), iv))
    }

    fn decrypter(&self, key: AeadKey, iv: Iv) -> Box<dyn MessageDecrypter> {
        Box::new(RecordCipher::new(key.as_ref(), iv))
    }

    fn key_len(&self) -> usize {
        KEY_BYTES
    }

    fn extract_keys(
        &self,
        _: AeadKey,
        _: Iv,
    ) -> Result<ConnectionTrafficSecrets, UnsupportedOperationError> {
        Err(UnsupportedOperationError)
    }
}

/// One direction of a connection (RFC 8446, section 5.2).
struct RecordCipher {
    cipher: Aes128GcmSiv,
    iv: Iv,
}

impl RecordCipher {
    fn new(key: &[u8], iv: Iv) -> Self {
        Self {
            cipher: Aes128GcmSiv::new_from_slice(key).expect("rustls derives `key_len` bytes"),
            iv,
        }
    }
}

impl MessageEncrypter for RecordCipher {
    fn encrypt(
        &mut self,
        message: OutboundPlainMessage<'_>,
        sequence: u64,
    ) -> Result<OutboundOpaqueMessage, Error> {
        let length = self.encrypted_payload_len(message.payload.len());
        let mut payload = PrefixedPayload::with_capacity(length);
        payload.extend_from_chunks(&message.payload);
        payload.extend_from_slice(&message.typ.to_array());
        let (nonce, header) = (Nonce::new(&self.iv, sequence).0.into(), make_tls13_aad(length));
        let tag = (self.cipher.encrypt_inout_detached(&nonce, &header, payload.as_mut().into()))
            .map_err(|_| Error::EncryptError)?;
        payload.extend_from_slice(&tag);
        Ok(OutboundOpaqueMessage::new(
            ContentType::ApplicationData,
            ProtocolVersion::TLSv1_2,
            payload,
        ))
    }

    fn encrypted_payload_len(&self, payload_length: usize) -> usize {
        payload_length + size_of::<u8>() + TAG_BYTES
    }
}

impl MessageDecrypter for RecordCipher {
    fn decrypt<'a>(
        &mut self,
        mut message: InboundOpaqueMessage<'a>,
        sequence: u64,
    ) -> Result<InboundPlainMessage<'a>, Error> {
        let header = make_tls13_aad(message.payload.len());
        let (ciphertext, tag) =
            message.payload.split_last_chunk_mut::<TAG_BYTES>().ok_or(Error::DecryptError)?;
        let (nonce, length) = (Nonce::new(&self.iv, sequence).0.into(), ciphertext.len());
        (self.cipher.decrypt_inout_detached(&nonce, &header, ciphertext.into(), &Tag::from(*tag)))
            .map_err(|_| Error::DecryptError)?;
        message.payload.truncate(length);
        message.into_tls13_unpadded_message()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_cipher() -> RecordCipher {
        RecordCipher::new(&[1; KEY_BYTES], Iv::from([2; 12]))
    }

    fn encrypt_record(plaintext: &[u8]) -> Vec<u8> {
        let (typ, version) = (ContentType::ApplicationData, ProtocolVersion::TLSv1_2);
        let message = OutboundPlainMessage { typ, version, payload: plaintext.into() };
        create_cipher().encrypt(message, 7).unwrap().payload.as_ref().to_vec()
    }

    fn decrypt_record(mut record: Vec<u8>, sequence: u64) -> Option<Vec<u8>> {
        let message = InboundOpaqueMessage::new(
            ContentType::ApplicationData,
            ProtocolVersion::TLSv1_2,
            &mut record,
        );
        Some(create_cipher().decrypt(message, sequence).ok()?.payload.to_vec())
    }

    #[test]
    fn records_under_one_nonce_share_no_key_stream() {
        let mut other_plaintext = [0; 64];
        other_plaintext[63] = 1;
        let (first, second) = (encrypt_record(&[0; 64]), encrypt_record(&other_plaintext));
        assert!(first.chunks(8).zip(second.chunks(8)).take(8).all(|(left, right)| left != right));
    }

    #[test]
    fn only_an_intact_record_with_its_sequence_number_decrypts() {
        let record = encrypt_record(b"frame");
        assert_eq!(decrypt_record(record.clone(), 7), Some(b"frame".to_vec()));
        assert_eq!(decrypt_record(record.clone(), 8), None);
        for index in 0..record.len() {
            let mut damaged = record.clone();
            damaged[index] ^= 1;
            assert_eq!(decrypt_record(damaged, 7), None);
            assert_eq!(decrypt_record(record[..index].to_vec(), 7), None);
        }
    }
}
