//! A page token is the place at which the next page starts, encoded. An empty one is none.

use commit::codec::{decode, encode};
use ledger::Problem;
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

pub fn page_start<T: DeserializeOwned>(token: &[u8]) -> Result<Option<T>, Problem> {
    let start = (!token.is_empty()).then(|| decode(token)).transpose();
    start.map_err(|_| Problem::foreign_page_token())
}

pub fn page_token(next: Option<impl Serialize>) -> Vec<u8> {
    next.map(|next| encode(&next)).unwrap_or_default()
}
