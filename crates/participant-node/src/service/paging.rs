//! A page token has the place at which the next page starts, the offset of the page before, and the
//! listing that made it. An empty one is none.

use commit::codec::{decode, encode};
use ledger::{Offset, Problem};
use prost::bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub struct PageSizes {
    pub default: u32,
    pub most: u32,
}

impl PageSizes {
    pub fn choose(&self, asked: u32) -> usize {
        (if asked == 0 { self.default } else { asked.min(self.most) }) as usize
    }
}

/// What a listing's tokens end with. Earlier releases read only a token's beginning.
#[derive(Clone)]
pub struct Listing(Vec<u8>);

impl Listing {
    pub fn new(name: &str, scope: impl Serialize) -> Self {
        Self(encode(&(scope, name)))
    }

    /// Where the page starts, and how far the replica must have read to continue the listing.
    pub fn start<T: DeserializeOwned>(&self, token: &[u8]) -> Result<(Option<T>, u64), Problem> {
        if token.is_empty() {
            return Ok((None, 0));
        }
        let own = token.strip_suffix(&self.0[..]).and_then(|it| decode(it).ok());
        own.map(|(place, offset)| (Some(place), offset)).ok_or_else(Problem::foreign_page_token)
    }

    pub fn token(&self, next: Option<impl Serialize>, offset: Offset) -> Bytes {
        let token = next.map(|next| [&encode(&(next, offset.0))[..], &self.0].concat());
        token.unwrap_or_default().into()
    }
}
