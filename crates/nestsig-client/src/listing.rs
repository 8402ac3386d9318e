//! Pages through the reservations of a tree, by their state.

use std::str::FromStr;

use crate::{Bytes, Client, Error, ErrorCode, ListNoncesRequest, NonceState, NonceStatus};

/// The reservations that [`Client::list_nonces`] returns.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NonceFilter {
    /// Those with this state.
    State(NonceState),
    /// Those whose only holder is silent or cordoned. They are also `unknown` or `live`.
    AtRisk,
}

impl NonceFilter {
    /// The names that it is parsed from. The nodes hold no reservation that is consumed or released.
    pub const NAMES: [&str; 4] = ["live", "at_risk", "unknown", "lost"];

    fn matches_status(self, status: &NonceStatus) -> bool {
        match self {
            Self::State(state) => status.state() == state,
            Self::AtRisk => status.at_risk(),
        }
    }
}

impl FromStr for NonceFilter {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self, Error> {
        Ok(match name {
            "live" => Self::State(NonceState::Live),
            "at_risk" => Self::AtRisk,
            "unknown" => Self::State(NonceState::Unknown),
            "lost" => Self::State(NonceState::Lost),
            _ => {
                let message = format!("state: expected one of {:?}, got {name:?}", Self::NAMES);
                return Err(Error::new(ErrorCode::InvalidRequest, message));
            }
        })
    }
}

/// The result of [`Client::list_nonces`].
#[derive(Debug, serde::Serialize)]
pub struct StatusPage {
    /// Each with its nonce ID. Any page may be empty.
    pub nonces: Vec<(String, NonceStatus)>,
    /// `None` on the last page.
    pub next_page_token: Option<Vec<u8>>,
}

impl Client {
    /// Queries a page of the reservations that the nodes of `tree` hold, and returns those that match `filter`.
    ///
    /// A query records the loss that it finds, so no later page or listing has that reservation.
    pub async fn list_nonces(
        &self,
        tree: &str,
        filter: Option<NonceFilter>,
        page_token: Option<Vec<u8>>,
    ) -> Result<StatusPage, Error> {
        let (tree, page_token) = (tree.into(), page_token.map(Bytes::from));
        let page =
            self.list_nonce_ids(ListNoncesRequest { tree, page_token, timeout_ms: None }).await?;
        let results = self.get_nonces(page.nonce_ids.clone()).await;
        let mut nonces = Vec::new();
        for (nonce_id, result) in page.nonce_ids.into_iter().zip(results) {
            let status = match result {
                // Retention has deleted it since the page was made.
                Err(error) if error.code() == ErrorCode::Expired => continue,
                // A failure of the whole page would hide the losses that the other queries have recorded.
                Err(error)
                    if matches!(
                        error.code(),
                        ErrorCode::OutcomeUnknown | ErrorCode::Overloaded
                    ) =>
                {
                    NonceStatus::default()
                }
                result => result?,
            };
            if filter.is_none_or(|filter| filter.matches_status(&status)) {
                nonces.push((nonce_id, status));
            }
        }
        Ok(StatusPage { nonces, next_page_token: page.next_page_token.map(Vec::from) })
    }
}
